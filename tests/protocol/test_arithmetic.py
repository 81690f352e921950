"""File formats, merge arithmetic and signatures."""

import numpy as np
import pytest
import safetensors.numpy
from msgspec.structs import replace
from nacl.signing import SigningKey

from devtools.simulation import world
from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.arithmetic.merge import MAX_WEIGHT, compute_mean
from hearthline.protocol.arithmetic.merge_kernels import compute_weighted_sum
from hearthline.protocol.crypto import is_signature_valid, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import TensorSpec
from hearthline.protocol.messages import LeaveRequest
from hearthline.protocol.training.schedule import choose_step

SEED = "a" * 64
SPEC = replace(world.SPEC, layout=(TensorSpec("a", (2, 3)), TensorSpec("b", (4, 1))))
VALUES = np.arange(-5, 5, dtype=np.int16)
UPDATE = tensors.encode_update(SPEC, VALUES, np.ones(1, np.int32))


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
    decoded = tensors.decode_sum(SPEC.value_count, tensors.encode_sum(total))
    assert set(decoded.tolist()) == {value * MAX_WEIGHT * term_count}
    doubled = compute_weighted_sum(SPEC.value_count, [(decoded, 1)] * 2)
    assert compute_mean(doubled, 2 * MAX_WEIGHT * term_count).tolist() == values.tolist()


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
