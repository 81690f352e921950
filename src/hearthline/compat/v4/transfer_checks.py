"""Checks that awards vest, and are forfeited and refunded, only as the recorded audits allow."""

import itertools
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import UNSET

from hearthline.compat.v4.credit import Rewards, compute_paid_credits, compute_rewards
from hearthline.compat.v4.evidence import ReplayCounter
from hearthline.compat.v4.ledger import (
    RETRY_BACKOFF_FACTOR,
    EstablishedWorkers,
    convert_paid_workers,
    count_accepted_sequences,
    decode_key_mask,
    get_auditor_count,
    select_separate_keys,
)
from hearthline.compat.v4.messages import (
    AuditTarget,
    Shard,
    Transfer,
    TransferReason,
    derive_shard_seed,
)
from hearthline.compat.v4.parameters import Parameters
from hearthline.compat.v4.records import RoundBody, RoundOpening, RoundRecord
from hearthline.compat.v4.refunds import Award, RefundInputs, RefundLedger
from hearthline.compat.v4.schedule import TrainingProgress
from hearthline.protocol.crypto import PublicKey, Seed


def compare_values(name: str, recorded: object, expected: object) -> Iterator[str]:
    """Yield a problem unless `recorded` equals `expected`."""
    if recorded != expected:
        yield f"{name} is {recorded}, expected {expected}"


class RecordedAward(NamedTuple):
    """An award or refund that became pending in round `round_number`."""

    round_number: int
    amount: int
    is_refund: bool = False


@dataclass(slots=True)
class TrancheBounds:
    """The awards of a key that may be unaudited. The rest of its pending amount is held."""

    separate_amounts: dict[int, int] = field(default_factory=dict)  # by round; each has its audit
    awards: list[RecordedAward] = field(default_factory=list)  # of the shared account
    start_indexes: set[int] = field(default_factory=lambda: {0})  # where those may begin
    release_round: int = 0  # of the last passed audit
    is_waived: bool = False  # since then, which hides the tranches' amounts

    def apply_pass(
        self, round_number: int, parameters: Parameters, pending: int, transfer: Transfer
    ) -> int | None:
        """Return the fewest auditors whose pass makes `transfer` from `pending`, if any does."""
        awards, vested = self.awards, transfer.vested
        if amount := self.separate_amounts.pop(transfer.audited_round, 0):
            return parameters.first_audit_size if vested == amount else None
        pending -= sum(self.separate_amounts.values())
        totals = [0, *itertools.accumulate(award.amount for award in awards)]
        first_end, last_end = (
            sum(award.round_number <= number for award in awards)
            for number in (self.release_round, round_number - 1)
        )
        ends, matches = range(first_end, last_end + 1), set()
        for start, end in itertools.product(self.start_indexes, ends):
            held, amount = pending - totals[-1] + totals[start], totals[end] - totals[start]
            if start <= end and vested in _list_vested_amounts(awards[start:end], amount, held):
                amounts = (amount, held) if amount else (held, 0)
                matches.add((end, get_auditor_count(parameters, *amounts)))
        if self.is_waived:
            matches = {(end, 0) for end in ends}
        starts = {end for end, _ in matches} or {first_end, *ends}
        self.awards, self.start_indexes = awards[min(starts) :], {i - min(starts) for i in starts}
        self.release_round, self.is_waived = round_number, False
        return min((count for _, count in matches), default=None)

    def apply_waiver(self, audited_round: int) -> None:
        """Record that the audit of the update of `audited_round` was waived."""
        if not self.separate_amounts.pop(audited_round, 0):
            self.is_waived = True

    def sum_unaudited(self, after_round: int) -> int:
        """Return the awards of rounds after `after_round` that no audit can have released."""
        awards = (item for item in self.awards[max(self.start_indexes) :] if not item.is_refund)
        amounts = [*self.separate_amounts.items(), *(award[:2] for award in awards)]
        return sum(amount for number, amount in amounts if number > after_round)

    def may_await_audit(self, last_round: int) -> bool:
        """Return whether the next audit can be of a tranche from `last_round` or earlier."""
        numbers = [self.release_round, *(award.round_number for award in self.awards[:1])]
        return any(0 < number <= last_round for number in (*numbers, *self.separate_amounts))

    def must_await_audit(self, last_round: int, round_number: int) -> bool:
        """Return whether that is certain, and the audit is too recent to have stalled twice."""
        recent_round = round_number - RETRY_BACKOFF_FACTOR
        if any(recent_round <= number <= last_round for number in self.separate_amounts):
            return True
        if self.is_waived or (start := max(self.start_indexes)) == len(self.awards):
            return False
        first_stall_round = (self.release_round or self.awards[0].round_number) + 1
        is_recent = round_number < first_stall_round + RETRY_BACKOFF_FACTOR
        return is_recent and self.awards[start].round_number <= last_round


