"""Exports of a random adapter, served by an in-process substitute for a pool."""

import shutil
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from peft import AutoPeftModelForCausalLM, PeftConfig, PeftModel
from transformers import (
    AutoConfig,
    AutoModelForCausalLM,
    AutoModelForImageTextToText,
    AutoTokenizer,
)

from hearthline.client.assets import link_base_directory
from hearthline.model.network import Network
from hearthline.model.presets import get_preset_directory
from hearthline.operations.export import export_model
from hearthline.operations.init import create_pool
from hearthline.pool.config import build_local_config
from hearthline.pool.files import compute_blob_ref, write_to_store
from hearthline.protocol.arithmetic.tensors import encode_model
from tests.support.corpus import CHAT_TEMPLATE, generate_texts, write_json_lines

TOKENS = torch.arange(10, 30)[None]
SIZES = {"hidden_size": 32, "intermediate_size": 64}
TEXT = SIZES | {
    "vocab_size": 256,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "head_dim": 8,
}
MULTIMODAL_CONFIGS = {
    "gemma3": ({}, {"num_hidden_layers": 1, "num_attention_heads": 2}),
    "gemma4": (
        {"layer_types": ["sliding_attention", "full_attention"], "global_head_dim": 8}
        | {"vocab_size_per_layer_input": 256, "hidden_size_per_layer_input": 8},
        {"num_hidden_layers": 1, "num_attention_heads": 2, "num_key_value_heads": 2},
    ),
    "llama4": (
        {"intermediate_size_mlp": 64, "num_local_experts": 2, "pad_token_id": 0},
        {"num_hidden_layers": 1, "num_attention_heads": 2, "image_size": 28}
        | {"vision_output_dim": 32, "projector_input_dim": 32, "projector_output_dim": 32},
    ),
    "mllama": (
        {"num_hidden_layers": 3, "cross_attention_layers": [1], "pad_token_id": 0},
        {"num_hidden_layers": 1, "num_global_layers": 1, "attention_heads": 2, "image_size": 28}
        | {"intermediate_layers_indices": [0], "vision_output_dim": 64},
    ),
    "qwen3_5": (
        {"layer_types": ["linear_attention", "full_attention"], "linear_num_key_heads": 2}
        | {"linear_num_value_heads": 4, "linear_key_head_dim": 8, "linear_value_head_dim": 8},
        {"depth": 1, "num_heads": 2, "out_hidden_size": 32},
    ),
}
MULTIMODAL_CONFIGS["qwen3_5_moe"] = (
    MULTIMODAL_CONFIGS["qwen3_5"][0]
    | {"num_experts": 2, "num_experts_per_tok": 2}
    | {"moe_intermediate_size": 16, "shared_expert_intermediate_size": 16},
    MULTIMODAL_CONFIGS["qwen3_5"][1],
)


class ServedPool:
    """A pool of `model` whose every round has the same random adapter."""

    def __init__(self, path, model, chat_template=None):
        data = write_json_lines(
            path / "data.jsonl", [{"text": text} for text in generate_texts(200)]
        )
        options = {"rank": 4, "sequence_length": 32, "batch_sequence_count": 16}
        self.pool = create_pool(
            path / "pool",
            model=str(model),
            config=build_local_config(),
            data=[data],
            chat_template=chat_template,
            model_options=options,
        )
        self.info = SimpleNamespace(genesis=self.pool.genesis)
        self.coordinator = self.storage = self
        spec, directory = self.pool.genesis.model, self.pool.public_directory
        adapter = np.random.default_rng(0).standard_normal(spec.value_count, np.float32) / 50
        self.model = write_to_store(encode_model(spec, adapter), directory)
        network = Network(spec, link_base_directory(spec, directory))
        self.logits = network.compute_logits(
            network.split_adapter(torch.tensor(adapter)), TOKENS.int().numpy()
        )

    async def get_header(self, round_number):
        return SimpleNamespace(model=self.model)

    async def download_blob(self, blob, path):
        shutil.copyfile(self.pool.public_directory / blob.digest, path)

    async def export_round(self, directory, round_number=1, **options):
        cache_directory = directory.with_name("cache")
        await export_model(
            self, directory, round_number=round_number, cache_directory=cache_directory, **options
        )
        shutil.rmtree(cache_directory)
        return directory

    def has_same_logits(self, model):
        return (model(input_ids=TOKENS).logits - self.logits).abs().max() < 1e-4


