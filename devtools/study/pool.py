"""The fixed inputs of a simulated pool, and its state between rounds."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from numpy.typing import NDArray

from devtools.study.ledger import StudyLedger
from hearthline.bench.workers.behavior import PastRound
from hearthline.client.assets import link_base_directory
from hearthline.model.adapter import Adapter
from hearthline.model.corpus.options import CorpusOptions
from hearthline.model.network import Network
from hearthline.model.presets import ModelOptions
from hearthline.operations.init import create_pool
from hearthline.pool.config import build_local_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.pool.training_set import TrainingSet, map_training_tokens
from hearthline.protocol.arithmetic.tensors import decode_model, decode_tokens
from hearthline.protocol.crypto import Seed
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.sampling import compute_shuffle
from hearthline.protocol.scoring.measurements import Reference
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import ScheduleState

_HELD_OUT_PERCENT = 25
_MAX_TEST_BATCH_COUNT = 64


@dataclass(frozen=True, kw_only=True)
class StudyPool:
    """A model, a corpus, parameters and a secret."""

    network: Network
    parameters: Parameters
    training_set: TrainingSet
    held_out_tokens: Tokens
    evaluation_tokens: Tokens  # the pool's public evaluation set
    test_tokens: Tokens  # held-out sequences that no round uses
    secret: bytes
    added_segment_count: int = 0  # whose text is part of `training_set` and `held_out_tokens`

    def draw_batches(self, seed: Seed, batch_count: int) -> list[Tokens]:
        """Draw disjoint held-out batches. Unlike a pool, a study reuses rows in later rounds."""
        order = compute_shuffle(seed, len(self.held_out_tokens), "batches")
        shape = (batch_count, self.network.spec.batch_sequence_count)
        return list(self.held_out_tokens[np.resize(order, shape)])


@dataclass(frozen=True, kw_only=True)
class StudyState:
    """What a round starts from. It is immutable, so a study can branch from any round."""

    round_number: int = 1
    adapter: Adapter
    reference: Reference
    schedule: ScheduleState = field(default_factory=ScheduleState)
    velocity: NDArray[np.int32] | None = None
    history: tuple[PastRound, ...] = ()
    ledger: StudyLedger = field(default_factory=StudyLedger)  # a round changes only its own copy


def load_study(directory: PoolDirectory) -> tuple[StudyPool, StudyState]:
    """Read the model and data of a new pool into memory, and return the state of round 1."""
    genesis, public_directory = directory.genesis, directory.public_directory
    spec, segment, configuration = genesis.model, genesis.data, genesis.configuration
    assert configuration is not None
    shape = (spec.batch_sequence_count, spec.sequence_length)
    path = directory.held_out_directory / segment.held_out_digest
    batches = list(read_held_out_tokens(path, segment.held_out_batch_count, shape))
    test_count = min(_MAX_TEST_BATCH_COUNT, max(1, len(batches) // 3))
    training_tokens = map_training_tokens(public_directory, segment, spec.sequence_length)
    evaluation_data = (public_directory / genesis.evaluation_set.digest).read_bytes()
    pool = StudyPool(
        network=Network(spec, link_base_directory(spec, public_directory)),
        parameters=configuration.parameters,
        training_set=TrainingSet([training_tokens.copy()]),
        held_out_tokens=np.concatenate(batches[test_count:]),
        evaluation_tokens=decode_tokens(*shape, evaluation_data),
        test_tokens=np.concatenate(batches[:test_count]),
        secret=directory.secret,
    )
    adapter = decode_model(spec, (public_directory / genesis.initial_model.digest).read_bytes())
    return pool, StudyState(adapter=adapter, reference=configuration.reference)


def create_study(
    base_directory: Path,
    options: ModelOptions,
    documents: Sequence[Path],
    seed: int,
    parameters: Parameters | None = None,
    chat_template: str | None = None,
) -> tuple[StudyPool, StudyState]:
    """Create a temporary pool as `hearthline init` does, and load it."""
    with TemporaryDirectory() as directory:
        return load_study(
            create_pool(
                Path(directory),
                model=str(base_directory),
                config=build_local_config(1, 1, parameters or Parameters()),
                data=documents,
                secret=np.random.default_rng(seed).bytes(32),
                model_options=options,
                corpus_options=CorpusOptions(held_out_percent=_HELD_OUT_PERCENT),
                chat_template=chat_template,
            )
        )
