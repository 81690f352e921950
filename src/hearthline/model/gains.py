"""The exact part of a measurement, which needs no model."""

from math import isqrt
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.protocol.arithmetic.preview_codec import (
    compute_product,
    decode_preview,
    fold_vector,
)
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.genesis import ModelSpec
from hearthline.protocol.records import RoundChallenge
from hearthline.protocol.scoring.declarations import read_update, summarize_row_gains
from hearthline.protocol.scoring.measurements import LOSS_SCALE, MALFORMED_NORM, Measurement

_MAX_GAIN = 1000 * LOSS_SCALE  # keeps every field within the range of a report


class MeasuredFile(NamedTuple):
    """`values` is None if the update is invalid, or if the file is a folded preview."""

    measurement: Measurement  # without the divergence
    values: NDArray[np.int16] | None = None


def clip_gain(gain: float) -> int:
    """Return `gain` as a field of a report."""
    return round(max(-_MAX_GAIN, min(_MAX_GAIN, gain)))


class GainMeter:
    """Measures updates against the pooled `gradient`. Threads can share it."""

    def __init__(
        self, spec: ModelSpec, challenge: RoundChallenge, gradient: NDArray[np.int16]
    ) -> None:
        self._spec = spec
        self._rules = challenge.rules
        self._gradient = gradient
        self._folded_gradient = fold_vector(challenge.seed, gradient)

    def measure_file(
        self, sequence_count: int, data: Buffer, preview_format: PreviewFormat | None
    ) -> MeasuredFile:
        """Measure `data`: a preview, or without `preview_format` an update file or other bytes."""
        spec, rules = self._spec, self._rules
        values, row_gains = read_update(spec, rules, sequence_count, data, preview_format)
        if row_gains is None:
            return MeasuredFile(Measurement(MALFORMED_NORM))
        if preview_format is None:
            assert values is not None
            norm = isqrt(compute_product(values, values))
        else:
            values, norm = decode_preview(preview_format, spec.value_count, data)
        if norm > rules.max_update_norm:
            return MeasuredFile(Measurement(norm))
        is_folded = preview_format is PreviewFormat.FOLDED
        product = compute_product(values, self._folded_gradient if is_folded else self._gradient)
        unit = 2.0 ** -(spec.scale_exponent + rules.gradient_exponent)
        gain = clip_gain(-product * LOSS_SCALE * unit)
        row_gain, spread = summarize_row_gains(row_gains)
        measurement = Measurement(norm=norm, gain=gain, excess=row_gain - gain, spread=spread)
        return MeasuredFile(measurement, None if is_folded else values)
