"""The parts of finalization that change no state, and can be computed before the last batch."""

from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import compress, repeat
from typing import Any

from msgspec.structs import replace

from hearthline.protocol.committees.records import (
    AuditResult,
    AuditTarget,
    Evidence,
    SampleDispute,
)
from hearthline.protocol.committees.scores import ScoredUpdate
from hearthline.protocol.crypto import (
    PublicKey,
    derive_round_seed,
)
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.ledger.backlog import select_separate_keys
from hearthline.protocol.ledger.periods import Award
from hearthline.protocol.ledger.postings import Deferral, Postings, RoundPay, select_replayed_keys
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import (
    RoundBody,
    RoundOpening,
    UpdateResult,
)
from hearthline.protocol.rounds.body_hasher import BodyHasher
from hearthline.protocol.rounds.established import Renewal, needs_vetting_audit
from hearthline.protocol.rounds.round import Round
from hearthline.protocol.scoring.credit import Credit
from hearthline.protocol.scoring.measurements import ZeroReason
from hearthline.protocol.scoring.reference import select_reference_updates
from hearthline.protocol.scoring.rewards import (
    PayInput,
    compute_worker_rewards,
)

_UPDATES_PER_SLICE = 500  # about 2 ms


@dataclass
class WorkerSettlement:
    """The parts of a round's record that depend only on its reveals and their scores."""

    body: RoundBody  # with the fields up to `updates`, and `idle_slots`
    hasher: BodyHasher
    reference_indexes: list[int] = field(default_factory=list)
    totals: Counter[str] = field(default_factory=Counter)  # by field of the header
    awards: list[Award] = field(default_factory=list)
    deferrals: list[Deferral] = field(default_factory=list)  # without their disputes
    credible_amount: int | None = None  # as in `WorkerRewards`, like the next
    max_validator_amount: int | None = None


class FinalityCache:
    """Work that can be done before finality. Its content never changes a result."""

    def __init__(self, secret: bytes) -> None:
        self.postings: Postings | None = None
        self._secret = secret
        self._inputs: object = None
        self._validator_amount = 0
        self._settlement: WorkerSettlement
        self._slices: Iterator[None] = iter(())
        self._renewal: Renewal
        self._renewal_inputs: object = None

    def prepare_in_slices(self, pool: PoolState, round_: Round) -> Iterator[None]:
        """Settle the workers, renew their standings and post their pay, unless that is done.

        It stops after the current step if the scores change between two slices.
        """
        inputs = _get_inputs(round_)
        for start_step in (self._start_settlement, self._start_renewal, self._start_postings):
            if _get_inputs(round_) == inputs:
                for _ in start_step(pool, round_):
                    yield  # with `yield from`, closing this iterator would close the step's too

    def settle_workers(
        self, pool: PoolState, round_: Round, validator_amount: int = 0
    ) -> WorkerSettlement:
        """Return the workers' results, given the validators' rewards without `total_budget`."""
        if round_.opening.reward_budget < round_.opening.parameters.round_reward:
            self._validator_amount = validator_amount  # otherwise it changes no result
        list(self._start_settlement(pool, round_))
        return self._settlement

    def renew_standings(self, pool: PoolState, round_: Round) -> Renewal:
        """Return the standings after `settle_workers`."""
        list(self._start_renewal(pool, round_))
        return self._renewal

    def build_pay(
        self,
        pool: PoolState,
        round_: Round,
        audits: Sequence[AuditResult],
        disputes: Mapping[PublicKey, SampleDispute],
    ) -> RoundPay:
        """Return the pay after `settle_workers`. Under open training, no award is pending."""
        workers, opening, number = self._settlement, round_.opening, round_.number
        deferrals = [
            replace(item, dispute=dispute)
            if (dispute := disputes.get(item.target.shard.worker))
            else item
            for item in workers.deferrals
        ]
        counts = (len(pool.vesting.accounts), len(pool.vesting.claims))
        return RoundPay(
            number,
            derive_round_seed(self._secret, "audit-samples", opening.job_number, number),
            () if opening.procedure.mode == "open" else workers.awards,
            select_replayed_keys(number, audits),
            select_separate_keys(opening, workers.body.updates, *counts),
            deferrals,
            opening.get_max_suspect_percent(),
        )

    def _start_settlement(self, pool: PoolState, round_: Round) -> Iterator[None]:
        if self._inputs != (inputs := (_get_inputs(round_), self._validator_amount)):
            attempt = round_.committees.attempt if round_.abandon_reason is None else None
            self._inputs, body = inputs, _build_empty_body(round_)
            self._settlement = WorkerSettlement(body, BodyHasher(body))
            scores = attempt.updates if attempt else {}
            self._slices = _settle_workers(self._settlement, round_, scores, self._validator_amount)
        return self._slices

    def _start_renewal(self, pool: PoolState, round_: Round) -> Iterator[None]:
        # In an open round, only `vet_workers` changes standings, and it names each changed key.
        if self._renewal_inputs != (inputs := (self._inputs, len(pool.established.named_keys))):
            self._renewal_inputs, is_abandoned = inputs, round_.abandon_reason is not None
            standings, body = pool.established.standings, self._settlement.body
            self._renewal = Renewal(standings, body, is_abandoned=is_abandoned)
        return self._renewal.slices

    def _start_postings(self, pool: PoolState, round_: Round) -> Iterator[None]:
        replays = round_.committees.replays
        pay = self.build_pay(pool, round_, replays.list_audit_results(), replays.list_disputes())
        if self.postings is None or self.postings.pay != pay:
            self.postings = pool.vesting.start_postings(pay)
        return self.postings.slices


