"""Checks that awards vest, and are forfeited and refunded, only as the recorded audits allow."""

import functools
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Set
from typing import Self

from hearthline.compat import v5
from hearthline.compat.conversion import convert_value
from hearthline.compat.v4 import transfer_checks as frozen_checks
from hearthline.compat.v5 import refunds as frozen_refunds
from hearthline.compat.v5 import rewards as frozen_rewards
from hearthline.operations.budget_checks import BudgetHistory
from hearthline.operations.claim_checks import ClaimHistory, is_release, list_draw_rounds
from hearthline.operations.fallback_checks import FallbackHistory, UpdateId
from hearthline.operations.refund_checks import RefundHistory
from hearthline.operations.standing_checks import check_standings
from hearthline.operations.tranche_checks import RecordedAward, TrancheBounds
from hearthline.protocol.committees.audit_checks import ReplayCounter
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.ledger.backlog import select_separate_keys
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.records import RoundBody, RoundRecord
from hearthline.protocol.rounds.established import EstablishedWorkers
from hearthline.protocol.scoring.rewards import (
    WorkerRewards,
    compute_validator_rewards,
    compute_worker_rewards,
    list_pay_inputs,
)
from hearthline.protocol.shards import derive_shard_seed
from hearthline.protocol.training.stopping import TrainingProgress


def recompute_rewards(
    body: RoundBody,
) -> tuple[WorkerRewards | frozen_rewards.WorkerRewards, list[int]]:
    """Return the rewards that follow from the credits and the validators' work in `body`."""
    opening, rules = body.opening, body.challenge.rules
    pay_units = [0 if result.suspension_reason else result.pay_units for result in body.validators]
    compute_amounts = functools.partial(compute_validator_rewards, opening, rules, pay_units)
    if opening.protocol_version == v5.VERSION:
        max_amount = frozen_rewards.compute_max_validator_amount(body)
        return frozen_rewards.recompute_worker_rewards(body), compute_amounts(max_amount)
    inputs = list_pay_inputs(body.updates)
    workers = compute_worker_rewards(opening, rules, inputs, sum(compute_amounts()))
    return workers, compute_amounts(workers.max_validator_amount)


def find_transfer_problems(body: RoundBody) -> Iterator[str]:
    """Check that each transfer of one round has its cause, and each cause its transfer."""
    number, is_version_5 = body.opening.round_number, body.opening.protocol_version == v5.VERSION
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
            last_round = body.opening.parameters.last_waived_round
            # An earlier round can have waived a claim, and the operator can have reset the waiver.
            if not (not transfer.released) <= transfer.audited_round <= last_round:
                yield f"the audit of {key} is waived, although last_waived_round does not cover it"
            if not (transfer.vested or is_version_5):
                yield f"the waiver of {key} vests nothing"
        elif cause not in causes:
            yield f"the transfer of {key} has no {transfer.reason} of its own"
        causes.discard(cause)
        is_waived = transfer.reason is TransferReason.AUDIT_WAIVED and not is_version_5
        may_release = is_release(transfer, number) or (
            is_waived and transfer.vested == transfer.released
        )
        if transfer.released and not (may_release and transfer.released > 0):
            yield f"{transfer.reason} of {key} releases {transfer.released}"
        if transfer.dropped and not is_failure:
            yield f"{transfer.reason} of {key} drops {transfer.dropped}"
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


def _is_waived_claim(transfer: Transfer) -> bool:
    return transfer.reason is TransferReason.AUDIT_WAIVED and transfer.released > 0


