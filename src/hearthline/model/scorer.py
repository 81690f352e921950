"""A validator's measurements of one round's updates."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter, compute_update_norm
from hearthline.model.effects import DivergenceEstimator
from hearthline.model.network import Network, count_targets
from hearthline.model.slices import draw_slice
from hearthline.model.training import RowReader
from hearthline.model.updates import average_token_gains, measure_token_gains
from hearthline.protocol.arithmetic.previews import decode_preview
from hearthline.protocol.arithmetic.tensors import Buffer, build_update_header, decode_update
from hearthline.protocol.crypto import Seed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import ModelSpec, count_training_sequences
from hearthline.protocol.records import RoundChallenge, RoundOpening
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.scoring.declarations import (
    compute_dot_product,
    select_row_indexes,
    summarize_row_gains,
)
from hearthline.protocol.scoring.measurements import (
    LOSS_SCALE,
    MALFORMED_NORM,
    ROW_GAIN_UNIT,
    Measurement,
    RowCheck,
    ScoringRules,
)
from hearthline.protocol.shards import Shard, compute_shard_indexes
from hearthline.protocol.tokens import Tokens

_MAX_GAIN = 1000 * LOSS_SCALE  # keeps every field within the range of a report


def compute_gain_gradient(network: Network, adapter: Adapter, tokens: Tokens) -> Adapter:
    """Return the gradient of the loss per stored token, which is the mean of the rows'."""
    share = count_targets(tokens) / tokens[:, 1:].size
    return network.compute_gradient(adapter, tokens) * np.float32(share)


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


class _Update(NamedTuple):
    values: NDArray[np.int16]
    row_gains: NDArray[np.int32]
    norm: int
    gain: int


def _decode_file(
    spec: ModelSpec, sequence_count: int, data: Buffer
) -> tuple[NDArray[np.int16], NDArray[np.int32], int | None]:
    """Return the values and row gains of an update file, or of a preview with its norm."""
    if len(data) == build_update_header(spec, sequence_count)[1]:
        return *decode_update(spec, sequence_count, data), None
    return decode_preview(spec, sequence_count, data)


class UpdateScorer:
    """Measures updates against `adapter`, the pooled `gradient` and a slice of `batch_tokens`.

    A shard has one update file: results that read all of its values are cached by shard.
    """

    def __init__(
        self,
        network: Network,
        adapter: Adapter,
        challenge: RoundChallenge,
        batch_tokens: Tokens,
        gradient: NDArray[np.int16],
    ) -> None:
        self._network = network
        self._adapter = adapter
        self._gradient = gradient
        self._products: dict[Shard, tuple[int, int]] = {}  # the norm and the gain
        self._rules = rules = challenge.rules
        slice_tokens = draw_slice(
            batch_tokens, challenge.seed, rules.slice_sequence_count, rules.slice_length
        )
        self._estimator = DivergenceEstimator(network, adapter, slice_tokens)

    def _decode_update(self, shard: Shard, data: Buffer) -> _Update | None:
        rules, spec = self._rules, self._network.spec
        if not rules.min_sequence_count <= shard.sequence_count <= rules.shard_sequence_count:
            return None
        try:
            values, row_gains, norm = _decode_file(spec, shard.sequence_count, data)
        except RefusedError:
            return None
        if shard not in self._products:
            product = -compute_dot_product(values, self._gradient) * LOSS_SCALE
            gain = round(product * 2.0 ** -(spec.scale_exponent + rules.gradient_exponent))
            self._products[shard] = (
                compute_update_norm(values) if norm is None else norm,
                max(-_MAX_GAIN, min(_MAX_GAIN, gain)),
            )
        return _Update(values, row_gains, *self._products[shard])

    def measure_update(self, shard: Shard, data: Buffer) -> Measurement:
        """Return the measurement of `data`: an update file, its preview, or any other bytes."""
        update = self._decode_update(shard, data)
        if update is None:
            return Measurement(MALFORMED_NORM)
        if update.norm > self._rules.max_update_norm:
            return Measurement(update.norm)
        divergence = self._estimator.measure_divergence(update.values) * LOSS_SCALE
        row_gain, spread = summarize_row_gains(update.row_gains)
        return Measurement(
            norm=update.norm,
            gain=update.gain,
            divergence=round(min(divergence, self._rules.divergence_ceiling)),
            excess=row_gain - update.gain,
            spread=spread,
        )


class RoundScorer(UpdateScorer):
    """Also checks the gains that the updates of the round of `opening` declare."""

    def __init__(
        self,
        network: Network,
        opening: RoundOpening,
        adapter: Adapter,
        challenge: RoundChallenge,
        batch_tokens: Tokens,
        gradient: NDArray[np.int16],
        read_rows: RowReader,
    ) -> None:
        super().__init__(network, adapter, challenge, batch_tokens, gradient)
        self._training_sequence_count = count_training_sequences(opening.data)
        self._read_rows = read_rows

    def _select_indexes(self, update: _Update | None, check_seed: Seed) -> NDArray[np.int64]:
        if update is None or update.norm > self._rules.max_update_norm:
            return np.empty(0, np.int64)
        return select_row_indexes(self._rules, update.row_gains, update.gain, check_seed)

    def _locate_rows(self, shard: Shard, indexes: NDArray[np.int64]) -> list[int]:
        if not len(indexes):  # `shard.sequence_count` may be invalid
            return []
        rows: list[int] = compute_shard_indexes(shard, self._training_sequence_count)[
            indexes
        ].tolist()
        return rows

    def select_rows(self, shard: Shard, data: Buffer, check_seed: Seed) -> list[int]:
        """Return the indexes of the training rows that `check_rows` reads. It runs no model."""
        update = self._decode_update(shard, data)
        return self._locate_rows(shard, self._select_indexes(update, check_seed))

    def check_rows(self, shard: Shard, data: Buffer, check_seed: Seed) -> RowCheck:
        """Recompute the declared gains that `check_seed` selects."""
        update = self._decode_update(shard, data)
        indexes = self._select_indexes(update, check_seed)
        if update is None or not len(indexes):
            return RowCheck()
        tokens = self._read_rows(self._locate_rows(shard, indexes))
        gains = measure_token_gains(self._network, self._adapter, update.values, tokens)
        errors = average_token_gains(gains).astype(np.int64) - update.row_gains[indexes]
        signs = 2 * draw_integers(check_seed, gains.size, 2, "witness") - 1
        witness = (gains.ravel() @ signs) / (gains.shape[1] * len(gains) ** 0.5)
        return RowCheck(
            error=min(ROW_GAIN_UNIT * int(np.abs(errors).max()), 4 * self._rules.max_row_error),
            witness=round(witness * LOSS_SCALE),
        )
