"""Workers and validators on a simulated device that, like MPS, has no float64."""

import numpy as np
import pytest
import torch
from torch.utils._python_dispatch import TorchDispatchMode

from hearthline.model.network import Network, compute_merged_loss
from hearthline.model.preconditioner import Preconditioner
from hearthline.model.self_test import compute_known_answers
from hearthline.model.training import run_steps
from hearthline.model.updates import measure_row_gains
from tests.support.scoring import get_tiny_round


class Float32Device(TorchDispatchMode):
    """Makes every value on the device `meta` read as 1, and refuses float64 there."""

    def __torch_dispatch__(self, operator, types, arguments=(), options=None):
        options = options or {}
        with self:  # in inference mode, composite operators arrive whole
            if (result := operator.decompose(*arguments, **options)) is not NotImplemented:
                return result
        if operator is torch.ops.aten._local_scalar_dense.default and arguments[0].is_meta:
            return torch.ones((), dtype=arguments[0].dtype).item()
        is_copy = operator is torch.ops.aten._to_copy.default and arguments[0].is_meta
        if is_copy and options.get("device") == torch.device("cpu"):
            return torch.ones(arguments[0].shape, dtype=options.get("dtype") or arguments[0].dtype)
        result = operator(*arguments, **options)
        if isinstance(result, torch.Tensor) and result.is_meta and result.dtype is torch.float64:
            raise TypeError(f"{operator} creates a float64 tensor on the device")
        return result


def train_update(network, adapter, tokens):
    preconditioner = Preconditioner(network, adapter, tokens)
    return run_steps(network, preconditioner, adapter, tokens, 2, 1e-3).difference


def declare_row_gains(network, adapter, tokens):
    return measure_row_gains(network, adapter, np.ones(len(adapter), np.int16), tokens)


@pytest.mark.parametrize(
    "compute_result", [train_update, declare_row_gains, compute_known_answers, compute_merged_loss]
)
def test_computation_creates_no_float64_tensor_on_the_device(compute_result):
    tiny = get_tiny_round()
    expected = compute_result(tiny.network, tiny.adapter, tiny.batch[:2])
    network = Network(tiny.spec, tiny.base_directory, device="meta")
    with Float32Device():
        actual = compute_result(network, tiny.adapter, tiny.batch[:2])
    assert np.shape(actual) == np.shape(expected)
