"""Model options, and the base models that ship with the package."""

import math
from pathlib import Path

import msgspec

from hearthline.protocol.errors import HearthlineError


class ModelOptions(msgspec.Struct, frozen=True, kw_only=True):
    """What an operator chooses about the adapter, the batches and training."""

    rank: int = 16
    alpha: int = 16
    target_modules: tuple[str, ...] = ()  # empty: every linear layer but the output layer
    sequence_length: int = 128
    batch_sequence_count: int = 64
    # None: `tune_training` chooses the value.
    shard_sequence_count: int | None = None
    training_batch_size: int | None = None
    learning_rate: float | None = None
    update_rms: float | None = None

    def __post_init__(self) -> None:
        for name, value in msgspec.structs.asdict(self).items():
            if name == "update_rms" and value == 0:  # updates are not scaled
                continue
            bound = 1 if name == "sequence_length" else 0
            if isinstance(value, int | float) and not bound < value < math.inf:
                raise HearthlineError(
                    f"{name} must be greater than {bound} and finite, got {value}"
                )


PRESETS = {
    "stand-in": ModelOptions(rank=56, alpha=56),
    "tiny": ModelOptions(rank=16, alpha=16, sequence_length=64),
}

# Validators run on CPUs, where a batch of 64 sequences takes such a model half a minute or more.
_LARGE_PARAMETER_COUNT = 50_000_000
_LARGE_MODEL_OPTIONS = ModelOptions(rank=8, alpha=8, batch_sequence_count=16)


def get_default_options(model: str, parameter_count: int) -> ModelOptions:
    """Return the options of the preset `model`, or else those for the model's size."""
    is_large = parameter_count >= _LARGE_PARAMETER_COUNT
    return PRESETS.get(model, _LARGE_MODEL_OPTIONS if is_large else ModelOptions())


def get_preset_directory(name: str) -> Path:
    """Return the Hugging Face model directory of the preset `name`."""
    if name not in PRESETS:
        raise HearthlineError(f"unknown preset {name!r}; expected one of {', '.join(PRESETS)}")
    return Path(__file__).parent / name
