"""A validator's measurements of one round's updates."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter
from hearthline.model.effects import DivergenceEstimator
from hearthline.model.gains import GainMeter, clip_gain
from hearthline.model.network import Network, count_targets
from hearthline.model.row_gradients import RowGradients, compute_row_products, round_row_gradient
from hearthline.model.slices import draw_slice
from hearthline.protocol.arithmetic.previews import PreviewFormat
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Seed
from hearthline.protocol.records import RoundChallenge
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.scoring.declarations import (
    MIN_INT8_VALUE_COUNT,
    RowSelection,
)
from hearthline.protocol.scoring.measurements import (
    LOSS_SCALE,
    ROW_GAIN_RANGE,
    ROW_GAIN_UNIT,
    Measurement,
    RowCheck,
    ScoringRules,
)
from hearthline.protocol.shards import Shard
from hearthline.protocol.tokens import Tokens

_WITNESS_PART_COUNT = 16  # with more signs, the terms would cancel to within the tolerance
# Eight standard errors of a row's gain, per norm of its gradient and RMS of the largest update.
_PREVIEW_ERROR_FACTOR, _INT8_ERROR_FACTOR = 1.2, 0.1


def compute_gain_gradient(network: Network, adapter: Adapter, tokens: Tokens) -> Adapter:
    """Return the gradient of the loss per stored token, which is the mean of the rows'."""
    share = count_targets(tokens) / tokens[:, 1:].size
    with network.bound_normalization():
        gradient = network.compute_gradient(adapter, tokens)
    gradient *= np.float32(share)
    return gradient


def compute_row_gradients(
    network: Network, adapter: Adapter, tokens: Tokens, check_seed: Seed
) -> RowGradients:
    """Return the gradient of each row of `tokens`, rounded under `check_seed`."""
    gradients = (compute_gain_gradient(network, adapter, row[None]) for row in tokens)
    return np.concatenate(
        [round_row_gradient(item, check_seed, index) for index, item in enumerate(gradients)]
    )


def quantize_gradient(gradient: Adapter, exponent: int) -> NDArray[np.int16]:
    """Return `gradient` in units of 2**-`exponent`. Values beyond int16 are clipped."""
    scaled = np.nan_to_num(gradient.astype(np.float64) * 2.0**exponent)
    return np.asarray(np.rint(scaled.clip(-32767, 32767)), np.int16)


def compute_batch_gradient(
    network: Network, adapter: Adapter, tokens: Tokens, rules: ScoringRules
) -> NDArray[np.int16]:
    """Return one held-out batch's term of the pooled gradient."""
    gradient = compute_gain_gradient(network, adapter, tokens)
    return quantize_gradient(gradient, rules.gradient_exponent)


class CheckInputs(NamedTuple):
    """What a row check needs besides the update."""

    selection: RowSelection
    gradients: RowGradients


class ScoringRequest(NamedTuple):
    """An update to score. Without `preview_format`, `data` is an update file or other bytes."""

    shard: Shard
    data: NDArray[np.uint8]
    check: CheckInputs | None = None
    is_screened: bool = True  # if not, it gets no divergence
    preview_format: PreviewFormat | None = None


class _Update(NamedTuple):
    values: NDArray[np.int16] | None  # None if the update is invalid or not screened
    measurement: Measurement  # without the divergence
    row_check: RowCheck = RowCheck()


class UpdateScorer:
    """Measures updates against `adapter`, the pooled `gradient` and a slice of `batch_tokens`."""

    def __init__(
        self,
        network: Network,
        adapter: Adapter,
        challenge: RoundChallenge,
        batch_tokens: Tokens,
        gradient: NDArray[np.int16],
    ) -> None:
        self._network = network
        self._meter = GainMeter(network.spec, challenge, gradient)
        self._rules = rules = challenge.rules
        slice_tokens = draw_slice(
            batch_tokens, challenge.seed, rules.slice_sequence_count, rules.slice_length
        )
        self._estimator = DivergenceEstimator(network, adapter, slice_tokens)

    def get_batch_size(self) -> int:
        """Return how many of the requests of `score_updates` share a model pass."""
        return self._estimator.batch_size

    def score_updates(
        self, requests: Sequence[ScoringRequest]
    ) -> list[tuple[Measurement, RowCheck]]:
        """Return the measurement and the row check of each of `requests`."""
        updates = [self._read_update(request) for request in requests]
        valid_values = [update.values for update in updates if update.values is not None]
        divergences, results = iter(self._estimator.measure_divergences(valid_values)), []
        for values, measurement, row_check in updates:
            divergence = 0 if values is None else next(divergences) * LOSS_SCALE
            divergence = round(min(divergence, self._rules.divergence_ceiling))
            results.append((measurement._replace(divergence=divergence), row_check))
        return results

    def measure_update(
        self, shard: Shard, data: Buffer, preview_format: PreviewFormat | None = None
    ) -> Measurement:
        """Return the measurement of `data`, as in a `ScoringRequest`."""
        request = ScoringRequest(
            shard, np.frombuffer(data, np.uint8), preview_format=preview_format
        )
        return self.score_updates([request])[0][0]

    def check_update(self, request: ScoringRequest) -> RowCheck:
        """Return only the row check of `request`, which needs no model pass."""
        return self._read_update(request).row_check

    def _read_update(self, request: ScoringRequest) -> _Update:
        shard, data, check, is_screened, preview_format = request
        measurement, values = self._meter.measure_file(
            shard.sequence_count, data.data, preview_format
        )
        if check is None or values is None:
            return _Update(values if is_screened else None, measurement)
        terms, norms = compute_row_products(values, check.gradients)
        limits = self._compute_error_limits(norms, is_preview=preview_format is not None)
        return _Update(values, measurement, self._check_terms(check.selection, terms, limits))

    def _compute_error_limits(
        self, norms: NDArray[np.float64], *, is_preview: bool
    ) -> NDArray[np.float64]:
        """Return `max_row_error` for each row, or more if rounding can move its gain further.

        The limits do not depend on the update, with whose shape a worker could widen them.
        """
        rules, spec = self._rules, self._network.spec
        factor = _INT8_ERROR_FACTOR * (spec.value_count >= MIN_INT8_VALUE_COUNT)
        factor = _PREVIEW_ERROR_FACTOR if is_preview else factor
        max_rms = rules.max_update_norm * 2.0**-spec.scale_exponent / spec.value_count**0.5
        return np.asarray((factor * max_rms * LOSS_SCALE * norms).clip(min=rules.max_row_error))

    def _check_terms(
        self, selection: RowSelection, row_terms: NDArray[np.float64], limits: NDArray[np.float64]
    ) -> RowCheck:
        parts = np.array_split(row_terms, _WITNESS_PART_COUNT, axis=1)
        gains = np.stack([part.sum(axis=1) for part in parts], axis=1)
        gains *= -LOSS_SCALE * 2.0**-self._network.spec.scale_exponent
        declarable_gains = (gains.sum(axis=1) / ROW_GAIN_UNIT).clip(*ROW_GAIN_RANGE)
        errors = ROW_GAIN_UNIT * (declarable_gains - np.array(selection.declared_gains))
        errors *= self._rules.max_row_error / limits
        signs = 2 * draw_integers(selection.check_seed, gains.size, 2, "witness") - 1
        return RowCheck(
            error=round(min(np.abs(errors).max(), 4 * self._rules.max_row_error)),
            witness=clip_gain(float(gains.ravel() @ signs) / len(gains) ** 0.5),
        )
