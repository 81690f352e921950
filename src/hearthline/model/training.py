"""The training procedure: what workers run on a shard, and auditors repeat."""

import contextlib
import copy
from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter, compute_update_norm, quantize_update
from hearthline.model.kernels import use_reproducible_kernels
from hearthline.model.network import Network
from hearthline.model.preconditioner import Preconditioner
from hearthline.protocol.genesis import count_training_sequences
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import TrainingConfig, TrainingProcedure

RowReader = Callable[[Sequence[int]], Tokens]

UPDATE_RMS_UNITS = 512  # of a whole shard, at most; int16 holds values 64 times as large
_STABLE_TOLERANCE_SHARE = 0.25
_PUBLIC_SEQUENCE_RANGE = (16, 128)
_SEQUENCES_PER_PUBLIC_SEQUENCE = 16


class TrainedUpdate(NamedTuple):
    """The result of the procedure on the first `sequence_count` sequences of a shard."""

    values: NDArray[np.int16]
    state: NDArray[np.int16]  # the RMS of all steps' gradients; `values` does not reveal it
    sequence_count: int


class Checkpoint(NamedTuple):
    """The whole state of the training after `sequence_count` sequences."""

    difference: Adapter
    squares: NDArray[np.float32]  # the sum of the squares of all steps' gradients
    sequence_count: int


@use_reproducible_kernels()
def run_steps(
    network: Network,
    preconditioner: Preconditioner,
    adapter: Adapter,
    tokens: Tokens,
    batch_size: int,
    learning_rate: float,
    should_stop: Callable[[], bool] | None = None,
    start: Checkpoint | None = None,
) -> Checkpoint:
    """Take one preconditioned step of RMS `learning_rate` per batch of `tokens` after `start`."""
    initial, values = network.load_vector(adapter), network.load_vector(adapter)
    difference, gradient, squares = (torch.zeros_like(values) for _ in range(3))
    sequence_count = 0
    if start is not None:
        difference, squares = map(network.load_vector, start[:2])
        sequence_count = start.sequence_count
        torch.add(initial, difference, out=values)
    factors = network.split_trainable_adapter(values, gradient)
    while len(batch := tokens[sequence_count:][:batch_size]):
        # Later steps start from weights that depend on the secret shard.
        with contextlib.nullcontext() if sequence_count else network.bound_normalization():
            network.accumulate_gradient(factors, batch)
        squares.addcmul_(gradient, gradient)
        preconditioner.transform_gradient(gradient)
        difference.sub_(gradient, alpha=learning_rate)  # summed apart, small steps stay precise
        torch.add(initial, difference, out=values)
        gradient.zero_()
        sequence_count += len(batch)
        if should_stop is not None and should_stop():
            break
    return Checkpoint(difference.cpu().numpy(), squares.cpu().numpy(), sequence_count)


def measure_distance(values: NDArray[np.int16], expected: NDArray[np.int16]) -> float:
    """Return the distance of `values` from `expected`, relative to the norm of `expected`."""
    difference = np.subtract(values, expected, dtype=np.float32)
    return float(np.linalg.norm(difference)) / max(1, compute_update_norm(expected))


def count_public_sequences(procedure: TrainingProcedure | TrainingConfig) -> int:
    """Return the number of training sequences that all workers of a round share."""
    (minimum, maximum), count = _PUBLIC_SEQUENCE_RANGE, procedure.shard_sequence_count
    return min(count, maximum, max(minimum, count // _SEQUENCES_PER_PUBLIC_SEQUENCE))


def select_public_rows(opening: RoundOpening) -> list[int]:
    """Return the indexes of the training sequences that `Trainer` reads."""
    count, bound = count_public_sequences(opening.procedure), count_training_sequences(opening.data)
    indexes: list[int] = draw_integers(opening.public_seed, count, bound, "curvature").tolist()
    return indexes


class ProcedureTrainer:
    """Runs `procedure` from `adapter` outside a round, with the first rows of `public_tokens`."""

    def __init__(
        self,
        network: Network,
        procedure: TrainingProcedure,
        adapter: Adapter,
        public_tokens: Tokens,
        max_update_norm: int = 2**53,
    ) -> None:
        self._network = network
        self._procedure = procedure
        self._adapter = adapter
        self._max_update_norm = max_update_norm
        public_tokens = public_tokens[: count_public_sequences(procedure)]
        self._preconditioner = Preconditioner(network, adapter, public_tokens)

    def train_shard(
        self, tokens: Tokens, should_stop: Callable[[], bool] | None = None
    ) -> TrainedUpdate:
        """Train on `tokens` in order. `should_stop` is polled after each optimizer step."""
        return self.build_update(self.compute_difference(tokens, should_stop))

    def build_update(self, checkpoint: Checkpoint) -> TrainedUpdate:
        """Scale and round the result of the training up to `checkpoint`."""
        difference = checkpoint.difference * np.float32(self._procedure.update_scale)
        state, sequence_count = np.sqrt(checkpoint.squares), checkpoint.sequence_count
        if not np.isfinite(difference).all() or not np.isfinite(state).all():
            difference[:] = state[:] = 0  # earns nothing, and stops no worker or auditor
        values = quantize_update(self._network.spec, difference, self._max_update_norm)
        state *= np.float32(32767) / max(state.max(), np.float32(1e-20))
        return TrainedUpdate(values, np.rint(state).astype(np.int16), sequence_count)

    def is_result_stable(self, tokens: Tokens, update: TrainedUpdate, tolerance: float) -> bool:
        """Return whether other rounding errors leave `update` well within `tolerance`.

        A machine that passes the known answer only inexactly needs this for every result, because
        high learning rates amplify rounding errors without limit. It costs a second training.
        """
        perturbed = copy.copy(self)
        perturbed._adapter = self._adapter * np.float32(1 + 2**-22)
        other = perturbed.train_shard(tokens[: update.sequence_count])
        distances = map(measure_distance, other[:2], update[:2])
        return max(distances) <= _STABLE_TOLERANCE_SHARE * tolerance

    def compute_difference(
        self,
        tokens: Tokens,
        should_stop: Callable[[], bool] | None = None,
        start: Checkpoint | None = None,
    ) -> Checkpoint:
        """Train on `tokens`, or on those after the checkpoint `start`, with the same result."""
        batch_size, rate = self._procedure.training_batch_size, self._procedure.learning_rate
        inputs = (self._network, self._preconditioner, self._adapter)
        return run_steps(*inputs, tokens, batch_size, rate, should_stop, start)


class Trainer(ProcedureTrainer):
    """Trains any shard of the round of `opening`, whose model is `adapter`."""

    def __init__(
        self, network: Network, opening: RoundOpening, adapter: Adapter, read_rows: RowReader
    ) -> None:
        public_tokens = read_rows(select_public_rows(opening))
        max_norm = opening.reference.max_update_norm
        super().__init__(network, opening.procedure, adapter, public_tokens, max_norm)
