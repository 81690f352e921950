"""Checks that awards vest, and are forfeited and refunded, only as the recorded audits allow."""

from collections import Counter
from collections.abc import Iterator

from msgspec import UNSET

from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.refunds import Award, RefundInputs, RefundLedger
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import RoundBody, RoundRecord
from hearthline.protocol.rounds.established import (
    EstablishedWorkers,
    count_accepted_sequences,
    decode_key_mask,
)
from hearthline.protocol.scoring.rewards import Rewards, compute_paid_credits, compute_rewards
from hearthline.protocol.shards import Shard, derive_shard_seed


def recompute_rewards(body: RoundBody) -> Rewards:
    """Return the rewards that follow from the credits and pay units in `body`."""
    commits = (update.commit for update in body.updates)
    shards = [Shard(commit.key, "", commit.body.sequence_count) for commit in commits]
    credits = [update.credit for update in body.updates]
    return compute_rewards(
        body.opening,
        body.challenge.rules,
        compute_paid_credits(body.opening, shards, credits, _decode_audited_keys(body)),
        [0 if result.suspension_reason else result.pay_units for result in body.validators],
    )


def _decode_audited_keys(body: RoundBody) -> set[PublicKey]:
    keys = (update.commit.key for update in body.updates)
    return decode_key_mask(keys, body.audited_key_mask or b"")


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
        if transfer.refunded or transfer.reason is TransferReason.REFUND:
            expected = Transfer(key, 0, 0, TransferReason.REFUND, number, max(1, transfer.refunded))
            if transfer != expected or not body.opening.protocol_rules.refunds_diluted_awards:
                yield f"the refund of {key} is malformed"
            continue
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
    for audit in body.audits:
        if audit.target.round_number == number and audit.tolerance is not UNSET:
            yield f"the audit of {audit.target.shard.worker} ignores the round's audit_tolerance"


class PendingAmounts:
    """Follows each key's pending amount through all rounds of a pool, from its first."""

    def __init__(self) -> None:
        self.amounts: Counter[PublicKey] = Counter()
        self._round_seeds: dict[int, Seed] = {}
        self._tolerances: dict[int, float] = {}  # of the rounds whose audits must use their own
        self._shortfalls: Counter[PublicKey] = Counter()  # that no refund has covered
        self._refundable_amount = 0
        self._refunds: RefundLedger | None = RefundLedger()  # None once a period's end is unknown
        self._established = EstablishedWorkers()

    def add_round(self, record: RoundRecord) -> list[str]:
        """Apply the next round's awards and transfers, and return their problems."""
        body = record.body
        if body.opening.protocol_version == 1:  # its rewards were never pending
            return []
        if body.opening.round_number - 1 not in self._round_seeds:  # it follows a restore
            for period in self._refunds.periods if self._refunds else ():
                period.is_restored = True
        problems = [*self._check_audits(body), *self._check_refunds(body)]
        keys = {update.commit.key for update in body.updates}
        if _decode_audited_keys(body) != keys & self._established.list_audited_keys():
            problems.append("audited_key_mask does not follow from the earlier audits")
        self._established.add_round(body, record.header, count_accepted_sequences(body))
        self.amounts.update({update.commit.key: update.reward for update in body.updates})
        for transfer in body.transfers:
            pending = self.amounts.pop(transfer.key, 0)
            remainder = pending + transfer.refunded - transfer.vested - transfer.forfeited
            if remainder < 0 or (remainder and transfer.reason is TransferReason.AUDIT_FAILED):
                problems.append(
                    f"{transfer.reason} moves {pending - remainder} of {transfer.key}, "
                    f"but {pending} is pending"
                )
            self.amounts[transfer.key] = remainder
        self.amounts = +self.amounts
        return problems

    def _check_audits(self, body: RoundBody) -> Iterator[str]:
        number, current = body.opening.round_number, body.opening.parameters.audit_tolerance
        self._round_seeds[number] = body.seed
        if body.opening.protocol_rules.keeps_audit_tolerances:
            self._tolerances[number] = current
        for audit in body.audits:
            target = audit.target
            seed, key = self._round_seeds.get(target.round_number), target.shard.worker
            if seed is None or target.shard.seed != derive_shard_seed(seed, key):
                yield f"the audit of {key} replays a shard that the key never had"
            tolerance = current if audit.tolerance is UNSET else audit.tolerance
            if tolerance != (expected := self._tolerances.get(target.round_number, tolerance)):
                yield f"the audit of {key} has audit_tolerance {tolerance}, expected {expected}"

    def _check_refunds(self, body: RoundBody) -> Iterator[str]:
        rewards = recompute_rewards(body).undiluted_workers
        awards = [
            Award(
                AuditTarget(0, Shard(item.commit.key, "", 0), b""),
                item.reward,
                max(0, reward - item.reward),
            )
            for item, reward in zip(body.updates, rewards, strict=True)
            if item.reward and body.opening.procedure.mode != "open"
        ]
        self._shortfalls.update(
            {item.target.shard.worker: item.shortfall for item in awards if item.shortfall}
        )
        if self._refunds is not None and body.opening.protocol_rules.refunds_diluted_awards:
            yield from self._recompute_refunds(self._refunds, body, awards)
        for transfer in body.transfers:
            key, shortfall = transfer.key, self._shortfalls.pop(transfer.key, 0)
            if transfer.refunded > shortfall:
                yield f"{key} is refunded {transfer.refunded}, but dilution cost it {shortfall}"
            if transfer.refunded > self._refundable_amount:
                yield f"the refund of {key} exceeds the remaining forfeits"
            self._refundable_amount += transfer.forfeited - transfer.refunded
            if shortfall and transfer.reason is not TransferReason.AUDIT_FAILED:
                self._shortfalls[key] = shortfall - transfer.refunded

    def _recompute_refunds(
        self, ledger: RefundLedger, body: RoundBody, awards: list[Award]
    ) -> Iterator[str]:
        number, parameters = body.opening.round_number, body.opening.parameters
        ledger.add_claims(number, awards, [0] * len(awards))
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                ledger.forfeit_claims(transfer.key, transfer.forfeited)
        if not parameters.scoring.is_revised:  # the record has no `refund_inputs`
            self._refunds = None if ledger.periods else ledger
            return
        inputs = body.refund_inputs or RefundInputs()
        if inputs.prepaid_amounts:
            ledger.prepaid_amounts = dict(inputs.prepaid_amounts)
        if not parameters.total_budget:
            inputs = RefundInputs(inputs.period_indexes, ledger.reserved_amount)
        differences: Counter[PublicKey] = Counter()
        for transfer in body.transfers:
            differences[transfer.key] += transfer.refunded
        for refund in ledger.issue_refunds(number, inputs):
            differences[refund.target.shard.worker] -= refund.amount
        for key, difference in differences.items():
            if difference:
                yield f"the refund of {key} differs by {difference} from its share of the forfeits"