def _list_vested_amounts(awards: list[RecordedAward], amount: int, held: int) -> Iterator[int]:
    """Yield what a passed audit of `awards`, whose sum is `amount`, can vest."""
    is_single = len(awards) == 1 and not awards[0].is_refund
    if held >= 0 and held + amount:
        if is_single:
            yield held + amount
        if held or not is_single:
            yield held + amount - amount // 2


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
    """Check that each transfer of one round has its cause, and each cause its transfer."""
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
    failed_keys = {audit.target.shard.worker for audit in body.audits if not audit.is_passed}
    for key, audited_round, reason in sorted(causes):
        if reason is TransferReason.AUDIT_FAILED:
            yield f"{key} failed an audit, but forfeits nothing"
        elif key in awards if audited_round == number else key not in failed_keys:
            yield f"nothing vests for {key}, despite {reason}"
    for audit in body.audits:
        if audit.target.round_number == number and audit.tolerance is not UNSET:
            yield f"the audit of {audit.target.shard.worker} ignores the round's audit_tolerance"


class PendingAmounts:
    """Follows the spending and each key's pending amount from round 1 on."""

    def __init__(self) -> None:
        self.amounts: Counter[PublicKey] = Counter()
        self._rounds: dict[int, tuple[Seed, tuple[PublicKey, ...]]] = {}  # seed and validators
        self._tolerances: dict[int, float] = {}  # of the rounds whose audits must use their own
        self._shortfalls: Counter[PublicKey] = Counter()  # that no refund has covered
        self._refundable_amount = 0
        self._refunds: RefundLedger | None = RefundLedger()  # None while its periods are unknown
        self._established = EstablishedWorkers()
        self._tranches: defaultdict[PublicKey, TrancheBounds] = defaultdict(TrancheBounds)
        self._progress = TrainingProgress()  # without what was paid for lost rounds
        self._ejected_keys: set[PublicKey] = set()
        self._last_round = 0
        self._has_lost_rounds = False

    def list_skipped_checks(self) -> list[str]:
        """Return what the records so far leave unchecked."""
        checks = {
            "the budget that lost rounds have spent": self._has_lost_rounds,
            "the exact refunds, since a round has not recorded their inputs": self._refunds is None,
        }
        return [text for text, is_skipped in checks.items() if is_skipped]

    def add_round(self, record: RoundRecord) -> list[str]:
        """Apply the next round's awards and transfers, and return their problems."""
        header, body, number = record.header, record.body, record.header.round_number
        if number > self._last_round + 1:
            self._has_lost_rounds = True
            if self._refunds is not None:
                self._refunds.add_lost_payments({})
        self._last_round = number
        max_budget = self._progress.compute_reward_budget(body.opening.parameters)
        self._progress.spent_amount += header.worker_reward + header.validator_reward
        if body.opening.protocol_version == 1:  # its rewards were never pending
            if paid_keys := count_accepted_sequences(body):
                self._established = convert_paid_workers(paid_keys)
            return []
        problems = [*self._check_audits(body), *self._check_keys(record)]
        if body.opening.reward_budget > max_budget:
            problems.append(f"reward_budget exceeds the {max_budget} that total_budget leaves")
        self._add_awards(body)
        problems += self._apply_transfers(body, [t for t in body.transfers if not t.refunded])
        problems += self._check_refunds(body, header.abandon_reason is not None)
        problems += self._apply_transfers(body, [t for t in body.transfers if t.refunded])
        self.amounts = +self.amounts
        has_prepaid = body.refund_inputs and body.refund_inputs.prepaid_amounts
        if self._refunds is None and not (self.amounts or has_prepaid or header.abandon_reason):
            self._refunds = RefundLedger()  # no period outlasts the last pending amount
        self._progress.reserved_amount = self._refunds.reserved_amount if self._refunds else 0
        return problems

    def _check_keys(self, record: RoundRecord) -> Iterator[str]:
        body = record.body
        keys = {update.commit.key for update in body.updates}
        if _decode_audited_keys(body) != keys & self._established.list_audited_keys():
            yield "audited_key_mask does not follow from the earlier audits"
        self._established.add_round(body, record.header, count_accepted_sequences(body))
        for key in sorted(self._ejected_keys.intersection(body.opening.validators)):
            yield f"validator {key} is drawn, although an earlier round ejected it"
        self._ejected_keys.update(result.key for result in body.validators if result.is_slashable)

    def _add_awards(self, body: RoundBody) -> None:
        number = body.opening.round_number
        vested_keys = {t.key for t in body.transfers if t.vested and t.audited_round == number}
        awards = [(update.commit.key, update.reward) for update in body.updates if update.reward]
        separate_keys = select_separate_keys(body.opening, body.updates, self._count_accounts())
        for key, amount in awards:
            self.amounts[key] += amount
            if key in vested_keys:
                continue
            if key in separate_keys:
                self._tranches[key].separate_amounts[number] = amount
            else:
                self._tranches[key].awards.append(RecordedAward(number, amount))

    def _count_accounts(self) -> int:
        """Return the number of pending accounts."""
        separate = {key: item.separate_amounts for key, item in self._tranches.items()}
        shared_count = sum(self.amounts[key] > sum(item.values()) for key, item in separate.items())
        return shared_count + sum(map(len, separate.values()))

    def _apply_transfers(self, body: RoundBody, transfers: list[Transfer]) -> Iterator[str]:
        number, parameters = body.opening.round_number, body.opening.parameters
        counter = ReplayCounter(body, self._rounds)
        replay_counts = {
            (item.shard.worker, item.round_number): counter.count_replays(item)
            for item in body.evidence.audits
        }
        self._progress.add_transfers(transfers)
        for transfer in transfers:
            key, reason, vested = transfer.key, transfer.reason, transfer.vested
            pending, tranches = self.amounts[key], self._tranches[key]
            remainder = pending + transfer.refunded - vested - transfer.forfeited
            self.amounts[key] = remainder
            if remainder < 0 or (remainder and reason is TransferReason.AUDIT_FAILED):
                yield f"{reason} moves {pending - remainder} of {key}, but {pending} is pending"
            elif transfer.refunded:
                tranches.awards.append(RecordedAward(number, transfer.refunded, is_refund=True))
            elif reason is TransferReason.AUDIT_WAIVED:
                tranches.apply_waiver(transfer.audited_round)
                later_amount = tranches.sum_unaudited(parameters.last_waived_round)
                if body.opening.protocol_rules.waives_by_round and remainder < later_amount:
                    yield f"the waiver of {key} vests pay of rounds after last_waived_round"
            elif reason is TransferReason.AUDIT_PASSED and transfer.audited_round < number:
                required_count = tranches.apply_pass(number, parameters, pending, transfer)
                count = replay_counts.get((key, transfer.audited_round), 0)
                if required_count is None:
                    yield f"no audit of {key} can vest {vested} of its pending {pending}"
                elif count < min(required_count, counter.majority):
                    yield f"the audit of {key} has {count} replays, expected {required_count}"
            if remainder <= 0:
                del self._tranches[key]
            elif remainder == sum(tranches.separate_amounts.values()):
                self._tranches[key] = TrancheBounds(tranches.separate_amounts)

    def _check_audits(self, body: RoundBody) -> Iterator[str]:
        number, current = body.opening.round_number, body.opening.parameters.audit_tolerance
        self._rounds[number] = (body.seed, tuple(map(sys.intern, body.opening.validators)))
        counter = ReplayCounter(body, self._rounds)
        counts = {
            item.shard: counter.count_replays(item)
            for item in body.evidence.audits
            if not item.draw or item.draw.round_number in self._rounds
        }
        if body.opening.protocol_rules.keeps_audit_tolerances:
            self._tolerances[number] = current
        for audit in body.audits:
            target = audit.target
            (seed, _), key = self._rounds.get(target.round_number, (None, ())), target.shard.worker
            if counts.get(target.shard, 0) < counter.compute_min_count(audit):
                yield f"too few of its drawn auditors signed the audit of {key}"
            if seed is None or target.shard.seed != derive_shard_seed(seed, key):
                yield f"the audit of {key} replays a shard that the key never had"
            tolerance = current if audit.tolerance is UNSET else audit.tolerance
            if tolerance != (expected := self._tolerances.get(target.round_number, tolerance)):
                yield f"the audit of {key} has audit_tolerance {tolerance}, expected {expected}"

    def _check_refunds(self, body: RoundBody, is_abandoned: bool) -> Iterator[str]:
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
        has_refunds = body.opening.protocol_rules.refunds_diluted_awards and not is_abandoned
        if self._refunds is not None and has_refunds:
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
        yield from self._check_refund_inputs(ledger, body.opening, inputs)
        differences: Counter[PublicKey] = Counter()
        for transfer in body.transfers:
            differences[transfer.key] += transfer.refunded
        for refund in ledger.issue_refunds(number, inputs):
            differences[refund.target.shard.worker] -= refund.amount
        for key, difference in differences.items():
            if difference:
                yield f"the refund of {key} differs by {difference} from its share of the forfeits"

    def _check_refund_inputs(
        self, ledger: RefundLedger, opening: RoundOpening, inputs: RefundInputs
    ) -> Iterator[str]:
        tranches, number = self._tranches, opening.round_number
        limit = self._progress.limit_to_budget(opening.parameters, ledger.reserved_amount)
        if self._has_lost_rounds and opening.parameters.total_budget:
            limit = min(limit, inputs.max_amount)
        yield from compare_values("the refunds' max_amount", inputs.max_amount, limit)
        due = ledger.build_inputs(
            lambda key, last: key in tranches and tranches[key].may_await_audit(last), limit
        )
        allowed = ledger.build_inputs(
            lambda key, last: key in tranches and tranches[key].must_await_audit(last, number),
            limit,
        )
        if not set(due.period_indexes) <= set(inputs.period_indexes) <= set(allowed.period_indexes):
            yield "the refunded periods are not those whose audits have ended"
