"""Exports of a random adapter, served by an in-process substitute for a pool."""

import json
import shutil
import subprocess
import sys
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from huggingface_hub import ModelCard
from msgspec.structs import replace
from peft import AutoPeftModelForCausalLM, PeftConfig, PeftModel
from transformers import (
    AutoConfig,
    AutoModelForCausalLM,
    AutoModelForImageTextToText,
    AutoTokenizer,
)

from hearthline.client.assets import link_base_directory
from hearthline.model.export_settings import complete_settings
from hearthline.model.network import Network
from hearthline.model.presets import get_preset_directory
from hearthline.operations.export import export_model
from hearthline.operations.init import create_pool
from hearthline.operations.model_card import ExportFormat
from hearthline.pool.config import build_local_config
from hearthline.pool.files import compute_blob_ref, write_to_store
from hearthline.protocol.arithmetic.tensors import encode_model
from tests.support.corpus import CHAT_TEMPLATE, generate_texts, write_json_lines

TOKENS = torch.arange(10, 30)[None]
LINEAR_SCALING = {"rope_type": "linear", "factor": 2.0}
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
        self.data_path = write_json_lines(
            path / "data.jsonl", [{"text": text} for text in generate_texts(200)]
        )
        options = {"rank": 4, "sequence_length": 32, "batch_sequence_count": 16}
        self.pool = create_pool(
            path / "pool",
            model=str(model),
            config=build_local_config(),
            data=[self.data_path],
            chat_template=chat_template,
            model_options=options,
        )
        self.info = SimpleNamespace(first_job=self.pool.first_job, pool_id=self.pool.pool_id)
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

    async def fetch_round_job(self, round_number):
        return self.info.first_job

    async def get_job(self, job_number):
        return self.info.first_job

    async def download_blob(self, blob, path):
        shutil.copyfile(self.pool.public_directory / blob.digest, path)

    async def export_round(self, directory, round_number=1, is_merged=False, **options):
        if is_merged:
            options["export_format"] = ExportFormat.MERGED
        cache_directory = directory.with_name("cache")
        await export_model(
            self, directory, round_number=round_number, cache_directory=cache_directory, **options
        )
        shutil.rmtree(cache_directory)
        modes = {path.stat().st_mode for path in directory.rglob("*") if path.is_file()}
        assert modes == {self.data_path.stat().st_mode}  # as the umask allows
        return directory

    def has_same_logits(self, model):
        return (model(input_ids=TOKENS).logits - self.logits).abs().max() < 1e-4


def load_model(model_class, directory):
    return model_class.from_pretrained(directory, dtype=torch.float32)


def copy_tiny_model(directory, **settings_by_file):
    shutil.copytree(get_preset_directory("tiny"), directory)
    for name, settings in settings_by_file.items():
        path = directory / f"{name}.json"
        settings = read_json(path) | settings
        path.write_text(
            json.dumps({key: item for key, item in settings.items() if item is not None})
        )
    return directory


def read_json(path):
    return json.loads(path.read_text())


async def test_exports_have_the_tokenizer_and_can_be_moved(tmp_path):
    served = ServedPool(tmp_path, "tiny")
    adapter = await served.export_round(tmp_path / "adapter")
    assert compute_blob_ref(adapter / "adapter_model.safetensors") == served.model
    for model_class in (AutoPeftModelForCausalLM, AutoModelForCausalLM):
        assert served.has_same_logits(load_model(model_class, adapter))
    merged = await served.export_round(tmp_path / "merged", is_merged=True)
    adapter, merged = adapter.rename(tmp_path / "moved"), merged.rename(tmp_path / "moved-merged")
    base = load_model(AutoModelForCausalLM, adapter / "base")
    assert served.has_same_logits(PeftModel.from_pretrained(base, adapter))
    assert served.has_same_logits(load_model(AutoModelForCausalLM, merged))
    for directory in (adapter, merged):
        assert AutoTokenizer.from_pretrained(directory).encode("ab") == [97, 98]
    initial = await served.export_round(tmp_path / "initial", 0)
    assert not served.has_same_logits(load_model(AutoPeftModelForCausalLM, initial))

    (tmp_path / "other").mkdir()
    other_model = copy_tiny_model(tmp_path / "model", config={"rms_norm_eps": 0.1})
    await ServedPool(tmp_path / "other", other_model).export_round(tmp_path / "adapter")
    with pytest.raises(OSError, match="adapter/base-"):  # the original path has another base
        load_model(AutoModelForCausalLM, adapter)


