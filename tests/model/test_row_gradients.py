"""Rounded row gradients, and an update's products."""

import numpy as np
import pytest

from hearthline.model.row_gradients import compute_row_products, round_row_gradient
from hearthline.protocol.arithmetic.preview_codec import compute_product
from hearthline.protocol.crypto import hash_tagged
from hearthline.protocol.scoring.declarations import GROUP_LENGTH

SEEDS = [hash_tagged("test-check", index) for index in range(2)]


def test_norm_and_pooled_product_are_exact_at_the_limits_of_int16():
    values = np.full(10**7 + 1, -32768, np.int16)
    assert compute_product(values, np.full_like(values, 32767)) == -len(values) * 32768 * 32767
    assert compute_product(values, values) == len(values) * 32768**2


def test_update_cannot_align_with_the_rounding_errors():
    gradient = np.full(2**20 + 3, 0.4 / 126, np.float32)  # the nearest code would be 0
    gradient[::GROUP_LENGTH] = 1
    values = np.where(gradient < 1, 100, 0).astype(np.int16)
    rounded = [round_row_gradient(gradient.copy(), seed, 0) for seed in SEEDS]
    assert len(rounded[0]) < 1.02 * len(gradient) and not np.array_equal(*rounded)
    products = compute_row_products(values, np.concatenate(rounded)).terms.sum(axis=1)
    assert products == pytest.approx(gradient.astype(float) @ values, rel=0.01)


@pytest.mark.parametrize("value", [0, np.nan, np.inf, 1e-42])
def test_degenerate_group_contributes_nothing(value):
    gradient = np.repeat(np.float32([value, 1]), GROUP_LENGTH)
    values = np.ones(len(gradient), np.int16)
    products = compute_row_products(values, round_row_gradient(gradient, SEEDS[0], 0))
    assert products.terms[0] == pytest.approx([0, GROUP_LENGTH], rel=1e-4)
