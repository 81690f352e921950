"""One simulated round: the product's scoring and merge functions, without network or committees."""

from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.study.parallel import map_forked
from hearthline.bench.study.pool import StudyPool, StudyState
from hearthline.bench.study.results import RoundOutcome, UpdateOutcome
from hearthline.bench.study.settings import Cohort, StudySettings, WeightedUpdates
from hearthline.bench.workers.behavior import BehaviorContext, PastRound, Submission, load_behavior
from hearthline.model.adapter import dequantize_update
from hearthline.model.scorer import RoundScorer
from hearthline.protocol.arithmetic.merge import apply_momentum, apply_step
from hearthline.protocol.arithmetic.sketch import Block, SketchBuilder
from hearthline.protocol.arithmetic.tensors import decode_update
from hearthline.protocol.crypto import PublicKey, derive_seed, hash_tagged
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import RoundChallenge, RoundOpening
from hearthline.protocol.rounds.finality import MEAN_HISTORY_ROUNDS, MIN_UPDATE_HISTORY_ROUNDS
from hearthline.protocol.scoring.credit import judge_update
from hearthline.protocol.scoring.duplicates import DuplicateIndex
from hearthline.protocol.scoring.reference import advance_reference
from hearthline.protocol.scoring.rewards import (
    choose_step,
    compute_reward_pools,
    compute_weight,
    split_reward,
)
from hearthline.protocol.scoring.rules import compute_rules

_PUBLIC_UPDATE_COUNT = 8  # accepted updates per round that behaviors can copy
# The study keeps a full-size pool's duplicate history, and behaviors reach one round beyond it.
_PUBLIC_ROUND_COUNT = MIN_UPDATE_HISTORY_ROUNDS + 1


class _ScoredUpdate(NamedTuple):
    outcome: UpdateOutcome
    values: NDArray[np.int16]
    sketch: bytes
    is_reference: bool


