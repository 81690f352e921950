"""The base model that a pool stores, and that a process keeps after loading it."""

import pytest
import torch

from hearthline.model.network import load_base_model
from hearthline.model.presets import get_preset_directory
from hearthline.operations.base_model import store_base_files
from hearthline.protocol.errors import HearthlineError


@pytest.fixture
def directory(tmp_path):
    load_base_model(get_preset_directory("tiny")).save_pretrained(tmp_path / "float32")
    return tmp_path / "float32"


def test_loaded_weights_do_not_change_with_their_file(directory):
    weights = load_base_model(directory).state_dict()
    expected = {name: tensor.clone() for name, tensor in weights.items()}
    with (path := directory / "model.safetensors").open("r+b") as file:
        file.write(bytes(path.stat().st_size))
    assert all(torch.equal(weights[name], tensor) for name, tensor in expected.items())


def test_adapter_beside_its_base_weights_is_refused(directory, tmp_path):
    (directory / "adapter_config.json").write_text("{}")
    with pytest.raises(HearthlineError, match=r"not an adapter.*--merged"):
        store_base_files(directory, tmp_path / "public")
