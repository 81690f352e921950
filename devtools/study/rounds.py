"""One simulated round: the product's pure functions, without network or committees."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from devtools.study.parallel import map_forked
from devtools.study.pool import StudyPool, StudyState
from devtools.study.records import build_body, build_header, build_opening
from devtools.study.results import RoundOutcome, UpdateOutcome
from devtools.study.scorer import RoundScorer
from devtools.study.settings import AcceptedUpdates, Cohort, StudySettings
from hearthline.bench.workers.behavior import (
    HONEST,
    BehaviorContext,
    PastRound,
    Submission,
    load_behavior,
)
from hearthline.bench.workers.toolkit import build_trainer
from hearthline.model.adapter import Adapter, dequantize_update
from hearthline.model.scorer import compute_batch_gradient, compute_gain_gradient
from hearthline.model.training import Trainer
from hearthline.protocol.arithmetic.merge import (
    apply_momentum,
    apply_step,
    compute_mean,
    compute_weighted_sum,
)
from hearthline.protocol.arithmetic.previews import encode_preview, has_previews
from hearthline.protocol.arithmetic.sketch import compute_sketch, is_sketch_close
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import PublicKey, derive_seed, hash_tagged
from hearthline.protocol.records import RoundChallenge, derive_challenge_seed
from hearthline.protocol.scoring.baseline import compute_baseline
from hearthline.protocol.scoring.credit import compute_credit
from hearthline.protocol.scoring.duplicates import DuplicateWeights
from hearthline.protocol.scoring.measurements import LOSS_SCALE, Baseline
from hearthline.protocol.scoring.reference import compute_next_reference
from hearthline.protocol.scoring.rewards import compute_paid_credits, compute_rewards
from hearthline.protocol.scoring.rules import compute_rules
from hearthline.protocol.shards import Shard, compute_shard_indexes, derive_shard_seed
from hearthline.protocol.training.schedule import advance_schedule, choose_step

_PUBLIC_UPDATE_COUNT = 8  # accepted updates per round that behaviors can copy
_PUBLIC_ROUND_COUNT = 5


class _ScoredUpdate(NamedTuple):
    shard: Shard
    values: NDArray[np.int16]
    outcome: UpdateOutcome
    is_reference: bool


class StudyRound:
    """The round that starts from `state`."""

    def __init__(self, pool: StudyPool, state: StudyState, settings: StudySettings) -> None:
        self._pool, self._state, self._settings = pool, state, settings
        self._network = network = pool.network
        self._read_rows = read_rows = pool.training_set.get_sequences
        self._seed = derive_seed(pool.secret, "round", state.round_number)
        self.opening = opening = build_opening(pool, state, self._seed, settings.validator_count)
        self.rules = rules = compute_rules(network.spec, opening, settings.commit_count)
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
        self.baseline: Baseline | None = None  # of the last cohorts that had reference workers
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

    def build_context(self, cohort: Cohort, owner_index: int = 0) -> BehaviorContext:
        """Return the context of one owner in `cohort`. Other cohorts do not affect it."""
        keys: list[PublicKey] = [
            hash_tagged("study-key", cohort.name or cohort.behavior, index)
            for index in range(owner_index, cohort.key_count, cohort.owner_count)
        ]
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
            sequence_count=self.opening.procedure.shard_sequence_count,
            history=self._state.history,
            cache={build_trainer.__name__: self.trainer},
        )

    def get_shard(self, submission: Submission) -> Shard:
        """Return the shard that `submission` commits to."""
        seed = derive_shard_seed(self._seed, submission.key)
        return Shard(submission.key, seed, submission.sequence_count)

    def _has_false_row(self, shard: Shard, data: bytes) -> bool:
        members = range(self._settings.checker_count)
        seeds = (hash_tagged("study-check", self._seed, shard.worker, index) for index in members)
        errors = (self.scorer.check_rows(shard, data, seed).error for seed in seeds)
        return any(error > self.rules.max_row_error for error in errors)

    def _passes_replay(self, shard: Shard, values: NDArray[np.int16]) -> bool:
        indexes = compute_shard_indexes(shard, self._pool.training_set.sequence_count)
        expected = self.trainer.train_shard(self._read_rows(indexes)).values
        seed, tolerance = self.challenge.seed, self._pool.parameters.audit_tolerance
        return is_sketch_close(
            compute_sketch(seed, values), compute_sketch(seed, expected), tolerance
        )

    def _set_credit(self, outcome: UpdateOutcome) -> None:
        outcome.zero_reason, outcome.credit, outcome.weight = compute_credit(
            self.rules,
            outcome.measurement,
            outcome.sequence_count,
            has_false_row=outcome.has_false_row,
            has_failed_audit=outcome.passes_replay is False,
            is_audited=outcome.passes_replay is True,
            baseline=self.baseline,
        )

    def _score_submission(
        self, cohort: Cohort, submission: Submission, token_count: int
    ) -> _ScoredUpdate:
        settings, spec, data = self._settings, self._network.spec, submission.data
        shard = self.get_shard(submission)
        values, row_gains = decode_update(spec, shard.sequence_count, data)
        if has_previews(self._pool.parameters, spec.value_count):
            data = b"".join(encode_preview(self.challenge.seed, values, row_gains))
        measurement = self.scorer.measure_update(shard, data)
        is_checked = settings.checks_honest_rows or submission.label != HONEST
        has_false_row = is_checked and self._has_false_row(shard, data)
        passes_replay = self._passes_replay(shard, values) if settings.has_in_round_audits else None
        outcome = UpdateOutcome(
            cohort=cohort.name or cohort.behavior,
            label=submission.label,
            variant=submission.variant,
            sequence_count=shard.sequence_count,
            measurement=measurement,
            has_false_row=has_false_row,
            token_count=token_count,
            passes_replay=passes_replay,
        )
        self._set_credit(outcome)
        if settings.replays_accepted_attacks and outcome.credit and submission.label != HONEST:
            outcome.passes_replay = self._passes_replay(shard, values)
        if self.test_gradient is not None:
            test_gain = -float(self.test_gradient @ dequantize_update(spec, values))
            outcome.test_gain = round(test_gain * LOSS_SCALE)
        return _ScoredUpdate(shard, values, outcome, cohort.is_reference)

    def _run_owner(self, job: tuple[Cohort, int]) -> list[_ScoredUpdate]:
        cohort, owner_index = job
        updates, start_count = [], self._network.token_count
        for submission in load_behavior(cohort.behavior)(self.build_context(cohort, owner_index)):
            token_count = self._network.token_count - start_count
            updates.append(self._score_submission(cohort, submission, token_count))
            start_count = self._network.token_count
        return updates

    def _run_owners(self, cohorts: Sequence[Cohort]) -> list[_ScoredUpdate]:
        jobs = [(cohort, index) for cohort in cohorts for index in range(cohort.owner_count)]
        groups = map_forked(self._run_owner, jobs, self._settings.process_count)
        return [update for group in groups for update in group]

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
        """Return the next state and the outcome of `cohorts`, the reference workers first."""
        state, opening = self._state, self.opening
        updates = self._run_owners([cohort for cohort in cohorts if cohort.is_reference])
        if updates:
            samples = ((item.outcome.measurement, item.shard.sequence_count) for item in updates)
            self.baseline = compute_baseline(self._network.spec, opening, self.rules, samples)
            for update in updates:
                self._set_credit(update.outcome)
        updates += self._run_owners([cohort for cohort in cohorts if not cohort.is_reference])
        outcomes = [update.outcome for update in updates]
        weights = DuplicateWeights()
        for index, update in enumerate(updates):
            sketch, weight = compute_sketch(self._seed, update.values), update.outcome.weight
            if weight and (duplicate := weights.add_weight(index, sketch, weight)) is not None:
                outcomes[duplicate].weight = 0
        shards, credits = [item.shard for item in updates], [item.credit for item in outcomes]
        references = [(update.shard, update.outcome) for update in updates if update.is_reference]
        body = build_body(opening, self.challenge, references)
        paid_credits = compute_paid_credits(body.opening, shards, credits, ())
        rewards = compute_rewards(opening, self.rules, paid_credits, []).workers
        for item, reward in zip(outcomes, rewards, strict=True):
            item.reward = reward
        accepted = [(update.values, update.outcome) for update in updates if update.outcome.weight]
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
        )
        public = PastRound(state.adapter, [values for values, _ in accepted[:_PUBLIC_UPDATE_COUNT]])
        return replace(
            advanced,
            round_number=state.round_number + 1,
            reference=compute_next_reference(body),
            schedule=advance_schedule(opening, build_header(outcome)),
            history=(*state.history, public)[-_PUBLIC_ROUND_COUNT:],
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