class StudyRound:
    """The round that starts from `state`."""

    def __init__(self, pool: StudyPool, state: StudyState, settings: StudySettings) -> None:
        self._pool, self._state, self._settings = pool, state, settings
        self._spec = spec = pool.network.spec
        seed = derive_seed(pool.secret, "round", state.round_number)
        self._opening = RoundOpening(
            round_number=state.round_number,
            previous_digest="",
            model=BlobRef("", 0),
            shard_seed=derive_seed(pool.secret, "shard", state.round_number),
            seed_digest=hash_tagged("round-seed", seed),
            validators=(),
            data=(),
            parameters=settings.parameters,
            reference=state.reference,
        )
        self.rules = compute_rules(
            settings.parameters.scoring,
            state.reference,
            sequence_length=spec.sequence_length,
            batch_sequence_count=spec.batch_sequence_count,
            shard_sequence_count=spec.shard_sequence_count,
            updates_per_validator=settings.updates_per_validator,
        )
        score_batch, self._step_batch = pool.get_batches(state.round_number)
        self._step_loss = pool.network.compute_loss(state.adapter, self._step_batch)
        self.scorer = RoundScorer(
            pool.network,
            state.adapter,
            score_batch,
            RoundChallenge(seed, self.rules),
            self._opening.shard_seed,
            pool.training_set,
        )

    def build_context(self, cohort: Cohort, owner_index: int = 0) -> BehaviorContext:
        """Return the context of one owner in `cohort`. Other cohorts do not affect it."""
        generation = self._state.round_number if cohort.has_new_keys else 0
        keys: list[PublicKey] = [
            hash_tagged("study-key", cohort.name or cohort.behavior, generation, index)
            for index in range(owner_index, cohort.key_count, cohort.owner_count)
        ]
        seed = hash_tagged("study-rng", self._opening.shard_seed, keys)
        return BehaviorContext(
            network=self._pool.network,
            spec=self._spec,
            opening=self._opening,
            adapter=self._state.adapter,
            training_set=self._pool.training_set,
            keys=keys,
            shard_nonce=self._state.round_number,  # no behavior trains another owner's shard
            rng=np.random.default_rng(int(seed, 16)),
            sequence_count=self._spec.shard_sequence_count,
            proof_sequence_count=cohort.proof_sequence_count,
            history=self._state.history,
        )

    def _compute_sketch(self, values: Block) -> bytes:
        builder = SketchBuilder(self._pool.sketch_key)
        builder.add_blocks(values)
        return builder.compute_sketch()

    def _score_submission(self, cohort: Cohort, submission: Submission) -> _ScoredUpdate:
        sequence_count = submission.sequence_count
        values, _ = decode_update(self._spec, sequence_count, submission.data)
        (measurement,) = self.scorer.measure_updates(
            [(submission.key, sequence_count, submission.shard_nonce, submission.data)]
        )
        outcome = UpdateOutcome(
            cohort=cohort.name or cohort.behavior,
            label=submission.label,
            variant=submission.variant,
            sequence_count=sequence_count,
            measurement=measurement,
        )
        if submission.label in self._settings.audited_labels:
            moved = self._state.adapter + dequantize_update(self._spec, values)
            loss = self._pool.network.compute_loss(moved, self._step_batch)
            outcome.loss_increase = loss - self._step_loss
        return _ScoredUpdate(outcome, values, self._compute_sketch(values), cohort.is_reference)

    def generate_submissions(self, cohort: Cohort, owner_index: int) -> Iterator[Submission]:
        """Run the behavior of one owner in `cohort`."""
        yield from load_behavior(cohort.behavior)(self.build_context(cohort, owner_index))

    def _run_owner(self, job: tuple[Cohort, int]) -> list[_ScoredUpdate]:
        cohort, owner_index = job
        submissions = self.generate_submissions(cohort, owner_index)
        return [self._score_submission(cohort, submission) for submission in submissions]

    def _judge_updates(self, updates: list[_ScoredUpdate]) -> None:
        """Fill in the verdict and reward of `updates`, which are in commit order."""
        index = DuplicateIndex(b"".join(self._state.update_sketches + self._state.mean_sketches))
        for update_index, update in enumerate(updates):
            index.add_sketch(update_index, update.sketch)
        duplicates = index.find_duplicates()
        outcomes = [update.outcome for update in updates]
        for update_index, outcome in enumerate(outcomes):
            outcome.credit, outcome.zero_reason = judge_update(
                self.rules, outcome.measurement, outcome.sequence_count, update_index in duplicates
            )
        worker_pool, _ = compute_reward_pools(self._settings.parameters)
        rewards = split_reward(worker_pool, [outcome.credit for outcome in outcomes])
        for outcome, reward in zip(outcomes, rewards, strict=True):
            outcome.reward = reward

    def _measure_steps(self, direction: NDArray[np.int32]) -> dict[int, int]:
        def compute_loss(step: int) -> int:
            adapter = apply_step(self._spec, self._state.adapter, direction, step)
            return self._pool.network.compute_loss(adapter, self._step_batch)

        steps = self._settings.parameters.step_candidates
        losses = map_forked(compute_loss, steps, self._settings.process_count)
        return {0: self._step_loss, **dict(zip(steps, losses, strict=True))}

    def _advance_model(self, accepted: WeightedUpdates, outcome: RoundOutcome) -> StudyState:
        """Merge `accepted`, record the step in `outcome`, and return the state with that model."""
        state, settings = self._state, self._settings
        if not accepted:
            return replace(state, velocity=None)
        mean = settings.merge_updates(accepted)
        direction, velocity = apply_momentum(mean, state.velocity, settings.parameters.momentum)
        outcome.step_losses = self._measure_steps(direction)
        outcome.step = choose_step(outcome.step_losses.items())
        published: list[Block] = [mean, direction, velocity] if outcome.step else [mean]
        return replace(
            state,
            adapter=apply_step(self._spec, state.adapter, direction, outcome.step),
            velocity=velocity if outcome.step else None,
            mean_sketches=(*state.mean_sketches, b"".join(map(self._compute_sketch, published))),
        )

    def run_cohorts(self, cohorts: Sequence[Cohort]) -> tuple[StudyState, RoundOutcome]:
        """Return the next state and the outcome when `cohorts` commit in the given order."""
        state, settings = self._state, self._settings
        jobs = [(cohort, index) for cohort in cohorts for index in range(cohort.owner_count)]
        groups = map_forked(self._run_owner, jobs, settings.process_count)
        updates = [update for group in groups for update in group]
        self._judge_updates(updates)
        outcome = RoundOutcome(
            state.round_number, state.reference, [update.outcome for update in updates]
        )
        accepted = [
            (update.values, compute_weight(update.outcome.credit, self.rules.max_credit))
            for update in updates
            if update.outcome.credit
        ]
        references = [update.outcome.measurement for update in updates if update.is_reference]
        public = PastRound(state.adapter, [values for values, _ in accepted[:_PUBLIC_UPDATE_COUNT]])
        sketches = b"".join(update.sketch for update in updates)
        advanced = self._advance_model(accepted, outcome)
        return replace(
            advanced,
            round_number=state.round_number + 1,
            reference=advance_reference(state.reference, self.rules, references),
            history=(*state.history, public)[-_PUBLIC_ROUND_COUNT:],
            update_sketches=(*state.update_sketches, sketches)[-MIN_UPDATE_HISTORY_ROUNDS:],
            mean_sketches=advanced.mean_sketches[-MEAN_HISTORY_ROUNDS:],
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
