"""The known-answer test that a validator passes before it takes tasks.

A stored test is a row of tolerances, followed by one row of answers per case.
"""

import numpy as np
import torch
from numpy.typing import NDArray

from hearthline.model.adapter import Adapter, compute_update_norm, dequantize_update
from hearthline.model.effects import DivergenceEstimator
from hearthline.model.network import MAX_LOSS, Network, compute_token_losses
from hearthline.model.scorer import compute_gain_gradient
from hearthline.model.slices import pack_targets
from hearthline.model.updates import quantize_row_gains
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.scoring.declarations import summarize_row_gains
from hearthline.protocol.scoring.measurements import LOSS_SCALE, Measurement, ScoringRules
from hearthline.protocol.tokens import Tokens

_SEED = hash_tagged("self-test")
_CASE_COUNT = 3
_SEQUENCE_COUNT = 2
_MAX_VALUE = 512  # of a case's update, in int16 units
_DIFFERENCE_STEP = 1 / 8
_MAX_TOKEN_GAIN = 20.0  # in nats
_TOLERANCE_DIVISOR = 32  # two validators that pass differ by at most a sixteenth


def _convert_nats(value: float) -> int:
    return round(LOSS_SCALE * (value if abs(value) < MAX_LOSS else MAX_LOSS))


@torch.inference_mode()
def _measure_differences(
    network: Network, adapter: Adapter, values: NDArray[np.int16], tokens: Tokens
) -> NDArray[np.int32]:
    """Return each row's gain as a central difference, which exposes imprecise losses."""
    offset = dequantize_update(network.spec, values) * np.float32(_DIFFERENCE_STEP)
    losses = []
    for moved in (adapter - offset, adapter + offset):
        logits = network.compute_logits(network.split_adapter(network.load_vector(moved)), tokens)
        losses.append(compute_token_losses(logits, tokens).cpu().double())
    token_gains = (losses[0] - losses[1]) / (2 * _DIFFERENCE_STEP)
    return quantize_row_gains(token_gains.clip(-_MAX_TOKEN_GAIN, _MAX_TOKEN_GAIN).sum(1), tokens)


def compute_known_answers(network: Network, adapter: Adapter, batch: Tokens) -> list[Measurement]:
    """Measure fixed pseudorandom updates on the first sequences of `batch`."""
    tokens = batch[:_SEQUENCE_COUNT]
    estimator = DivergenceEstimator(network, adapter, pack_targets(tokens))
    gradient = compute_gain_gradient(network, adapter, tokens).astype(np.float64)
    updates, answers = [], []
    for index in range(_CASE_COUNT):
        integers = draw_integers(_SEED, len(adapter), 2 * _MAX_VALUE + 1, "values", index)
        updates.append((integers - _MAX_VALUE).astype(np.int16))
    for values, divergence_nats in zip(
        updates, estimator.measure_divergences(updates), strict=True
    ):
        gain = _convert_nats(-float(gradient @ dequantize_update(network.spec, values)))
        divergence = _convert_nats(divergence_nats)
        row_gains = _measure_differences(network, adapter, values, tokens)
        row_gain, spread = summarize_row_gains(row_gains)
        norm = compute_update_norm(values)
        answers.append(Measurement(norm, gain, divergence, row_gain - gain, spread))
    return answers


def build_self_test(answers: list[Measurement], rules: ScoringRules) -> tuple[Measurement, ...]:
    """Return the stored form of the test, with a fraction of the tolerances of `rules`."""
    gain = rules.row_tolerance.error // _TOLERANCE_DIVISOR
    tolerances = Measurement(0, gain, rules.tolerance.divergence // _TOLERANCE_DIVISOR, gain, gain)
    return tolerances, *answers


def check_self_test(
    network: Network,
    initial_adapter: Adapter,
    evaluation_tokens: Tokens,
    self_test: tuple[Measurement, ...],
) -> None:
    """Raise HearthlineError unless this machine reproduces the pool's `self_test`."""
    tolerances, *expected_rows = self_test
    rows = compute_known_answers(network, initial_adapter, evaluation_tokens)
    for row, expected_row in zip(rows, expected_rows, strict=True):
        fields = zip(Measurement._fields, row, expected_row, tolerances, strict=True)
        for name, actual, expected, tolerance in fields:
            if abs(actual - expected) > tolerance:
                raise HearthlineError(
                    f"self-test failed: {name} is {actual}, expected {expected} within "
                    f"{tolerance}. This validator would lose disputes. "
                    "Use float32 without TF32 or autocast, and the pool's version of hearthline."
                )
