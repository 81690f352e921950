"""Rounded row gradients, and an update's products."""

import math

import numpy as np
import pytest

from hearthline.model.row_gradients import compute_products, round_row_gradient
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.scoring.declarations import GROUP_LENGTH

SEEDS = [hash_tagged("test-check", index) for index in range(2)]


def test_norm_and_pooled_product_are_exact_at_the_limits_of_int16():
    values = np.full(10**7 + 1, -32768, np.int16)
    products = compute_products(values, np.full_like(values, 32767), np.empty(0, np.uint8))
    assert products.pooled_product == -len(values) * 32768 * 32767
    assert products.norm == math.isqrt(len(values) * 32768**2)


def test_update_cannot_align_with_the_rounding_errors():
    gradient = np.full(2**20 + 3, 0.4 / 126, np.float32)  # the nearest code would be 0
    gradient[::GROUP_LENGTH] = 1
    values = np.where(gradient < 1, 100, 0).astype(np.int16)
    rounded = [round_row_gradient(gradient.copy(), seed, 0) for seed in SEEDS]
    assert len(rounded[0]) < 1.02 * len(gradient) and not np.array_equal(*rounded)
    products = compute_products(values, values, np.concatenate(rounded)).row_terms.sum(axis=1)
    assert products == pytest.approx(gradient.astype(float) @ values, rel=0.01)


@pytest.mark.parametrize("value", [0, np.nan, np.inf, 1e-42])
def test_degenerate_group_contributes_nothing(value):
    gradient = np.repeat(np.float32([value, 1]), GROUP_LENGTH)
    values = np.ones(len(gradient), np.int16)
    products = compute_products(values, values, round_row_gradient(gradient, SEEDS[0], 0))
    assert products.row_terms[0] == pytest.approx([0, GROUP_LENGTH], rel=1e-4)