def _check_separate_claims(body: RoundBody, separate_keys: Set[PublicKey]) -> Iterator[str]:
    """`separate_keys` allows for the most claims that the ledger can have."""
    keys = (update.commit.key for update in body.updates if update.deferred_reward)
    has_room = body.opening.protocol_version > v5.VERSION and not separate_keys.isdisjoint(keys)
    if has_room and not body.refund_inputs.has_separate_claims:
        yield "the round's claims share audits, although the audit budget has room"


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
        self._budget = BudgetHistory()
        self._ejected_keys: set[PublicKey] = set()
        self._last_round = 0
        self._has_lost_rounds = False

    @classmethod
    def from_frozen(cls, frozen: frozen_checks.PendingAmounts) -> Self:
        """Continue after the rounds of earlier versions that `frozen` has followed."""
        pending, state = cls(), vars(frozen)
        # Attributes without structs keep their values.
        vars(pending).update({name: state[name] for name in vars(pending).keys() & state.keys()})
        ledger = convert_value(frozen._refunds, frozen_refunds.RefundLedger)
        pending._refunds = RefundHistory(ledger, frozen._shortfalls, frozen._refundable_amount)
        pending._established = convert_value(frozen._established, EstablishedWorkers)
        tranches = convert_value(frozen._tranches, dict[str, TrancheBounds])
        pending._tranches = defaultdict(TrancheBounds, tranches)
        pending._budget = BudgetHistory(convert_value(frozen._progress, TrainingProgress))
        return pending

    def list_skipped_checks(self) -> list[str]:
        """Return what the records so far leave unchecked."""
        checks = {
            "the budget that lost rounds have spent": self._has_lost_rounds,
            "that settlements of lost rounds paid the prepaid_amounts, which lower refunds": (
                self._refunds.has_prepaid_amounts
            ),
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
        follows_restore, self._last_round = number > self._last_round + 1, number
        self._has_lost_rounds |= follows_restore
        problems = list(
            self._refunds.check_opening(
                body.opening, self.amounts, self._tranches, follows_restore=follows_restore
            )
        )
        self._claims.start_round(follows_restore=follows_restore)
        problems += self._check_targets(body)
        separate_passes = {item for item in body.transfers if self._is_separate_pass(item, number)}
        counts_before = (self._count_accounts(), self._claims.count_claims())
        separate_keys = select_separate_keys(body.opening, body.updates, *counts_before)
        problems += [*_check_separate_claims(body, separate_keys), *self._check_budget(record)]
        problems += self._check_audits(body)
        counter = ReplayCounter(body, self._rounds)
        counts = {
            (item.shard.worker, item.round_number): counter.count_replays(item)
            for item in body.evidence.audits
        }
        problems += self._fallback.add_round(
            record, counts, counter.majority, follows_restore=follows_restore
        )
        problems += self._check_keys(record)
        self._add_awards(body, separate_keys)
        apply_transfers = functools.partial(self._apply_transfers, body, counts, counter.majority)
        problems += apply_transfers([item for item in body.transfers if not item.refunded])
        if header.abandon_reason is None:
            problems += self._refunds.add_round(
                body,
                recompute_rewards(body)[0].shortfalls,
                self._tranches,
                self._claims,
                separate_passes,
                self._budget.compute_unspent_budget(body.opening),
                is_budget_exact=not self._has_lost_rounds,
            )
        problems += apply_transfers([item for item in body.transfers if item.refunded])
        self.amounts = +self.amounts
        ledger, has_prepaid = self._refunds.ledger, body.refund_inputs.prepaid_amounts
        is_busy = self.amounts or has_prepaid or header.abandon_reason
        if ledger is None and not (is_busy or self._claims.sum_amounts()):
            self._refunds.ledger = frozen_refunds.RefundLedger()  # no period outlasts the audits
        return problems

    def _is_separate_pass(self, transfer: Transfer, round_number: int) -> bool:
        """Return whether `transfer` will vest one award, which had its own audit."""
        key, number = transfer.key, transfer.audited_round
        if transfer.reason is not TransferReason.AUDIT_PASSED:
            return False
        if transfer.released:
            return self._claims.has_separate_claim(key, number)
        tranches = self._tranches.get(key)
        return number == round_number or bool(tranches and number in tranches.separate_amounts)

    def _check_targets(self, body: RoundBody) -> Iterator[str]:
        """Check that each audit of an earlier round replays an update that awaited one."""
        number, draw_rounds = body.opening.round_number, list_draw_rounds(body)
        for target in (item.target for item in body.audits if item.target.round_number < number):
            key, audited_round = target.shard.worker, target.round_number
            draw_round = draw_rounds.get((key, audited_round), number)
            tranches = self._tranches.get(key)
            is_pending = tranches and tranches.may_have_sample(audited_round, draw_round)
            if not (is_pending or self._claims.may_have_sample(key, audited_round)):
                yield (
                    f"no pay of {key} awaited an audit of round {audited_round} that was drawn "
                    f"in round {draw_round}"
                )

    def _check_budget(self, record: RoundRecord) -> Iterator[str]:
        """Check the round's budget and its releases, and spend its rewards."""
        opening, refunds, claims = record.body.opening, self._refunds, self._claims
        is_version_5, has_budget = (
            opening.protocol_version == v5.VERSION,
            opening.remaining_budget is not None,
        )
        is_exact = not (self._has_lost_rounds or (has_budget and refunds.ledger is None))
        claim_range: tuple[int, float] = (0, math.inf)
        if is_exact and has_budget:
            min_amount = 0 if is_version_5 else claims.sum_certain_amounts()
            claim_range = (min_amount, claims.sum_amounts() + refunds.sum_claim_refunds())
        self._budget.progress.reserved_amount = (
            refunds.ledger.reserved_amount if refunds.ledger else 0
        )
        yield from self._budget.add_round(record, claim_range)
        room = self._budget.progress.compute_uncommitted_budget(opening.parameters)
        yield from claims.check_releases(
            record.body, room if is_version_5 else None, is_exact=is_exact or not is_version_5
        )

    def _check_keys(self, record: RoundRecord) -> Iterator[str]:
        body = record.body
        named_keys, is_proven = set(body.vetted_keys), self._established.is_proven
        inputs = body.refund_inputs
        yield from self._claims.add_claims(body, lambda key: key in named_keys or is_proven(key))
        has_waiver = any(item.reason is TransferReason.AUDIT_WAIVED for item in body.transfers)
        has_waiver |= self._claims.has_waived_amounts and record.header.abandon_reason is None
        if inputs.expired_keys or inputs.expired_amounts or inputs.waived_claims or has_waiver:
            proven_keys = self._established.list_proven_keys().union(
                named_keys if body.opening.protocol_version > v5.VERSION else (),
                (item.key for item in body.transfers if item.reason.is_proof),
            )
            yield from self._claims.apply_waivers(
                body, proven_keys, self._fallback.list_refuted_ids()
            )
            paid_keys = [item.commit.key for item in body.updates if item.reward]
            paid_keys += (x.key for x in body.transfers if not (x.refunded or _is_waived_claim(x)))
            yield from self._claims.expire_claims(body, proven_keys.union(self.amounts, paid_keys))
        yield from check_standings(self._established, record)
        for key in sorted(self._ejected_keys.intersection(body.opening.validators)):
            yield f"validator {key} is drawn, although an earlier round ejected it"
        self._ejected_keys.update(result.key for result in body.validators if result.is_slashable)

    def _add_awards(self, body: RoundBody, separate_keys: Set[PublicKey]) -> None:
        number = body.opening.round_number
        vested_keys = {t.key for t in body.transfers if t.vested and t.audited_round == number}
        awards = [(update.commit.key, update.reward) for update in body.updates if update.reward]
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
        draw_rounds = list_draw_rounds(body)
        self._budget.progress.add_transfers(transfers)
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
                tranches.other_pass_rounds[transfer.audited_round] = number
                if amount := transfer.released - vested:
                    tranches.awards.append(RecordedAward(number, amount, is_refund=True))
            elif reason is TransferReason.AUDIT_WAIVED and not transfer.released:
                if not tranches.may_have_sample(transfer.audited_round, number + 1):
                    yield f"no pay of {key} awaited the waiver of round {transfer.audited_round}"
                tranches.apply_waiver(transfer.audited_round)
                later_amount = tranches.sum_unaudited(parameters.last_waived_round)
                if remainder < later_amount:
                    yield f"the waiver of {key} vests pay of rounds after last_waived_round"
            elif reason is TransferReason.AUDIT_PASSED and transfer.audited_round < number:
                draw_round = draw_rounds.get((key, transfer.audited_round), number)
                least_count = tranches.apply_pass(number, draw_round, parameters, pending, transfer)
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
