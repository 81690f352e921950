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
from hearthline.operations.refund_checks import RefundHistory
from hearthline.operations.standing_checks import check_standings
from hearthline.operations.tranche_checks import RecordedAward, TrancheBounds
from hearthline.protocol.committees.audit_checks import ReplayCounter
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.backlog import select_separate_keys
from hearthline.protocol.ledger.refunds import RefundLedger
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import RoundBody, RoundOpening, RoundRecord
from hearthline.protocol.rounds.established import EstablishedWorkers
from hearthline.protocol.scoring.rewards import PayInput, WorkerRewards, compute_worker_rewards
from hearthline.protocol.shards import derive_shard_seed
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
        self._refunds = RefundHistory()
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
        ledger = convert_value(frozen._refunds, RefundLedger)
        pending._refunds = RefundHistory(ledger, frozen._shortfalls, frozen._refundable_amount)
        pending._established = convert_value(frozen._established, EstablishedWorkers)
        tranches = convert_value(frozen._tranches, dict[str, TrancheBounds])
        pending._tranches = defaultdict(TrancheBounds, tranches)
        pending._progress = convert_value(frozen._progress, TrainingProgress)
        return pending

    def list_skipped_checks(self) -> list[str]:
        """Return what the records so far leave unchecked."""
        checks = {
            "the budget that lost rounds have spent": self._has_lost_rounds,
            "the exact refunds, since a round has not recorded their inputs": (
                self._refunds.ledger is None
            ),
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
            if self._refunds.ledger is not None:
                self._refunds.ledger.add_lost_payments({})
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
        if header.abandon_reason is None:
            problems += self._refunds.add_round(
                body,
                recompute_worker_rewards(body),
                self._tranches,
                self._claims,
                self._progress.compute_unspent_budget(body.opening.parameters),
                is_budget_exact=not self._has_lost_rounds,
            )
        problems += apply_transfers([item for item in body.transfers if item.refunded])
        self.amounts = +self.amounts
        ledger, has_prepaid = self._refunds.ledger, body.refund_inputs.prepaid_amounts
        is_busy = self.amounts or has_prepaid or header.abandon_reason
        if ledger is None and not (is_busy or self._claims.sum_amounts()):
            self._refunds.ledger = RefundLedger()  # no period outlasts the last audit
        self._progress.reserved_amount = ledger.reserved_amount if ledger else 0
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
        is_exact = not (self._has_lost_rounds or (budget and self._refunds.ledger is None))
        yield from self._check_remaining_budget(opening, is_exact=is_exact)
        progress.spent_amount += header.worker_reward + header.validator_reward
        progress.add_round(parameters, header, record.body.refund_inputs.claim_amount)
        room = max(0, budget - progress.spent_amount - progress.reserved_amount) if budget else None
        yield from self._claims.check_releases(record.body, room, is_limit_exact=is_exact)

    def _check_remaining_budget(self, opening: RoundOpening, *, is_exact: bool) -> Iterator[str]:
        """The records bound the room that `total_budget` keeps for earlier claims."""
        amount = opening.remaining_budget
        max_amount = self._progress.compute_uncommitted_budget(opening.parameters)
        if amount is None or max_amount is None:
            yield from compare_values("remaining_budget", amount, max_amount)
            return
        min_amount = opening.reward_budget
        if is_exact and (ledger := self._refunds.ledger):
            refund_amount = ledger.sum_claim_refunds()
            min_amount = max(min_amount, max_amount - self._claims.sum_amounts() - refund_amount)
        if not min_amount <= amount <= max_amount:
            yield f"remaining_budget is {amount}, expected {min_amount} to {max_amount}"

    def _check_keys(self, record: RoundRecord) -> Iterator[str]:
        body = record.body
        named_keys, is_proven = set(body.vetted_keys), self._established.is_proven
        self._claims.add_claims(body, lambda key: key in named_keys or is_proven(key))
        if body.refund_inputs.expired_keys:
            kept_keys = self._established.list_proven_keys().union(
                self.amounts,
                (item.key for item in body.transfers if not item.refunded),
                (item.commit.key for item in body.updates if item.reward),
            )
            yield from self._claims.expire_claims(body, kept_keys)
        yield from check_standings(self._established, record)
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
        for item in body.evidence.audits:
            if not counter.is_state_seed_valid(item):
                yield f"the audit of {item.shard.worker} has another state_seed than its draw"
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
