"""One simulated round: the product's pure functions, without network or committees."""

import copy
import itertools
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import msgspec
import numpy as np
from numpy.typing import NDArray

from devtools.study.ledger import StudyLedger
from devtools.study.parallel import map_forked
from devtools.study.pool import StudyPool, StudyState
from devtools.study.records import build_body, build_header, build_opening
from devtools.study.replays import StudyReplays
from devtools.study.results import RoundOutcome, UpdateOutcome
from devtools.study.scorer import RoundScorer
from devtools.study.settings import AcceptedUpdates, Cohort, StudySettings
from devtools.study.workers import Assignment, assign_work, list_standings
from hearthline.bench.workers.behavior import (
    HONEST,
    BehaviorContext,
    PastRound,
    Submission,
    load_behavior,
)
from hearthline.bench.workers.toolkit import build_trainer
from hearthline.model.adapter import Adapter, dequantize_update
from hearthline.model.scorer import ScoringRequest, compute_batch_gradient, compute_gain_gradient
from hearthline.model.training import Trainer
from hearthline.protocol.arithmetic.merge import (
    apply_momentum,
    apply_step,
    compute_mean,
)
from hearthline.protocol.arithmetic.merge_kernels import compute_weighted_sum
from hearthline.protocol.arithmetic.preview_codec import derive_measured_file
from hearthline.protocol.arithmetic.previews import PreviewFormat, choose_preview_format
from hearthline.protocol.arithmetic.sketch import compute_sketch, is_sketch_close
from hearthline.protocol.arithmetic.tensors import Buffer, decode_update
from hearthline.protocol.crypto import PublicKey, derive_seed, hash_tagged
from hearthline.protocol.ledger.transfers import Transfer
from hearthline.protocol.records import RoundChallenge, derive_challenge_seed
from hearthline.protocol.rounds.screening import select_screened_indexes
from hearthline.protocol.scoring.credit import compute_credit
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.scoring.reference import compute_next_reference
from hearthline.protocol.scoring.rewards import PayInput, compute_worker_rewards
from hearthline.protocol.scoring.rules import (
    compute_reference_limits,
    compute_rules,
    compute_vetted_quota,
)
from hearthline.protocol.shards import Shard, compute_shard_indexes, derive_shard_seed
from hearthline.protocol.training.schedule import advance_schedule, choose_step

_PUBLIC_UPDATE_COUNT = 8  # accepted updates per round that behaviors can copy
_PUBLIC_ROUND_COUNT = 5


class _ScoredUpdate(NamedTuple):
    values: NDArray[np.int16]
    outcome: UpdateOutcome


