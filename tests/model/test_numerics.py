"""Honest validators agree on any CPU, and the self-test stops those that would not."""

import dataclasses
from types import SimpleNamespace

import msgspec
import pytest
import torch

from hearthline.model import layers
from hearthline.model.adapter import dequantize_update
from hearthline.model.network import Network
from hearthline.model.self_test import check_self_test, compute_self_test
from hearthline.protocol.errors import HearthlineError
from tests.support.numerics import measure_spread
from tests.support.scoring import get_tiny_round, train_tiny_worker


def test_crafted_updates_cannot_split_validators_on_different_cpus():
    tiny = get_tiny_round()
    # A norm limit far above the default also admits updates that destroy the model.
    max_norm = 10 * tiny.reference.max_update_norm
    scoring_round = dataclasses.replace(
        tiny,
        adapter=tiny.adapter + dequantize_update(tiny.spec, train_tiny_worker(0)[1]),
        reference=msgspec.structs.replace(tiny.reference, max_update_norm=max_norm),
    )
    cases = [("exact", 12), ("bounded", 350), ("bounded", 1750)]
    spread = measure_spread(scoring_round, [scoring_round.build_rules(*case) for case in cases])
    assert 0 < max(spread.values()) <= 1 / 16, spread


def run_self_test(network, expected):
    tiny = get_tiny_round()
    genesis = SimpleNamespace(reference=tiny.reference, self_test=expected)
    check_self_test(network, tiny.adapter, tiny.batch, genesis)


@pytest.fixture
def expected():
    tiny = get_tiny_round()
    return compute_self_test(tiny.network, tiny.adapter, tiny.batch, tiny.reference)


@pytest.fixture
def network(expected):
    """A freshly loaded network that has passed the self-test."""
    network = Network(get_tiny_round().spec, get_tiny_round().base_directory)
    run_self_test(network, expected)
    return network


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_self_test_fails_in_half_precision(network, expected, dtype):
    network.model.to(dtype)
    with pytest.raises(HearthlineError, match="self-test failed"):
        run_self_test(network, expected)


def test_self_test_fails_with_tf32_products(network, expected, monkeypatch):
    def round_to_tf32(values):
        return ((values.contiguous().view(torch.int32) + 2**12) & -(2**13)).view(torch.float32)

    monkeypatch.setattr(
        layers,
        "multiply_transposed",
        lambda left, right: round_to_tf32(left) @ round_to_tf32(right).T,
    )
    with pytest.raises(HearthlineError, match="self-test failed"):
        run_self_test(network, expected)