def _get_inputs(round_: Round) -> tuple[object, ...]:
    """Return the values whose change invalidates a `WorkerSettlement`."""
    attempt = round_.committees.attempt if round_.abandon_reason is None else None
    version = attempt and (round_.committees.attempt_index, attempt.scores.version)
    counts = (len(round_.submissions.reveals), len(round_.submissions.admission.standings))
    return round_.number, round_.abandon_reason, round_.phase, counts, version


def _build_empty_body(round_: Round) -> RoundBody:
    assert round_.challenge is not None
    return RoundBody(
        opening=round_.opening,
        seed=round_.seed,
        challenge=round_.challenge,
        score_batches=round_.disclosed_batches.score,
        step_batch=round_.disclosed_batches.step,
        updates=[],
        validators=[],
        juries=[],
        audits=[],
        transfers=[],
        evidence=Evidence(),
        reused_batches=round_.reused_batches,
        idle_slots=tuple(
            item
            for item in round_.submissions.admission.standings.items()
            if item[0] not in round_.submissions.indexes
        ),
    )


def _settle_workers(
    settlement: WorkerSettlement,
    round_: Round,
    scores: Mapping[int, ScoredUpdate],
    validator_amount: int,
) -> Iterator[None]:
    """Fill `settlement`, and yield after each slice of the work.

    The objects of an update are not in the processor's cache. A short loop per column overlaps
    those misses, and takes half the time of one loop that builds each update.
    """
    submissions, body = round_.submissions, settlement.body
    is_abandoned = round_.abandon_reason is not None
    zero_reason = ZeroReason.ROUND_ABANDONED if is_abandoned else ZeroReason.NOT_REVEALED
    unscored, count = ScoredUpdate(Credit(zero_reason)), len(submissions.commits)
    yield
    outcomes = list(map(scores.get, range(count), repeat(unscored)))
    results = [outcome.result for outcome in outcomes]
    inputs = map(
        PayInput,
        [result.credit for result in results],
        [shard.sequence_count for shard in submissions.shards],
        submissions.standings,
        [result.deferral_reason for result in results],
    )
    yield
    rewards = compute_worker_rewards(
        body.opening, body.challenge.rules, list(inputs), validator_amount
    )
    pending, deferred, shortfalls = rewards.pending, rewards.deferred, rewards.shortfalls
    for start in range(0, count, _UPDATES_PER_SLICE):
        yield
        part = slice(start, start + _UPDATES_PER_SLICE)
        reveals = list(map(submissions.reveals.get, range(count)[part]))
        updates = _build_updates(
            round_, part, reveals, outcomes[part], pending[part], deferred[part]
        )
        settlement.hasher.add_updates(updates)
        settlement.totals.update(_sum_updates(updates))
        body.updates.extend(updates)
        sketches = [entry.sketch if entry else b"" for entry in reveals]
        targets = list(map(AuditTarget, repeat(round_.number), submissions.shards[part], sketches))
        awards = map(Award, targets, pending[part], shortfalls[part])
        settlement.awards += compress(awards, pending[part])
        for target, update, shortfall in zip(targets, updates, shortfalls[part], strict=True):
            if not update.reward and (
                deferral := _build_deferral(body.opening, target, update, shortfall)
            ):
                settlement.deferrals.append(deferral)
    yield
    settlement.max_validator_amount = rewards.max_validator_amount
    settlement.credible_amount = rewards.credible_amount
    settlement.reference_indexes = select_reference_updates(body)


