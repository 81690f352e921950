"""Honest validators agree on any CPU, and the self-test stops those that would not."""

import dataclasses

import msgspec
import pytest
import torch

from hearthline.model import layers
from hearthline.model.network import Network
from hearthline.model.self_test import check_self_test
from hearthline.protocol.errors import HearthlineError
from tests.support.numerics import measure_spread
from tests.support.scoring import get_tiny_round, run_honest_study


def test_crafted_updates_cannot_split_validators_on_different_cpus():
    tiny = get_tiny_round()
    state = run_honest_study()[1][-1]
    configuration = msgspec.structs.replace(tiny.configuration, reference=state.reference)
    spread = measure_spread(
        dataclasses.replace(tiny, adapter=state.adapter, configuration=configuration)
    )
    assert 0 < max(spread.values()) <= 1 / 16, spread


def run_self_test(network):
    tiny = get_tiny_round()
    check_self_test(network, tiny.adapter, tiny.batch, tiny.configuration.self_test)


@pytest.fixture
def network():
    """A freshly loaded network that has passed the self-test."""
    network = Network(get_tiny_round().spec, get_tiny_round().base_directory)
    run_self_test(network)
    return network


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_self_test_fails_in_half_precision(network, dtype):
    for layer in network.model.modules():
        if isinstance(layer, layers.LoraLinear):
            layer.register_forward_hook(lambda _layer, _inputs, outputs: outputs.to(dtype).float())
    with pytest.raises(HearthlineError, match="self-test failed"):
        run_self_test(network)


def test_self_test_fails_with_tf32_products(network, monkeypatch):
    def round_to_tf32(values):
        return ((values.contiguous().view(torch.int32) + 2**12) & -(2**13)).view(torch.float32)

    monkeypatch.setattr(
        layers,
        "apply_weight",
        lambda left, right: round_to_tf32(left) @ round_to_tf32(right).T,
    )
    with pytest.raises(HearthlineError, match="self-test failed"):
        run_self_test(network)
