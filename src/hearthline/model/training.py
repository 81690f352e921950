"""The training procedure: what workers run on a shard, and auditors repeat."""

from collections.abc import Callable, Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter, compute_update_norm, quantize_update
from hearthline.model.network import Network, limit_thread_count
from hearthline.protocol.genesis import count_training_sequences
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.tokens import Tokens
from hearthline.protocol.training.procedure import TrainingProcedure

RowReader = Callable[[Sequence[int]], Tokens]


class TrainedUpdate(NamedTuple):
    """The result of the procedure on the first `sequence_count` sequences of a shard."""

    values: NDArray[np.int16]
    state: NDArray[np.int16]  # of the optimizer; it cannot be derived from `values`
    sequence_count: int


def measure_distance(values: NDArray[np.int16], expected: NDArray[np.int16]) -> float:
    """Return the distance of `values` from `expected`, relative to the norm of `expected`."""
    difference = np.subtract(values, expected, dtype=np.float32)
    return float(np.linalg.norm(difference)) / max(1, compute_update_norm(expected))


def count_public_sequences(procedure: TrainingProcedure) -> int:
    """Return the number of training sequences that all workers of a round share."""
    return min(16, procedure.shard_sequence_count)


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

    def train_shard(
        self, tokens: Tokens, should_stop: Callable[[], bool] | None = None
    ) -> TrainedUpdate:
        """Train on `tokens` in order. `should_stop` is polled after each optimizer step."""
        network, procedure = self._network, self._procedure
        values = network.load_vector(self._adapter)
        gradient, first, second = (torch.zeros_like(values) for _ in range(3))
        factors = network.split_trainable_adapter(values, gradient)
        size = procedure.training_batch_size
        with limit_thread_count(1):
            for step, start in enumerate(range(0, len(tokens), size), 1):
                gradient.zero_()
                network.accumulate_gradient(factors, tokens[start : start + size])
                first.lerp_(gradient, 0.1)
                second.lerp_(gradient.square(), 0.001)
                direction = first / (1 - 0.9**step) / ((second / (1 - 0.999**step)).sqrt() + 1e-8)
                values -= procedure.learning_rate * direction
                if should_stop is not None and should_stop():
                    break
        difference = values.cpu().numpy() - self._adapter
        return TrainedUpdate(
            quantize_update(network.spec, difference, self._max_update_norm),
            (direction * 2048).round().to(torch.int16).cpu().numpy(),
            min(len(tokens), start + size),
        )


class Trainer(ProcedureTrainer):
    """Trains any shard of the round of `opening`, whose model is `adapter`."""

    def __init__(
        self, network: Network, opening: RoundOpening, adapter: Adapter, read_rows: RowReader
    ) -> None:
        public_tokens = read_rows(select_public_rows(opening))
        max_norm = opening.reference.max_update_norm
        super().__init__(network, opening.procedure, adapter, public_tokens, max_norm)