def load_model(model_class, directory):
    return model_class.from_pretrained(directory, dtype=torch.float32)


async def test_exports_have_the_tokenizer_and_can_be_moved(tmp_path):
    served = ServedPool(tmp_path, "tiny")
    adapter = await served.export_round(tmp_path / "adapter")
    assert compute_blob_ref(adapter / "adapter_model.safetensors") == served.model
    assert served.has_same_logits(load_model(AutoPeftModelForCausalLM, adapter))
    merged = await served.export_round(tmp_path / "merged", is_merged=True)
    for directory in (adapter.rename(tmp_path / "moved"), merged):
        assert served.has_same_logits(load_model(AutoModelForCausalLM, directory))
        assert AutoTokenizer.from_pretrained(directory).encode("ab") == [97, 98]
    initial = await served.export_round(tmp_path / "initial", 0)
    assert not served.has_same_logits(load_model(AutoPeftModelForCausalLM, initial))

    genesis = served.info.genesis
    served.info.genesis = replace(genesis, model=replace(genesis.model, name="a/b@" + "0" * 40))
    config = PeftConfig.from_pretrained(await served.export_round(tmp_path / "hub"))
    assert (config.base_model_name_or_path, config.revision) == ("a/b", "0" * 40)


async def test_export_cannot_be_loaded_before_it_has_its_adapter(tmp_path):
    served, directory = ServedPool(tmp_path, "tiny"), tmp_path / "export"
    download_blob = served.download_blob

    async def copy_partial_export(blob, path):
        if blob == served.model:
            shutil.copytree(directory, tmp_path / "killed")
        await download_blob(blob, path)

    served.download_blob = copy_partial_export
    await served.export_round(directory)
    with pytest.raises((OSError, ValueError)):
        load_model(AutoModelForCausalLM, tmp_path / "killed")


async def test_exports_of_a_hub_model_have_the_weights_tokens_and_template_of_the_pool(
    tmp_path, monkeypatch
):
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    served = ServedPool(tmp_path, "tiny", CHAT_TEMPLATE)
    genesis = served.info.genesis
    served.info.genesis = replace(genesis, model=replace(genesis.model, name="a/b@" + "0" * 40))
    for is_merged in (False, True):
        directory = await served.export_round(tmp_path / str(is_merged), is_merged=is_merged)
        assert (directory / "config.json").exists()  # it implies GPT-2's special tokens
        assert served.has_same_logits(load_model(AutoModelForCausalLM, directory))
        assert AutoTokenizer.from_pretrained(directory).chat_template == CHAT_TEMPLATE


@pytest.mark.filterwarnings("error:.*missing adapter keys")
@pytest.mark.parametrize("model_type", MULTIMODAL_CONFIGS)
async def test_multimodal_checkpoint_adapts_its_language_model_in_both_classes(
    tmp_path, model_type
):
    text, vision = MULTIMODAL_CONFIGS[model_type]
    config = AutoConfig.for_model(model_type, text_config=TEXT | text, vision_config=SIZES | vision)
    torch.manual_seed(0)
    directory = shutil.copytree(get_preset_directory("tiny"), tmp_path / "model")
    AutoModelForImageTextToText.from_config(config).save_pretrained(directory)
    served = ServedPool(tmp_path, directory)
    assert not any("vision" in tensor.name for tensor in served.pool.genesis.model.layout)
    adapter = await served.export_round(tmp_path / "adapter")
    merged = await served.export_round(tmp_path / "merged", is_merged=True)
    for model_class in (AutoModelForCausalLM, AutoModelForImageTextToText):
        assert served.has_same_logits(
            PeftModel.from_pretrained(load_model(model_class, adapter / "base"), adapter)
        )
        assert served.has_same_logits(load_model(model_class, adapter))
        assert served.has_same_logits(load_model(model_class, merged))
