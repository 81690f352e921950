"""One round's training inputs and time budget."""

import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from hearthline.model.adapter import (
    flatten_adapter,
    quantize_update,
    set_peft_adapter,
    unflatten_adapter,
)
from hearthline.model.proof import ProofRecorder
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.worker.adapters import read_adapter

if TYPE_CHECKING:
    from peft import PeftModel

_STEP_SAFETY_FACTOR = 1.5


class StepTimer:
    """Decides from the longest step so far whether another one ends before `stop_time_s`."""

    def __init__(self, stop_time_s: float, clock: Callable[[], float] = time.monotonic) -> None:
        self._stop_time_s = stop_time_s
        self._clock = clock
        self._step_start_s = clock()
        self._longest_step_s = 0.0

    def finish_step(self) -> bool:
        """Record the end of a step and return whether there is time for another."""
        now_s = self._clock()
        self._longest_step_s = max(self._longest_step_s, now_s - self._step_start_s)
        self._step_start_s = now_s
        return now_s + _STEP_SAFETY_FACTOR * self._longest_step_s < self._stop_time_s


@dataclass(frozen=True)
class TrainingRound:
    """What worker `key` trains on in one round."""

    spec: ModelSpec
    opening: RoundOpening
    key: PublicKey
    adapter: NDArray[np.float32]  # the round's model, flat and read-only
    shard: NDArray[np.int32]  # token IDs, one row per sequence, in training order
    stop_time_s: float  # on `time.monotonic()`; leaves time to commit

    @property
    def number(self) -> int:
        """The round number."""
        return self.opening.round_number

    def load_adapter(self, model: "PeftModel") -> None:
        """Copy the round's adapter into the active adapter of `model`."""
        read_adapter(self.spec, model)
        set_peft_adapter(model, self.spec, self.adapter)

    def iterate_batches(self, batch_size: int | None = None) -> Iterator[Tensor]:
        """Yield the shard in batches until it ends or another step would miss the deadline."""
        batch_size = self.spec.training_batch_size if batch_size is None else batch_size
        if batch_size < 1:
            raise HearthlineError(f"batch_size is {batch_size}, expected at least 1")
        timer = StepTimer(self.stop_time_s)
        for start in range(0, len(self.shard), batch_size):
            yield torch.tensor(self.shard[start : start + batch_size], dtype=torch.int64)
            if not timer.finish_step():
                return

    def record_proof(self, model: torch.nn.Module) -> ProofRecorder:
        """Return a context manager that records the shard proof from the passes of `model`."""
        return ProofRecorder(model, self.opening.shard_seed, self.key)

    def compute_update(self, trained: "PeftModel | Path | str") -> NDArray[np.int16]:
        """Return `trained`, a model or a saved adapter, minus the round's adapter.

        The result is scaled down to the round's norm limit if it exceeds it.
        """
        tensors = read_adapter(self.spec, trained)
        # A 16-bit adapter started from rounded values; that rounding is not part of the update.
        initial_tensors = {
            name: tensor.to(tensors[name].dtype)
            for name, tensor in unflatten_adapter(self.spec, self.adapter).items()
        }
        difference = flatten_adapter(self.spec, tensors)
        difference -= flatten_adapter(self.spec, initial_tensors)
        return quantize_update(self.spec, difference, self.opening.reference.max_update_norm)
