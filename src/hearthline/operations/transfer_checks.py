"""Checks that awards vest, and are forfeited and refunded, only as the recorded audits allow."""

import functools
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping
from typing import Self

from hearthline.compat.conversion import convert_value
from hearthline.compat.v4 import transfer_checks as frozen_checks
from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.operations.claim_checks import ClaimHistory, is_release
from hearthline.operations.fallback_checks import FallbackHistory, UpdateId
from hearthline.operations.standing_checks import check_standings
from hearthline.operations.tranche_checks import RecordedAward, TrancheBounds
from hearthline.protocol.committees.audit_checks import ReplayCounter
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.backlog import select_separate_keys
from hearthline.protocol.ledger.refunds import Award, RefundInputs, RefundLedger
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import RoundBody, RoundOpening, RoundRecord
from hearthline.protocol.rounds.established import EstablishedWorkers
from hearthline.protocol.scoring.rewards import PayInput, WorkerRewards, compute_worker_rewards
from hearthline.protocol.shards import Shard, derive_shard_seed
from hearthline.protocol.training.stopping import TrainingProgress


def recompute_worker_rewards(body: RoundBody) -> WorkerRewards:
    """Return the rewards that follow from the credits in `body`."""
    inputs = [
        PayInput(item.credit, item.commit.body.sequence_count, item.standing, item.deferral_reason)
        for item in body.updates
    ]
    return compute_worker_rewards(body.opening, body.challenge.rules, inputs)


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
            if transfer != expected:
                yield f"the refund of {key} is malformed"
            continue
        if transfer.reason is TransferReason.AUDIT_WAIVED:
            if not 0 < transfer.audited_round <= body.opening.parameters.last_waived_round:
                yield f"the audit of {key} is waived, although last_waived_round does not cover it"
        elif cause not in causes:
            yield f"the transfer of {key} has no {transfer.reason} of its own"
        causes.discard(cause)
        if transfer.released and not (is_release(transfer, number) and transfer.released > 0):
            yield f"{transfer.reason} of {key} releases {transfer.released}"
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
        if audit.target.round_number == number and audit.tolerance is not None:
            yield f"the audit of {audit.target.shard.worker} ignores the round's audit_tolerance"


