"""The first round of a calibrated model, without any pool around it."""

import dataclasses
from collections import Counter
from dataclasses import dataclass
from functools import cache, cached_property
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from devtools.study.pool import StudyPool, StudyState
from devtools.study.rounds import StudyRound, run_remaining_audits, run_rounds
from devtools.study.settings import Cohort, StudySettings, build_honest_cohorts
from hearthline.model.calibration import calibrate_model
from hearthline.model.kernels import set_thread_count
from hearthline.model.network import Network
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.model.standard_library import list_pool_files
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.genesis import Configuration, ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig

HONEST_COHORTS = build_honest_cohorts(4)


@dataclass
class ScoringRound:
    base_directory: Path
    spec: ModelSpec
    adapter: np.ndarray
    configuration: Configuration
    training_tokens: np.ndarray
    held_out_tokens: np.ndarray
    batch: np.ndarray

    @cached_property
    def network(self):
        return Network(self.spec, self.base_directory)

    @property
    def pool(self):
        return StudyPool(
            network=self.network,
            parameters=self.configuration.parameters,
            training_set=TrainingSet([self.training_tokens]),
            held_out_tokens=self.held_out_tokens,
            evaluation_tokens=self.batch,
            test_tokens=self.batch,
            secret=bytes(32),
        )

    @property
    def state(self):
        return StudyState(adapter=self.adapter, reference=self.configuration.reference)

    def judge_honest_update(self):
        """Return why one honest update of a vetted key has no pending pay, or None if it has."""
        study_round = StudyRound(self.pool, self.state, StudySettings())
        (update,) = study_round.run_cohorts([Cohort("honest", 1, is_vetted=True)])[1].updates
        return update.zero_reason or update.deferral_reason


def calibrate_round(base_directory, options, convert_rows=lambda rows: rows):
    """Return round 1 of a byte-level model on the standard library."""
    set_thread_count(1)
    text = np.frombuffer(b"".join(path.read_bytes() for path in list_pool_files()), np.uint8)
    windows = np.lib.stride_tricks.sliding_window_view(text, options.sequence_length)
    rows = windows[np.random.default_rng(0).integers(len(windows), size=16384)].astype(np.int32)
    size = options.batch_sequence_count
    batch, held_out_tokens, tokens = np.split(convert_rows(rows), [size, 17 * size])
    result = calibrate_model(
        base_directory,
        replace(options, shard_sequence_count=options.shard_sequence_count or 64),
        Parameters(scoring=ScoringConfig(gradient_batch_count=2)),
        name="test",
        base_files={},
        training_tokens=tokens,
        training_sequence_count=len(tokens),
        evaluation_tokens=batch,
    )
    return ScoringRound(
        base_directory,
        result.spec,
        result.adapter,
        result.configuration,
        tokens,
        held_out_tokens,
        batch,
    )


@cache
def get_tiny_round():
    return calibrate_round(get_preset_directory("tiny"), PRESETS["tiny"])


@cache
def run_honest_study():
    """Return the pool, and the states at the start of rounds 1 to 3 with honest workers only."""
    tiny = get_tiny_round()
    rounds = run_rounds(tiny.pool, tiny.state, StudySettings(), HONEST_COHORTS, 2)
    return tiny.pool, [tiny.state, *(state for state, _ in rounds)]


def build_revised_pool(**changes):
    pool = get_tiny_round().pool
    parameters = replace(pool.parameters, scoring=ScoringConfig(gradient_batch_count=15))
    return dataclasses.replace(pool, parameters=parameters, **changes)


def run_until_vested(pool, state, round_count):
    """Return the updates of 240 honest keys with 24 distinct updates, and what vests for each key.

    Every distinct update occurs among the keys that their round does not replay.
    """
    settings = StudySettings(
        validator_count=12,
        screened_count=600,
        checks_honest_rows=False,
        has_replays=True,
        max_distinct_count=21,
    )
    results = list(run_rounds(pool, state, settings, build_honest_cohorts(240), round_count))
    transfers = [transfer for _, outcome in results for transfer in outcome.transfers]
    amounts = Counter()
    for transfer in transfers + run_remaining_audits(
        pool, results[-1][0], settings, results[-1][1]
    ):
        amounts[transfer.key] += transfer.vested
    return [update for _, outcome in results for update in outcome.updates], amounts
