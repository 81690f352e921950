"""The fixed inputs of a simulated pool, and its state between rounds."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory

import numpy as np
from numpy.typing import NDArray

from hearthline.bench.workers.behavior import PastRound
from hearthline.client.assets import link_base_directory
from hearthline.model.adapter import Adapter
from hearthline.model.corpus_files import CorpusOptions
from hearthline.model.network import Network, Tokens
from hearthline.model.presets import ModelOptions
from hearthline.operations.init import create_pool
from hearthline.pool.config import build_local_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.held_out import decode_held_out_batch, read_held_out_batch
from hearthline.pool.training_set import TrainingSet, map_training_tokens
from hearthline.protocol.arithmetic.sketch import SketchKey
from hearthline.protocol.arithmetic.tensors import decode_model
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import BATCHES_PER_ROUND
from hearthline.protocol.scoring.measurements import Reference

_HELD_OUT_PERCENT = 35
_EVALUATION_BATCH_COUNT = 8


@dataclass(frozen=True, kw_only=True)
class StudyPool:
    """A model, a corpus and a secret."""

    network: Network
    training_set: TrainingSet
    held_out_batches: list[Tokens]
    evaluation_tokens: Tokens  # held-out sequences that no round uses
    secret: bytes
    sketch_key: SketchKey

    def get_batches(self, round_number: int) -> list[Tokens]:
        """Return the score batch and the step batch of `round_number`."""
        end = round_number * BATCHES_PER_ROUND
        if end > len(self.held_out_batches):
            raise HearthlineError(f"the corpus has no held-out batches for round {round_number}")
        return self.held_out_batches[end - BATCHES_PER_ROUND : end]


@dataclass(frozen=True, kw_only=True)
class StudyState:
    """What a round starts from. It is immutable, so a study can branch from any round."""

    round_number: int = 1
    adapter: Adapter
    reference: Reference
    history: tuple[PastRound, ...] = ()
    update_sketches: tuple[bytes, ...] = ()
    mean_sketches: tuple[bytes, ...] = ()
    velocity: NDArray[np.int32] | None = None


def load_study(directory: PoolDirectory) -> tuple[StudyPool, StudyState]:
    """Read the model and data of `directory` into memory, and return the state of round 1."""
    genesis, public_directory = directory.genesis, directory.public_directory
    spec, segment = genesis.model, genesis.data
    path = directory.held_out_directory / segment.held_out_digest
    batches = [
        decode_held_out_batch(spec, [segment], read_held_out_batch(path, spec, segment, 0, index))
        for index in range(segment.held_out_batch_count)
    ]
    training_tokens = map_training_tokens(public_directory, segment, spec.sequence_length)
    pool = StudyPool(
        network=Network(spec, link_base_directory(spec, public_directory)),
        training_set=TrainingSet([training_tokens.copy()]),
        held_out_batches=batches[_EVALUATION_BATCH_COUNT:],
        evaluation_tokens=np.concatenate(batches[:_EVALUATION_BATCH_COUNT]),
        secret=directory.secret,
        sketch_key=SketchKey(directory.secret),
    )
    adapter = decode_model(spec, (public_directory / genesis.initial_model.digest).read_bytes())
    return pool, StudyState(adapter=adapter, reference=genesis.reference)


def create_study(
    base_directory: Path, options: ModelOptions, documents: Sequence[Path], seed: int
) -> tuple[StudyPool, StudyState]:
    """Create a temporary pool as `hearthline init` does, and load it."""
    with TemporaryDirectory() as directory:
        return load_study(
            create_pool(
                Path(directory),
                model=str(base_directory),
                config=build_local_config(1, 1, Parameters()),
                data=documents,
                secret=np.random.default_rng(seed).bytes(32),
                model_options=options,
                corpus_options=CorpusOptions(held_out_percent=_HELD_OUT_PERCENT),
            )
        )