async def test_adapter_export_does_not_load_without_peft(tmp_path):
    adapter = await ServedPool(tmp_path, "tiny").export_round(tmp_path / "adapter")
    code = (
        "import sys; sys.modules['peft'] = None; import transformers; "
        "transformers.AutoModelForCausalLM.from_pretrained(sys.argv[1])"
    )
    result = subprocess.run([sys.executable, "-c", code, adapter], capture_output=True, text=True)
    assert result.returncode == 1 and "config.json" in result.stderr.splitlines()[-1]


def run_model_card(directory, **variables):
    """Return the variables that the code in the card of the export in `directory` defines."""
    code = (directory / "README.md").read_text().split("```python")[1].split("```")[0]
    exec(code, variables := variables | {"path": str(directory)})
    return SimpleNamespace(**variables)


async def test_model_card_of_each_format_loads_the_trained_model(tmp_path):
    served = ServedPool(tmp_path, "tiny", CHAT_TEMPLATE)
    job = served.info.first_job
    served.info.first_job = replace(job, model=replace(job.model, name="`\n```python\n<b>"))
    for export_format in ExportFormat:
        export = await served.export_round(tmp_path / "export", export_format=export_format)
        export = export.rename(tmp_path / export_format)
        loaded = run_model_card(export, base_path=tmp_path / ExportFormat.ADAPTER / "base")
        assert served.has_same_logits(loaded.model)
        assert loaded.tokenizer.chat_template == CHAT_TEMPLATE
        card = ModelCard.load(export / "README.md")
        assert served.pool.pool_id in card.text and served.model.digest in card.text
        assert "<b>" not in card.text and str(tmp_path) not in card.content
        assert card.data.base_model is None


async def test_adapter_without_its_base_loads_only_with_the_pinned_revision(tmp_path, monkeypatch):
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_OFFLINE", True)
    monkeypatch.setattr("huggingface_hub.constants.HF_HUB_CACHE", str(tmp_path / "hub"))
    repository, pinned, latest = tmp_path / "hub" / "models--a--b", "0" * 40, "1" * 40
    settings = {"generation_config": {"eos_token_id": 7}}
    served = ServedPool(tmp_path, copy_tiny_model(repository / "snapshots" / pinned, **settings))
    copy_tiny_model(repository / "snapshots" / latest, config={"rms_norm_eps": 0.1})
    (repository / "refs").mkdir()
    (repository / "refs" / "main").write_text(latest)
    job = served.info.first_job
    served.info.first_job = replace(job, model=replace(job.model, name=f"a/b@{pinned}"))
    export = await served.export_round(tmp_path / "export", export_format=ExportFormat.ADAPTER_ONLY)
    assert [path.name for path in export.rglob("*.safetensors")] == ["adapter_model.safetensors"]
    assert ModelCard.load(export / "README.md").data.base_model == "a/b"
    model = run_model_card(export).model
    assert served.has_same_logits(model) and model.generation_config.eos_token_id == [7, 255]
    for model_class in (AutoModelForCausalLM, AutoPeftModelForCausalLM):
        with pytest.raises((OSError, ValueError), match=r"see-README\.md"):
            load_model(model_class, export)


async def test_failed_export_leaves_no_file(tmp_path):
    served = ServedPool(tmp_path, "tiny")
    served.model = replace(served.model, digest="0" * 64)
    with pytest.raises(FileNotFoundError):
        await served.export_round(tmp_path / "adapter")
    assert not (tmp_path / "adapter").exists()


@pytest.mark.parametrize(
    ("turn_end", "has_generation_config", "expected_ids"),
    [("<|end|>\n", True, [255, 256, 258]), ("<|end|>", False, [255, 256, 258]), (".", True, [255])],
)
async def test_exports_stop_at_the_tokens_that_end_trained_answers(
    tmp_path, turn_end, has_generation_config, expected_ids
):
    directory = copy_tiny_model(tmp_path / "model")
    tokenizer = AutoTokenizer.from_pretrained(directory)
    tokenizer.add_tokens(["<|end|>", "<|start|>", "<|call|>"], special_tokens=True)
    tokenizer.save_pretrained(directory)
    model = load_model(AutoModelForCausalLM, directory)
    model.resize_token_embeddings(len(tokenizer), mean_resizing=False)
    model.save_pretrained(directory)
    if not has_generation_config:
        (directory / "generation_config.json").unlink()
    template = (
        "{% for message in messages %}<|start|>{{ message.role }}:{{ message.content }}"
        "{% for call in message.tool_calls or [] %}{{ call.function | tojson }}{% endfor %}"
        f"{{{{ {turn_end.replace('end', 'call')!r} if message.tool_calls else {turn_end!r} }}}}"
        "{% endfor %}"
    )
    served = ServedPool(tmp_path, directory, template)
    for is_merged in (False, True):
        export = await served.export_round(tmp_path / str(is_merged), is_merged=is_merged)
        settings = load_model(AutoModelForCausalLM, export).generation_config
        assert (np.ravel(settings.eos_token_id).tolist(), settings.bos_token_id) == (
            expected_ids,
            255,
        )


