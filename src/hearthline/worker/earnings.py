"""Follows a key's pay, from deferred to vested or forfeited, and logs each change's reason."""

import logging
from collections.abc import Iterable, Set

from msgspec.structs import replace

from hearthline.client.accounts import warn_about_missing_address
from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.amounts import format_amount
from hearthline.protocol.ledger.accounts import Account
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import RoundOpening, Status, WorkerStatement

_DEFERRED_REFRESH_ROUND_COUNT = 25  # no statement shows that a claim has expired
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
        f"balance {format_amount(account.balance, account.reward_unit)} "
        f"(pending {account.pending:,}, vested {account.vested:,}, "
        f"forfeited {account.forfeited:,})"
        + (f", deferred {account.deferred:,}" if account.deferred else "")
    )


def _describe_amount(transfer: Transfer, unit: str) -> str:
    if transfer.refunded:
        return f"refunded {format_amount(transfer.refunded, unit)}"
    if transfer.released:
        released = format_amount(transfer.released, unit)
        return f"released {released} of deferred pay, of which {transfer.vested:,} vested"
    if transfer.reason is TransferReason.AUDIT_FAILED:
        return f"forfeited {format_amount(transfer.forfeited, unit)}"
    return f"vested {format_amount(transfer.vested, unit)}"


def _log_transfers(round_number: int, transfers: Iterable[Transfer], unit: str) -> None:
    for transfer in transfers:
        _logger.log(
            logging.ERROR if transfer.reason is TransferReason.AUDIT_FAILED else logging.INFO,
            "round %d: %s, because %s",
            round_number,
            _describe_amount(transfer, unit),
            _CAUSES[transfer.reason] % transfer.audited_round,
            extra={
                "round_number": round_number,
                "vested": transfer.vested,
                "forfeited": transfer.forfeited,
                "released": transfer.released,
                "reason": transfer.reason,
            },
        )


def _add_statement(
    account: Account, round_number: int, statement: WorkerStatement, vetting_rounds: Set[int]
) -> Account:
    """Return `account` after `statement`. A passed audit of `vetting_rounds` vets the key."""
    result, transfers = statement.result, statement.transfers
    released = sum(transfer.released for transfer in transfers)
    reward = (result.reward if result else 0) + released + sum(item.refunded for item in transfers)
    vested = sum(transfer.vested for transfer in transfers)
    forfeited = sum(transfer.forfeited for transfer in transfers)
    has_failed = any(transfer.reason is TransferReason.AUDIT_FAILED for transfer in transfers)
    deferred = account.deferred + (result.deferred_reward if result else 0) - released
    is_vetted = account.is_vetted or (result is not None and result.standing.is_vetted)
    passes = (item for item in transfers if item.reason is TransferReason.AUDIT_PASSED)
    is_vetted |= any(item.audited_round in vetting_rounds for item in passes)
    return replace(
        account,
        last_round=round_number,
        balance=account.balance + reward - forfeited,
        pending=account.pending + reward - forfeited - vested,
        vested=account.vested + vested,
        forfeited=account.forfeited + forfeited,
        deferred=0 if has_failed else deferred,
        is_vetted=is_vetted and not has_failed,
    )


class EarningsTracker:
    """Keeps `account` current from statements, so that a round costs no further request."""

    def __init__(self, coordinator: CoordinatorClient, account: Account, status: Status) -> None:
        self.account = account
        self._coordinator = coordinator
        self._lost_rounds = status.lost_rounds
        self._fetched_round = account.last_round
        self._vetting_rounds: set[int] = set()  # in which the unvetted key committed a full shard

    def add_commit(self, opening: RoundOpening, sequence_count: int) -> None:
        """Note whether the audit of the key's update in the round of `opening` would vet it."""
        if self.account.is_vetted:
            self._vetting_rounds.clear()
        elif sequence_count >= opening.procedure.shard_sequence_count:
            self._vetting_rounds.add(opening.round_number)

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
        if opening := statement.next_opening:  # the operator may have renamed the unit
            self.account = replace(self.account, reward_unit=opening.parameters.reward_unit)
        account = self.account
        is_stale = round_number >= self._fetched_round + _DEFERRED_REFRESH_ROUND_COUNT
        if round_number > account.last_round + 1 or (account.deferred and is_stale):
            await self._fetch_account()
        elif round_number == account.last_round + 1:
            _log_transfers(round_number, statement.transfers, account.reward_unit)
            self.account = _add_statement(account, round_number, statement, self._vetting_rounds)

    async def _fetch_account(self) -> None:
        last_round = self.account.last_round
        self.account = await self._coordinator.get_account(self.account.key)
        self._fetched_round = self.account.last_round
        self.log_transfers(last_round + 1)

    def log_transfers(self, first_round: int) -> None:
        """Log the transfers that `account` has from `first_round` on."""
        for entry in reversed(self.account.entries):
            if entry.round_number >= first_round:
                _log_transfers(entry.round_number, entry.transfers, self.account.reward_unit)
