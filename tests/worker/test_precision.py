"""A worker refuses reduced precision only on its own device."""

from types import SimpleNamespace

import pytest
import torch

from hearthline.protocol.errors import HearthlineError
from hearthline.worker.computation import _check_precision


def test_tf32_for_cublas_stops_only_a_cuda_worker(monkeypatch):
    monkeypatch.setattr(torch.backends.cuda, "matmul", SimpleNamespace(fp32_precision="tf32"))
    _check_precision(torch.device("cpu"))
    with pytest.raises(HearthlineError, match="TORCH_ALLOW_TF32_CUBLAS_OVERRIDE"):
        _check_precision(torch.device("cuda"))