@pytest.mark.parametrize(
    "rope_settings",
    [
        {"rope_parameters": None, "rope_theta": 50.0, "rope_scaling": LINEAR_SCALING},
        {"rope_parameters": LINEAR_SCALING | {"rope_theta": 50.0}},
    ],
    ids=["saved by transformers 4", "saved by transformers 5"],
)
async def test_exports_have_the_settings_that_transformers_4_reads(tmp_path, rope_settings):
    directory = copy_tiny_model(
        tmp_path / "model",
        config=rope_settings | {"torch_dtype": "float16"},
        generation_config={"temperature": 0.5},  # without do_sample, transformers cannot save it
        tokenizer_config={"extra_special_tokens": ["a"]},
    )
    served = ServedPool(tmp_path, directory)
    adapter = await served.export_round(tmp_path / "adapter")
    merged = await served.export_round(tmp_path / "merged", is_merged=True)
    for export, model_directory in ((adapter, adapter / "base"), (merged, merged)):
        config = read_json(model_directory / "config.json")
        assert (
            config["rope_theta"] == 50 and config["rope_scaling"].items() >= LINEAR_SCALING.items()
        )
        assert read_json(model_directory / "generation_config.json")["temperature"] == 0.5
        settings = read_json(export / "tokenizer_config.json")
        assert settings["tokenizer_class"] == "PreTrainedTokenizerFast"
        assert settings["additional_special_tokens"] == ["a"]
        assert "a" in AutoTokenizer.from_pretrained(export).all_special_tokens
        assert served.has_same_logits(load_model(AutoModelForCausalLM, export))
    assert (config["dtype"], config["torch_dtype"]) == ("float32", "float32")


@pytest.mark.parametrize(
    ("model_type", "settings"),
    [
        ("gpt_neox", {"rotary_emb_base": 50, "rotary_pct": 0.5}),
        ("gemma3_text", {"rope_theta": 50, "rope_local_base_freq": 20}),
        ("qwen3_moe", {"num_experts": 4}),
    ],
)
def test_keys_that_transformers_5_renamed_are_restored(tmp_path, model_type, settings):
    path = copy_tiny_model(tmp_path / "model") / "config.json"
    AutoConfig.for_model(model_type, **settings).save_pretrained(path.parent)
    assert not settings.keys() & read_json(path).keys()
    complete_settings(path.parent)
    assert settings.items() <= read_json(path).items()


async def test_exports_have_the_special_tokens_that_the_model_type_implies(tmp_path):
    directory = copy_tiny_model(tmp_path / "model")
    config = AutoConfig.for_model("gpt2", vocab_size=256, n_embd=32, n_layer=1, n_head=2)
    AutoModelForCausalLM.from_config(config).save_pretrained(directory)
    (directory / "tokenizer_config.json").unlink()
    served = ServedPool(tmp_path, directory)
    for is_merged in (False, True):
        export = await served.export_round(tmp_path / str(is_merged), is_merged=is_merged)
        tokenizer = AutoTokenizer.from_pretrained(export)
        assert tokenizer.bos_token == tokenizer.eos_token == "<|endoftext|>"


async def test_exports_have_every_named_chat_template(tmp_path):
    directory = copy_tiny_model(tmp_path / "model")
    tokenizer = AutoTokenizer.from_pretrained(directory)
    tokenizer.chat_template = {"default": CHAT_TEMPLATE, "tool_use": f"Tools: {CHAT_TEMPLATE}"}
    tokenizer.save_pretrained(directory)
    export = await ServedPool(tmp_path, directory).export_round(tmp_path / "adapter")
    assert AutoTokenizer.from_pretrained(export).chat_template == tokenizer.chat_template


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
    job = served.info.first_job
    served.info.first_job = replace(job, model=replace(job.model, name="a/b@" + "0" * 40))
    for is_merged in (False, True):
        directory = await served.export_round(tmp_path / str(is_merged), is_merged=is_merged)
        assert served.has_same_logits(load_model(AutoModelForCausalLM, directory))
        assert AutoTokenizer.from_pretrained(directory).chat_template == CHAT_TEMPLATE
    config = PeftConfig.from_pretrained(tmp_path / "False")  # transformers 4 loads this path
    assert (tmp_path / "False" / "base").samefile(config.base_model_name_or_path)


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