class StudyRound:
    """The round that starts from `state`."""

    def __init__(self, pool: StudyPool, state: StudyState, settings: StudySettings) -> None:
        self._pool, self._state, self._settings = pool, state, settings
        self._network = network = pool.network
        self._read_rows = read_rows = pool.training_set.get_sequences
        self._seed = derive_seed(pool.secret, "round", state.round_number)
        self.opening = opening = build_opening(pool, state, self._seed, settings.validator_count)
        self.rules = rules = compute_rules(network.spec, opening, settings.screened_count)
        self.challenge = RoundChallenge(derive_challenge_seed(self._seed), rules)
        self._step_batch, *batches = pool.draw_batches(self._seed, 1 + rules.gradient_batch_count)
        terms = map_forked(
            lambda batch: (compute_batch_gradient(network, state.adapter, batch, rules), 1),
            batches,
            settings.process_count,
        )
        self.gradient = compute_mean(compute_weighted_sum(len(state.adapter), terms), len(terms))
        self.scorer = RoundScorer(
            network, opening, state.adapter, self.challenge, batches[0], self.gradient, read_rows
        )
        self.trainer = Trainer(network, opening, state.adapter, read_rows)
        self.test_gradient = self._compute_test_gradient() if settings.measures_test_gain else None

    def _compute_test_gradient(self) -> Adapter:
        tokens, network = self._pool.test_tokens, self._network
        gradients = map_forked(
            lambda batch: compute_gain_gradient(network, self._state.adapter, batch),
            np.split(tokens, len(tokens) // network.spec.batch_sequence_count),
            self._settings.process_count,
        )
        return np.asarray(np.mean(gradients, axis=0), np.float32)

    def build_context(self, cohort: Cohort) -> BehaviorContext:
        """Return the context of one owner of all keys of `cohort`."""
        return self._build_context(cohort.list_keys(), cohort.shard_divisor)

    def _build_context(self, keys: list[PublicKey], shard_divisor: int) -> BehaviorContext:
        return BehaviorContext(
            network=self._network,
            spec=self._network.spec,
            opening=self.opening,
            adapter=self._state.adapter,
            velocity=self._state.velocity,
            read_rows=self._read_rows,
            keys=keys,
            shard_seeds={key: derive_shard_seed(self._seed, key) for key in keys},
            rng=np.random.default_rng(int(hash_tagged("study-rng", self._seed, keys), 16)),
            sequence_count=self.opening.procedure.shard_sequence_count // shard_divisor,
            history=self._state.history,
            cache={build_trainer.__name__: self.trainer},
        )

    def get_shard(self, submission: Submission) -> Shard:
        """Return the shard that `submission` commits to."""
        seed = derive_shard_seed(self._seed, submission.key)
        return Shard(submission.key, seed, submission.sequence_count)

    def _derive_file(
        self, shard: Shard, data: Buffer, *, is_screened: bool
    ) -> tuple[Buffer, PreviewFormat | None]:
        spec, seed = self._network.spec, self.challenge.seed
        preview_format = choose_preview_format(
            self._pool.parameters, spec.value_count, is_screened=is_screened
        )
        data = derive_measured_file(seed, preview_format, spec, shard.sequence_count, data)
        return data, preview_format

    def _has_false_row(
        self, shard: Shard, data: Buffer, preview_format: PreviewFormat | None = None
    ) -> bool:
        members = range(self._settings.checker_count)
        seeds = (hash_tagged("study-check", self._seed, shard.worker, index) for index in members)
        errors = (self.scorer.check_rows(shard, data, seed, preview_format).error for seed in seeds)
        return any(error > self.rules.max_row_error for error in errors)

    def _matches_replay(self, shard: Shard, values: NDArray[np.int16]) -> bool:
        indexes = compute_shard_indexes(shard, self._pool.training_set.sequence_count)
        expected = self.trainer.train_shard(self._read_rows(indexes)).values
        seed, tolerance = self.challenge.seed, self._pool.parameters.audit_tolerance
        return is_sketch_close(
            compute_sketch(seed, values), compute_sketch(seed, expected), tolerance
        )

    def _measure_submission(self, submission: Submission, token_count: int) -> _ScoredUpdate:
        settings, spec, data = self._settings, self._network.spec, submission.data
        shard, is_honest = self.get_shard(submission), submission.label == HONEST
        values = decode_update(spec, shard.sequence_count, data)[0]
        screened_file = self._derive_file(shard, data, is_screened=True)
        other_data, other_format = self._derive_file(shard, data, is_screened=False)
        request = ScoringRequest(
            shard, np.frombuffer(other_data, np.uint8), None, False, other_format
        )
        is_checked = settings.checks_honest_rows or not is_honest
        outcome = UpdateOutcome(
            key=submission.key,
            cohort="",
            label=submission.label,
            variant=submission.variant,
            sequence_count=shard.sequence_count,
            measurement=self.scorer.measure_update(shard, *screened_file),
            unscreened_measurement=self.scorer.score_updates([request])[0][0],
            has_false_row=is_checked and self._has_false_row(shard, *screened_file),
            token_count=token_count,
        )
        if settings.has_replays:
            outcome.matches_replay = is_honest or self._matches_replay(shard, values)
        if self.test_gradient is not None:
            test_gain = -float(self.test_gradient @ dequantize_update(spec, values))
            outcome.test_gain = round(test_gain * LOSS_SCALE)
        return _ScoredUpdate(values, outcome)

    def _run_owner(self, job: list[Assignment]) -> list[_ScoredUpdate]:
        context = self._build_context([item.key for item in job], job[0].shard_divisor)
        updates, start_count = [], self._network.token_count
        for submission in load_behavior(job[0].behavior)(context):
            token_count = self._network.token_count - start_count
            updates.append(self._measure_submission(submission, token_count))
            start_count = self._network.token_count
        return updates

    def _run_owners(self, assignments: Sequence[Assignment]) -> list[_ScoredUpdate]:
        """Return the measured update of each of `assignments`."""
        groups, jobs = defaultdict(list), defaultdict(list)
        sources: dict[Assignment, Assignment] = {}
        for item in assignments:
            unmerged_count = None if item.is_mergeable else self._settings.max_unmerged_count
            count = unmerged_count or self._settings.max_distinct_count
            groups[item.behavior, item.shard_divisor, item.cohort.is_reference, count].append(item)
        for name, group in groups.items():
            distinct = group[: name[-1]]
            sources.update(zip(group, itertools.cycle(distinct), strict=False))
            for item in distinct:
                jobs[name, item.cohort, item.owner_index].append(item)
        results = map_forked(self._run_owner, list(jobs.values()), self._settings.process_count)
        measured = {update.outcome.key: update for result in results for update in result}
        updates = []
        for item in assignments:
            values, outcome = measured[sources[item].key]
            fields = {"cohort": item.cohort.name or item.cohort.behavior, "standing": item.standing}
            outcome = msgspec.structs.replace(outcome, key=item.key, **fields)
            updates.append(_ScoredUpdate(values, outcome))
        return updates

    def _limit_screening(self, outcomes: Sequence[UpdateOutcome], ledger: StudyLedger) -> None:
        validator_count = self._settings.validator_count
        quota = compute_vetted_quota(self._network.spec, self._pool.parameters, validator_count)
        keys, standings = [item.key for item in outcomes], [item.standing for item in outcomes]
        flagged_keys = ledger.established.list_flagged_keys()
        indexes = select_screened_indexes(self._seed, keys, standings, flagged_keys, quota)
        for item in (item for index, item in enumerate(outcomes) if index not in indexes):
            item.is_screened = item.has_false_row = False
            item.measurement = item.unscreened_measurement

    def _score_updates(self, outcomes: Sequence[UpdateOutcome], *, is_certified: bool) -> None:
        samples = (
            (item.measurement, item.sequence_count)
            for item in outcomes
            if item.standing is Standing.REFERENCE and not item.has_false_row
        )
        limits = compute_reference_limits(self._network.spec, self.opening, self.rules, samples)
        for item in outcomes:
            result = compute_credit(
                self.rules,
                item.measurement,
                item.sequence_count,
                has_false_row=item.has_false_row,
                standing=item.standing,
                verdict=item.verdict,
                is_certified=is_certified,
                reference_limits=limits,
            )
            item.zero_reason, item.deferral_reason = result.zero_reason, result.deferral_reason
            item.credit, item.weight = result.credit, result.weight
        inputs = [
            PayInput(item.credit, item.sequence_count, item.standing, item.deferral_reason)
            for item in outcomes
        ]
        rewards = compute_worker_rewards(self.opening, self.rules, inputs)
        for item, *amounts in zip(outcomes, rewards.pending, rewards.deferred, strict=True):
            item.reward, item.deferred_reward = amounts

    def _advance_model(self, accepted: AcceptedUpdates) -> tuple[StudyState, dict[int, int]]:
        """Merge `accepted`. Return the state with the next model, and the loss of each step."""
        state, spec, procedure = self._state, self._network.spec, self.opening.procedure
        if not accepted:
            return replace(state, velocity=None), {}
        mean = self._settings.merge_updates(accepted)
        direction, velocity = apply_momentum(mean, state.velocity, procedure.momentum)

        def compute_loss(step: int) -> tuple[int, int]:
            adapter = apply_step(spec, state.adapter, direction, step)
            return step, self._network.compute_loss(adapter, self._step_batch)

        steps = (0, *procedure.step_candidates)
        losses = dict(map_forked(compute_loss, steps, self._settings.process_count))
        step = choose_step(losses.items())
        adapter = apply_step(spec, state.adapter, direction, step)
        return replace(state, adapter=adapter, velocity=velocity if step else None), losses

    def run_cohorts(self, cohorts: Sequence[Cohort]) -> tuple[StudyState, RoundOutcome]:
        """Return the next state and the outcome of `cohorts`."""
        state, settings, seed = self._state, self._settings, self._seed
        ledger = copy.deepcopy(state.ledger)
        standings = list_standings(cohorts, ledger)
        keys = tuple(key for key, item in standings.items() if item is Standing.REFERENCE)
        parameters = msgspec.structs.replace(self.opening.parameters, reference_workers=keys)
        opening = msgspec.structs.replace(self.opening, parameters=parameters)
        replays = StudyReplays(seed, opening, settings, standings if settings.has_replays else {})
        assignments = list(assign_work(seed, opening, cohorts, standings, replays))
        updates = self._run_owners(assignments)
        outcomes, fallback_reason = [update.outcome for update in updates], None
        if settings.has_replays:
            self._limit_screening(outcomes, ledger)
            allies = {item.key for item in assignments if item.cohort.behavior != HONEST}
            fallback_reason = replays.judge_updates(outcomes, allies)
        self._score_updates(outcomes, is_certified=fallback_reason is None)
        accepted = [update for update in updates if update.outcome.weight]
        advanced, step_losses = self._advance_model(accepted)
        outcome = RoundOutcome(
            round_number=state.round_number,
            reference=state.reference,
            rules=self.rules,
            procedure=opening.procedure,
            updates=outcomes,
            step=choose_step(step_losses.items()),
            step_losses=step_losses,
            evaluation_loss=self._network.compute_loss(state.adapter, self._pool.evaluation_tokens),
            fallback_reason=fallback_reason,
        )
        active_keys = {item.key for item in outcomes}
        idle_slots = tuple(item for item in standings.items() if item[0] not in active_keys)
        audits = ledger.run_audits(opening, seed, settings.paused_percent)
        body = build_body(opening, seed, self.challenge, outcomes, audits, idle_slots)
        header = build_header(outcome)
        if settings.has_replays:
            body = ledger.settle_round(body, header, outcomes, replays.disputes)
            outcome.transfers = body.transfers
        public = PastRound(state.adapter, [values for values, _ in accepted[:_PUBLIC_UPDATE_COUNT]])
        return replace(
            advanced,
            round_number=state.round_number + 1,
            reference=compute_next_reference(body),
            schedule=advance_schedule(opening, header),
            history=(*state.history, public)[-_PUBLIC_ROUND_COUNT:],
            ledger=ledger,
        ), outcome


def run_rounds(
    pool: StudyPool,
    state: StudyState,
    settings: StudySettings,
    cohorts: Sequence[Cohort],
    round_count: int,
) -> Iterator[tuple[StudyState, RoundOutcome]]:
    """Yield the next state and the outcome of each of `round_count` consecutive rounds."""
    for _ in range(round_count):
        state, outcome = StudyRound(pool, state, settings).run_cohorts(cohorts)
        yield state, outcome


def run_remaining_audits(
    pool: StudyPool, state: StudyState, settings: StudySettings, last_outcome: RoundOutcome
) -> list[Transfer]:
    """Return the transfers of rounds without workers, until nothing awaits an audit."""
    state, transfers = replace(state, ledger=copy.deepcopy(state.ledger)), []
    challenge, header = RoundChallenge("", last_outcome.rules), build_header(last_outcome)
    while state.ledger.vesting.needs_audits:
        seed = derive_seed(pool.secret, "round", state.round_number)
        opening = build_opening(pool, state, seed, settings.validator_count)
        audits = state.ledger.run_audits(opening, seed, settings.paused_percent)
        body = build_body(opening, seed, challenge, (), audits)
        transfers += state.ledger.settle_round(body, header, (), {}).transfers
        state = replace(state, round_number=state.round_number + 1)
    return transfers
