"""Follows a key's pending, vested and forfeited pay, and logs every change with its reason."""

import logging
from collections.abc import Iterable

from msgspec.structs import replace

from hearthline.client.accounts import warn_about_missing_address
from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.ledger.accounts import Account
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import Status, WorkerStatement

_CAUSES = {
    TransferReason.AUDIT_PASSED: "auditors reproduced the update of round %d",
    TransferReason.AUDIT_FAILED: "auditors did not reproduce the update of round %d",
    TransferReason.AUDIT_WAIVED: "the operator waived the audit of round %d",
    TransferReason.OPEN_TRAINING: "round %d had open training, which needs no audit",
    TransferReason.REFUND: "updates that had diluted its rewards failed audits by round %d",
}

_logger = logging.getLogger(__name__)


def describe_account(account: Account) -> str:
    """Return the totals of `account` for a log line."""
    return (
        f"balance {account.balance:,} (pending {account.pending:,}, vested {account.vested:,}, "
        f"forfeited {account.forfeited:,})"
    )


def _describe_amount(transfer: Transfer) -> str:
    if transfer.refunded:
        return f"refunded {transfer.refunded:,}"
    if transfer.reason is TransferReason.AUDIT_FAILED:
        return f"forfeited {transfer.forfeited:,}"
    return f"vested {transfer.vested:,}"


def _log_transfers(round_number: int, transfers: Iterable[Transfer]) -> None:
    for transfer in transfers:
        _logger.log(
            logging.ERROR if transfer.reason is TransferReason.AUDIT_FAILED else logging.INFO,
            "round %d: %s, because %s",
            round_number,
            _describe_amount(transfer),
            _CAUSES[transfer.reason] % transfer.audited_round,
            extra={
                "round_number": round_number,
                "vested": transfer.vested,
                "forfeited": transfer.forfeited,
                "reason": transfer.reason,
            },
        )


class EarningsTracker:
    """Keeps `account` current from statements, so that a round costs no further request."""

    def __init__(self, coordinator: CoordinatorClient, account: Account, status: Status) -> None:
        self.account = account
        self._coordinator = coordinator
        self._lost_rounds = status.lost_rounds

    async def follow_status(self, status: Status) -> None:
        """Read the account again if `status` shows a new restore."""
        if status.lost_rounds == self._lost_rounds:
            return
        for first, last in sorted(set(status.lost_rounds) - set(self._lost_rounds)):
            _logger.warning("the pool was restored: rounds %d to %d are lost", first, last)
        await self._fetch_account()
        self._lost_rounds = status.lost_rounds
        _logger.info("after the restore, this key has %s", describe_account(self.account))
        if self.account.payout_address is None and self.account.address_sequence_number is not None:
            _logger.warning(
                "the restore revoked this key's payout address; set it again with "
                "`hearthline payout-address`"
            )
        else:
            warn_about_missing_address(self.account)

    async def follow_final_rounds(self, status: Status) -> None:
        """Account for the final rounds of `status` that had no statement."""
        await self.follow_status(status)
        if status.final_round_number > self.account.last_round:
            await self._fetch_account()

    async def follow_statement(self, round_number: int, statement: WorkerStatement) -> None:
        """Account for the final round `round_number`, and for any rounds missed before it."""
        await self.follow_status(statement.status)
        account = self.account
        if round_number > account.last_round + 1:
            await self._fetch_account()
        elif round_number == account.last_round + 1:
            _log_transfers(round_number, statement.transfers)
            reward = statement.result.reward if statement.result else 0
            reward += sum(transfer.refunded for transfer in statement.transfers)
            vested = sum(transfer.vested for transfer in statement.transfers)
            forfeited = sum(transfer.forfeited for transfer in statement.transfers)
            self.account = replace(
                account,
                last_round=round_number,
                balance=account.balance + reward - forfeited,
                pending=account.pending + reward - forfeited - vested,
                vested=account.vested + vested,
                forfeited=account.forfeited + forfeited,
            )

    async def _fetch_account(self) -> None:
        last_round = self.account.last_round
        self.account = await self._coordinator.get_account(self.account.key)
        self.log_transfers(last_round + 1)

    def log_transfers(self, first_round: int) -> None:
        """Log the transfers that `account` has from `first_round` on."""
        for entry in reversed(self.account.entries):
            if entry.round_number >= first_round:
                _log_transfers(entry.round_number, entry.transfers)
