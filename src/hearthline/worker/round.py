"""One round's training inputs and time budget."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import TYPE_CHECKING, Any, Self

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
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import MIN_SEQUENCE_COUNT
from hearthline.protocol.tokens import Tokens, split_tokens
from hearthline.worker.adapters import read_adapter
from hearthline.worker.timing import StepTimer

if TYPE_CHECKING:
    from peft import PeftModel

_IGNORED_LABEL = -100  # in Hugging Face's losses


class ProofRecorder:
    """Counts the sequences that `model` runs with gradients inside a `with` block."""

    def __init__(self, model: Any) -> None:
        self._output_layer: torch.nn.Module = model.get_output_embeddings()
        self._sequence_count = 0

    def __enter__(self) -> Self:
        self._hook = self._output_layer.register_forward_pre_hook(self._count_sequences)
        return self

    def __exit__(self, *_: object) -> None:
        self._hook.remove()

    def get_proof(self) -> int:
        """Return the number of sequences for which `submit_update` declares the update's gain."""
        return self._sequence_count

    def _count_sequences(self, _module: object, inputs: tuple[Tensor, ...]) -> None:
        if torch.is_grad_enabled():
            self._sequence_count += len(inputs[0])


@dataclass(frozen=True)
class TrainingRound:
    """What worker `key` trains on in one round."""

    spec: ModelSpec
    opening: RoundOpening
    key: PublicKey
    adapter: NDArray[np.float32]  # the round's model, flat and read-only
    tokens: Tokens  # the shard as stored, read-only, with a flag on tokens that are no targets
    stop_time_s: float  # on `time.monotonic()`; leaves time to declare gains and to commit

    @cached_property
    def shard(self) -> NDArray[np.int32]:
        """The token IDs, one row per sequence, in training order."""
        return split_tokens(self.tokens)[0]

    @cached_property
    def labels(self) -> NDArray[np.int32]:
        """`shard`, with -100 for the prompt and padding tokens, which the pool does not score."""
        ids, is_target = split_tokens(self.tokens)
        return np.where(is_target, ids, np.int32(_IGNORED_LABEL))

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
        return (inputs["input_ids"] for inputs in self.iterate_inputs(batch_size))

    def iterate_inputs(self, batch_size: int | None = None) -> Iterator[dict[str, Tensor]]:
        """Yield the `input_ids` and `labels` of each batch of `iterate_batches`."""
        if batch_size is None:
            batch_size = self.opening.procedure.training_batch_size
        if batch_size < 1:
            raise HearthlineError(f"batch_size is {batch_size}, expected at least 1")
        timer = StepTimer(self.stop_time_s)
        for start in range(0, len(self.shard), batch_size):
            yield {
                name: torch.tensor(rows[start : start + batch_size], dtype=torch.int64)
                for name, rows in (("input_ids", self.shard), ("labels", self.labels))
            }
            if not timer.finish_step() and start + batch_size >= MIN_SEQUENCE_COUNT:
                return

    def record_proof(self, model: torch.nn.Module) -> ProofRecorder:
        """Return a context manager that counts the sequences that `model` trains on."""
        return ProofRecorder(model)

    def compute_update(self, trained: "PeftModel | Path | str") -> NDArray[np.int16]:
        """Return `trained`, a model or a saved adapter, minus the round's adapter.

        The result is in the round's units, and scaled down to its norm limit if it exceeds it.
        """
        tensors = read_adapter(self.spec, trained)
        # A 16-bit adapter started from rounded values; that rounding is not part of the update.
        initial_tensors = {
            name: tensor.to(tensors[name].dtype)
            for name, tensor in unflatten_adapter(self.spec, self.adapter).items()
        }
        difference = flatten_adapter(self.spec, tensors)
        difference -= flatten_adapter(self.spec, initial_tensors)
        difference *= self.opening.procedure.update_scale
        return quantize_update(self.spec, difference, self.opening.reference.max_update_norm)
