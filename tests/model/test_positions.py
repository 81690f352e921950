"""Passes that skip shared prefixes, padding, and the logits of prompts."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from hearthline.model.compatibility import can_skip_positions
from hearthline.model.positions import find_distinct_positions
from hearthline.model.updates import measure_row_gains
from hearthline.protocol.tokens import UNSCORED_FLAG
from tests.support.scoring import get_tiny_round


def test_each_prefix_before_a_target_has_one_position():
    tokens = np.int32([[1, 2, 3, 0, 0], [1, 2, 4, 3, 5], [2, 2, 3, 0, 0]])
    tokens[:, :2] |= UNSCORED_FLAG
    tokens[[0, 2], 3:] |= UNSCORED_FLAG
    _, indexes, inverse = find_distinct_positions(tokens, torch.device("cpu"))
    assert indexes.tolist() == [0, 1, 7, 8, 10, 11]
    assert inverse.view(3, 5).tolist() == [[0, 1, 0, 0, 0], [0, 1, 2, 3, 0], [4, 5, 0, 0, 0]]


def test_skipping_keeps_the_loss_the_gradient_and_the_row_gains(monkeypatch):
    tiny, rng = get_tiny_round(), np.random.default_rng(0)
    network, tokens = tiny.network, tiny.batch[:6].copy()
    tokens[:, :16] = tokens[0, :16] | UNSCORED_FLAG
    tokens[1] = tokens[0]
    tokens[2:4, 30:] = tokens[4, 20:25] = UNSCORED_FLAG
    adapter = tiny.adapter + rng.normal(0, 0.02, len(tiny.adapter)).astype(np.float32)
    values = rng.integers(-512, 512, len(adapter), np.int16)

    def measure_results():
        return (
            network.compute_loss(adapter, tokens),
            network.compute_gradient(adapter, tokens),
            measure_row_gains(network, adapter, values, tokens),
        )

    assert network.spec.skips_redundant_positions
    assert network.compute_position_share(tokens) < 0.6
    assert network.compute_position_share(tiny.batch) == 1
    results = measure_results()
    monkeypatch.setattr(network, "spec", replace(network.spec, skips_redundant_positions=False))
    for actual, expected in zip(results, measure_results(), strict=True):
        assert np.linalg.norm(actual - expected) < 1e-4 * np.linalg.norm(expected)


@pytest.mark.parametrize("axis", [0, 1])
def test_model_that_reorders_its_positions_skips_none(axis):
    tiny = get_tiny_round()
    layer = tiny.network.layers[-1][0]
    with (
        layer.register_forward_pre_hook(lambda _, inputs: inputs[0].flip(axis)),
        layer.register_forward_hook(lambda _, inputs, outputs: outputs.flip(axis)),
    ):
        assert not can_skip_positions(tiny.network, tiny.batch)
