"""The fixed inputs of a simulated pool, and its state between rounds."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray
from transformers import AutoTokenizer

from hearthline.bench.workers.behavior import PastRound
from hearthline.model.adapter import Adapter
from hearthline.model.calibration import calibrate_model
from hearthline.model.network import Network, Tokens
from hearthline.model.presets import ModelOptions
from hearthline.pool.training_set import TrainingSet
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring import Reference
from hearthline.protocol.sketch import SketchKey

_HELD_OUT_DIVISOR = 3  # one document in this many is held out
_EVALUATION_BATCH_COUNT = 8


@dataclass(frozen=True, kw_only=True)
class StudyPool:
    """A model, a corpus and a secret."""

    network: Network
    training_set: TrainingSet
    held_out_tokens: Tokens
    evaluation_tokens: Tokens  # held-out sequences that no round uses
    secret: bytes
    sketch_key: SketchKey

    def get_batches(self, round_number: int) -> list[Tokens]:
        """Return the score batch and the step batch of `round_number`."""
        row_count = 2 * self.network.spec.batch_sequence_count
        rows = self.held_out_tokens[(round_number - 1) * row_count : round_number * row_count]
        if len(rows) < row_count:
            raise HearthlineError(f"the corpus has no held-out batches for round {round_number}")
        return np.split(rows, 2)


@dataclass(frozen=True, kw_only=True)
class StudyState:
    """What a round starts from. It is immutable, so a study can branch from any round."""

    round_number: int = 1
    adapter: Adapter
    reference: Reference
    history: tuple[PastRound, ...] = ()
    update_sketches: tuple[bytes, ...] = ()
    mean_sketches: tuple[bytes, ...] = ()
    velocity: NDArray[np.int64] | int = 0  # of outer momentum, in int16 units


def _tokenize_documents(base_directory: Path, paths: Sequence[Path], length: int) -> Tokens:
    tokenizer = AutoTokenizer.from_pretrained(base_directory)
    documents = [
        np.array(tokenizer.encode(path.read_text("utf-8"), verbose=False), np.int32)
        for path in paths
    ]
    tokens = np.concatenate(documents)
    return tokens[: len(tokens) // length * length].reshape(-1, length)


def create_study(
    base_directory: Path, options: ModelOptions, documents: Sequence[Path], seed: int
) -> tuple[StudyPool, StudyState]:
    """Split `documents`, calibrate the model as `init` does, and return the state of round 1."""
    rng = np.random.default_rng(seed)
    shuffled = [documents[index] for index in rng.permutation(len(documents))]
    held_out_count = len(shuffled) // _HELD_OUT_DIVISOR
    held_out, training = (
        rng.permutation(_tokenize_documents(base_directory, paths, options.sequence_length))
        for paths in (shuffled[:held_out_count], shuffled[held_out_count:])
    )
    calibration = calibrate_model(
        base_directory, training, options, name=base_directory.name, base_files={}, seed=seed
    )
    evaluation_count = _EVALUATION_BATCH_COUNT * options.batch_sequence_count
    secret = rng.bytes(32)
    pool = StudyPool(
        network=calibration.network,
        training_set=TrainingSet([training]),
        held_out_tokens=held_out[evaluation_count:],
        evaluation_tokens=held_out[:evaluation_count],
        secret=secret,
        sketch_key=SketchKey(secret),
    )
    return pool, StudyState(adapter=calibration.adapter, reference=calibration.reference)
