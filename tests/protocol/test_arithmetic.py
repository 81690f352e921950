"""Sampling, file formats, merge arithmetic and signatures."""

from collections import Counter

import numpy as np
import pytest
import safetensors.numpy
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from nacl.signing import SigningKey

from devtools.simulation import world
from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.arithmetic.merge import MAX_WEIGHT, compute_mean, compute_weighted_sum
from hearthline.protocol.crypto import is_signature_valid, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.messages import LeaveRequest
from hearthline.protocol.sampling import deal_committees, deal_leaves
from hearthline.protocol.scoring.rewards import choose_step, split_reward

SEED = "a" * 64
SPEC = replace(world.SPEC, layout=(TensorSpec("a", (2, 3)), TensorSpec("b", (4, 1))))
VALUES = np.arange(-5, 5, dtype=np.int16)
UPDATE = tensors.encode_update(SPEC, VALUES, np.ones((1, SPEC.sequence_length), np.uint8))


@settings(deadline=None)
@given(st.integers(1, 60), st.integers(1, 80), st.integers(1, 9))
def test_committees_have_distinct_members_and_even_load(validator_count, committee_count, size):
    committees = deal_committees(SEED, validator_count, committee_count, size)
    assert {len(set(committee)) for committee in committees} == {min(size, validator_count)}
    seats = Counter(member for committee in committees for member in committee)
    assert np.ptp([seats[index] for index in range(validator_count)]) <= 1


def test_leaves_partition_the_commitments_evenly():
    leaves = deal_leaves(SEED, 1000, 57)
    assert sorted(index for leaf in leaves for index in leaf) == list(range(1000))
    assert {len(leaf) for leaf in leaves} == {17, 18}


def test_safetensors_library_reads_updates_and_models():
    assert safetensors.numpy.load(UPDATE)["update"].tolist() == VALUES.tolist()
    model = safetensors.numpy.load(tensors.encode_model(SPEC, VALUES.astype(np.float32)))
    assert model["b"].tolist() == [[1], [2], [3], [4]]


@pytest.mark.parametrize("data", [b"", UPDATE[:-1], UPDATE + b"0", UPDATE.replace(b"I16", b"F16")])
def test_invalid_update_file(data):
    with pytest.raises(RefusedError, match="malformed"):
        tensors.decode_update(SPEC, 1, data)


@pytest.mark.parametrize("term_count", [1, 64, 65, 200])
@pytest.mark.parametrize("value", [-32768, 32767])
def test_extreme_sums_are_exact_through_encoding(term_count, value):
    values = np.full(SPEC.value_count, value, np.int16)
    total = compute_weighted_sum(SPEC.value_count, [(values, MAX_WEIGHT)] * term_count)
    decoded = tensors.decode_sum(SPEC, tensors.encode_sum(total))
    assert set(decoded.tolist()) == {value * MAX_WEIGHT * term_count}
    doubled = compute_weighted_sum(SPEC.value_count, [(decoded, 1)] * 2)
    assert compute_mean(doubled, 2 * MAX_WEIGHT * term_count).tolist() == values.tolist()


@given(st.integers(0, 10**12), st.lists(st.integers(0, 10**12)))
def test_rewards_never_exceed_the_pool(total, shares):
    rewards = split_reward(total, shares)
    assert sum(rewards) <= total
    assert all(share or not reward for share, reward in zip(shares, rewards, strict=True))


def test_signature_binds_pool_and_body():
    message = sign_message(SigningKey(bytes(32)), SEED, LeaveRequest(1))
    assert is_signature_valid(SEED, message)
    assert not is_signature_valid("b" * 64, message)
    assert not is_signature_valid(SEED, replace(message, body=LeaveRequest(2)))


@pytest.mark.parametrize(
    ("losses", "expected_step"),
    [((10, 5, 9), 700), ((10, 5, 10), 350), ((10, 11, 12), 0), ((10, 10, 10), 0), ((), 0)],
)
def test_largest_step_that_lowers_the_loss_is_chosen(losses, expected_step):
    assert choose_step(zip((0, 350, 700), losses, strict=False)) == expected_step