class PendingAmounts:
    """Follows the spending, and each key's pending amount and standing, from round 1 on."""

    def __init__(self) -> None:
        self.amounts: Counter[PublicKey] = Counter()
        self._rounds: dict[int, tuple[Seed, tuple[PublicKey, ...]]] = {}  # seed and validators
        self._tolerances: dict[int, float] = {}  # of the rounds whose audits must use their own
        self._shortfalls: Counter[PublicKey] = Counter()  # that no refund has covered
        self._refundable_amount = 0
        self._refunds: RefundLedger | None = RefundLedger()  # None while its periods are unknown
        self._established = EstablishedWorkers()
        self._claims = ClaimHistory()
        self._fallback = FallbackHistory()
        self._tranches: defaultdict[PublicKey, TrancheBounds] = defaultdict(TrancheBounds)
        self._progress = TrainingProgress()  # without what was paid for lost rounds
        self._ejected_keys: set[PublicKey] = set()
        self._last_round = 0
        self._has_lost_rounds = False

    @classmethod
    def from_frozen(cls, frozen: frozen_checks.PendingAmounts) -> Self:
        """Continue after the rounds of earlier versions that `frozen` has followed."""
        pending, state = cls(), vars(frozen)
        # Attributes without structs keep their values.
        vars(pending).update({name: state[name] for name in vars(pending).keys() & state.keys()})
        pending._refunds = convert_value(frozen._refunds, RefundLedger)
        pending._established = convert_value(frozen._established, EstablishedWorkers)
        tranches = convert_value(frozen._tranches, dict[str, TrancheBounds])
        pending._tranches = defaultdict(TrancheBounds, tranches)
        pending._progress = convert_value(frozen._progress, TrainingProgress)
        return pending

    def list_skipped_checks(self) -> list[str]:
        """Return what the records so far leave unchecked."""
        checks = {
            "the budget that lost rounds have spent": self._has_lost_rounds,
            "the exact refunds, since a round has not recorded their inputs": self._refunds is None,
            "the fallback for disputed samples that were waived, or whose accusers are excluded": (
                self._fallback.uncertain_count > 0
            ),
        }
        return [text for text, is_skipped in checks.items() if is_skipped]

    def add_round(self, record: RoundRecord) -> list[str]:
        """Apply the next round's awards and transfers, and return their problems."""
        header, body, number = record.header, record.body, record.header.round_number
        if follows_restore := number > self._last_round + 1:
            self._has_lost_rounds = True
            if self._refunds is not None:
                self._refunds.add_lost_payments({})
        self._last_round = number
        problems = [*self._check_budget(record), *self._check_audits(body)]
        counter = ReplayCounter(body, self._rounds)
        counts = {
            (item.shard.worker, item.round_number): counter.count_replays(item)
            for item in body.evidence.audits
        }
        problems += self._fallback.add_round(
            record, counts, counter.majority, follows_restore=follows_restore
        )
        problems += self._check_keys(record)
        self._add_awards(body)
        apply_transfers = functools.partial(self._apply_transfers, body, counts, counter.majority)
        problems += apply_transfers([item for item in body.transfers if not item.refunded])
        problems += self._check_refunds(body, header.abandon_reason is not None)
        problems += apply_transfers([item for item in body.transfers if item.refunded])
        self.amounts = +self.amounts
        has_prepaid = body.refund_inputs.prepaid_amounts
        if self._refunds is None and not (self.amounts or has_prepaid or header.abandon_reason):
            self._refunds = RefundLedger()  # no period outlasts the last pending amount
        self._progress.reserved_amount = self._refunds.reserved_amount if self._refunds else 0
        return problems

    def _check_budget(self, record: RoundRecord) -> Iterator[str]:
        """Check the round's budget and its releases, and spend its rewards."""
        header, opening, progress = record.header, record.body.opening, self._progress
        parameters, budget = opening.parameters, opening.parameters.total_budget
        max_budget = progress.compute_reward_budget(parameters)
        if not budget:
            yield from compare_values("reward_budget", opening.reward_budget, max_budget)
        elif opening.reward_budget > max_budget:
            yield f"reward_budget exceeds the {max_budget} that total_budget leaves"
        progress.spent_amount += header.worker_reward + header.validator_reward
        progress.add_round(parameters, header)
        room = max(0, budget - progress.spent_amount - progress.reserved_amount) if budget else None
        is_exact = not (self._has_lost_rounds or (budget and self._refunds is None))
        yield from self._claims.check_releases(record.body, room, is_limit_exact=is_exact)

    def _check_keys(self, record: RoundRecord) -> Iterator[str]:
        body = record.body
        yield from check_standings(self._established, record)
        self._claims.add_claims(body, self._established.list_proven_keys())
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

    def _apply_transfers(
        self,
        body: RoundBody,
        replay_counts: Mapping[UpdateId, int],
        majority: int,
        transfers: list[Transfer],
    ) -> Iterator[str]:
        number, parameters = body.opening.round_number, body.opening.parameters
        self._progress.add_transfers(transfers)
        for transfer in transfers:
            key, reason, vested = transfer.key, transfer.reason, transfer.vested
            pending, tranches = self.amounts[key], self._tranches[key]
            remainder = (
                pending + transfer.refunded + transfer.released - vested - transfer.forfeited
            )
            self.amounts[key], required_count = remainder, 0
            if remainder < 0 or (remainder and reason is TransferReason.AUDIT_FAILED):
                yield f"{reason} moves {pending - remainder} of {key}, but {pending} is pending"
            elif transfer.refunded:
                tranches.awards.append(RecordedAward(number, transfer.refunded, is_refund=True))
            elif is_release(transfer, number):
                required_count = parameters.first_audit_size
                if amount := transfer.released - vested:
                    tranches.awards.append(RecordedAward(number, amount, is_refund=True))
            elif reason is TransferReason.AUDIT_WAIVED:
                tranches.apply_waiver(transfer.audited_round)
                later_amount = tranches.sum_unaudited(parameters.last_waived_round)
                if remainder < later_amount:
                    yield f"the waiver of {key} vests pay of rounds after last_waived_round"
            elif reason is TransferReason.AUDIT_PASSED and transfer.audited_round < number:
                least_count = tranches.apply_pass(number, parameters, pending, transfer)
                required_count = least_count or 0
                if least_count is None:
                    yield f"no audit of {key} can vest {vested} of its pending {pending}"
            count = replay_counts.get((key, transfer.audited_round), 0)
            if count < min(required_count, majority):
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
        self._tolerances[number] = current
        for audit in body.audits:
            target = audit.target
            (seed, _), key = self._rounds.get(target.round_number, (None, ())), target.shard.worker
            if counts.get(target.shard, 0) < counter.compute_min_count(audit):
                yield f"too few of its drawn auditors signed the audit of {key}"
            if seed is None or target.shard.seed != derive_shard_seed(seed, key):
                yield f"the audit of {key} replays a shard that the key never had"
            tolerance = current if audit.tolerance is None else audit.tolerance
            if tolerance != (expected := self._tolerances.get(target.round_number, tolerance)):
                yield f"the audit of {key} has audit_tolerance {tolerance}, expected {expected}"

    def _check_refunds(self, body: RoundBody, is_abandoned: bool) -> Iterator[str]:
        rewards = recompute_worker_rewards(body).undiluted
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
        if self._refunds is not None and not is_abandoned:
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
        number = body.opening.round_number
        ledger.add_claims(number, awards, [0] * len(awards))
        for transfer in body.transfers:
            if transfer.reason is TransferReason.AUDIT_FAILED:
                ledger.forfeit_claims(transfer.key, transfer.forfeited)
        inputs = body.refund_inputs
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