def _build_deferral(
    opening: RoundOpening, target: AuditTarget, update: UpdateResult, shortfall: int
) -> Deferral | None:
    """Return the claim of an update without pending pay, if it needs an audit."""
    reason, is_disputed = update.deferral_reason, update.replay and update.replay.is_contradicted
    if not (update.deferred_reward or is_disputed or needs_vetting_audit(opening, update)):
        return None
    is_vetted = update.standing.is_vetted
    is_suspect = bool(reason and reason.is_failed_test)
    return Deferral(target, update.deferred_reward, is_suspect, None, shortfall, is_vetted)


def _build_updates(
    round_: Round,
    part: slice,
    reveals: Sequence[RevealEntry | None],
    outcomes: Sequence[ScoredUpdate],
    rewards: Sequence[int],
    deferred_rewards: Sequence[int],
) -> list[UpdateResult]:
    """Return the updates whose indexes are in `part`."""
    submissions, results = round_.submissions, [outcome.result for outcome in outcomes]
    columns: dict[str, Iterable[Any]] = {
        "commit": submissions.commits[part],
        "reveal": [entry and entry.message.body for entry in reveals],
        "arrival_ms": [entry and entry.arrival_ms for entry in reveals],
        "measurement": [outcome.measurement for outcome in outcomes],
        "has_false_row": [outcome.has_false_row for outcome in outcomes],
        "scorers": [outcome.scorers for outcome in outcomes],
        "zero_reason": [result.zero_reason for result in results],
        "credit": [result.credit for result in results],
        "weight": [result.weight for result in results],
        "reward": rewards,
        "preview_digest": [entry and entry.preview and entry.preview.digest for entry in reveals],
        "standing": submissions.standings[part],
        "is_screened": map(round_.screened_indexes.__contains__, range(part.start, part.stop)),
        "replay": [outcome.verdict for outcome in outcomes],
        "no_weight_reason": [result.no_weight_reason for result in results],
        "deferral_reason": [result.deferral_reason for result in results],
        "deferred_reward": deferred_rewards,
        "has_accused_row": [outcome.has_accused_row for outcome in outcomes],
    }
    return list(map(UpdateResult, *(columns[name] for name in UpdateResult.__struct_fields__)))


def _sum_updates(updates: Sequence[UpdateResult]) -> dict[str, int]:
    """Return the fields of a header that are totals of its round's `updates`."""
    rewards = [update.reward for update in updates if update.reward]
    claims = [update.deferred_reward for update in updates if update.deferral_reason]
    return {
        "accepted_count": len([update for update in updates if update.weight]),
        "paid_count": len(rewards),
        "worker_reward": sum(rewards),
        "deferred_count": len(claims),
        "deferred_amount": sum(claims),
    }
