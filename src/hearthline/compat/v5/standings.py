"""What differs in version 5's standings."""

from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.records import RoundBody
from hearthline.protocol.rounds.established import EstablishedWorkers


def prove_waived_keys(established: EstablishedWorkers, body: RoundBody) -> None:
    """Count the pay that a waiver vested in `body` as proof of its key."""
    for transfer in body.transfers:
        if transfer.reason is TransferReason.AUDIT_WAIVED and transfer.key in established.standings:
            established.standings[transfer.key].has_vested = True
