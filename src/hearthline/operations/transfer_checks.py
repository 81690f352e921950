"""Checks that awards vest and are forfeited only as the recorded audits allow."""

from collections import Counter
from collections.abc import Iterator

from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.records import RoundBody
from hearthline.protocol.shards import derive_shard_seed


def find_transfer_problems(body: RoundBody) -> Iterator[str]:
    """Check that each transfer of one round has its cause, and each failed audit its transfer."""
    number = body.opening.round_number
    awards = {update.commit.key: update.reward for update in body.updates if update.reward}
    causes = {
        (
            audit.target.shard.worker,
            audit.target.round_number,
            TransferReason.AUDIT_PASSED if audit.is_passed else TransferReason.AUDIT_FAILED,
        )
        for audit in body.audits
    }
    if body.opening.procedure.mode == "open":
        causes |= {(key, number, TransferReason.OPEN_TRAINING) for key in awards}
    for transfer in body.transfers:
        key, is_failure = transfer.key, transfer.reason is TransferReason.AUDIT_FAILED
        cause = (key, transfer.audited_round, transfer.reason)
        if transfer.reason is TransferReason.AUDIT_WAIVED:
            if not 0 < transfer.audited_round <= body.opening.parameters.last_waived_round:
                yield f"the audit of {key} is waived, although last_waived_round does not cover it"
        elif cause not in causes:
            yield f"the transfer of {key} has no {transfer.reason} of its own"
        causes.discard(cause)
        amounts = (transfer.vested, transfer.forfeited)
        if min(amounts) < 0 or (transfer.vested if is_failure else transfer.forfeited):
            yield f"{transfer.reason} of {key} vests {amounts[0]} and forfeits {amounts[1]}"
        elif not is_failure and transfer.audited_round == number and amounts[0] != awards.get(key):
            yield f"{transfer.vested} vests for {key}, but its award is {awards.get(key, 0)}"
    for key, _, reason in sorted(causes):
        if reason is TransferReason.AUDIT_FAILED:
            yield f"{key} failed an audit, but forfeits nothing"


class PendingAmounts:
    """Follows each key's pending amount through all rounds of a pool, from its first."""

    def __init__(self) -> None:
        self.amounts: Counter[PublicKey] = Counter()
        self._round_seeds: dict[int, Seed] = {}

    def add_round(self, body: RoundBody) -> list[str]:
        """Apply the next round's awards and transfers, and return their problems."""
        if body.opening.protocol_version == 1:  # its rewards were never pending
            return []
        problems = []
        self._round_seeds[body.opening.round_number] = body.seed
        for target in (audit.target for audit in body.audits):
            seed, key = self._round_seeds.get(target.round_number), target.shard.worker
            if seed is None or target.shard.seed != derive_shard_seed(seed, key):
                problems.append(f"the audit of {key} replays a shard that the key never had")
        self.amounts.update({update.commit.key: update.reward for update in body.updates})
        for transfer in body.transfers:
            pending = self.amounts.pop(transfer.key, 0)
            remainder = pending - transfer.vested - transfer.forfeited
            if remainder < 0 or (remainder and transfer.reason is TransferReason.AUDIT_FAILED):
                problems.append(
                    f"{transfer.reason} moves {pending - remainder} of {transfer.key}, "
                    f"but {pending} is pending"
                )
            self.amounts[transfer.key] = remainder
        self.amounts = +self.amounts
        return problems
