"""The model boundary against PEFT, on several architectures; conversions; bad options."""

import dataclasses
import json
import math
from unittest.mock import Mock

import numpy as np
import peft
import pytest
import torch
import transformers
from msgspec.structs import replace

from hearthline.model.adapter import (
    build_lora_config,
    compute_update_norm,
    dequantize_update,
    flatten_adapter,
    quantize_update,
    set_peft_adapter,
    unflatten_adapter,
)
from hearthline.model.effects import DivergenceEstimator
from hearthline.model.network import MAX_LOSS, Network, compute_merged_loss, load_base_model
from hearthline.model.presets import PRESETS, ModelOptions, get_preset_directory
from hearthline.model.scorer import compute_gain_gradient
from hearthline.model.updates import measure_row_gains
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ROW_GAIN_UNIT
from tests.support.scoring import calibrate_round, get_tiny_round

SIZES = {"vocab_size": 256, "hidden_size": 32, "num_hidden_layers": 2, "num_attention_heads": 2}
ARCHITECTURES = {
    "gpt2": {},
    "gpt_neox": {"intermediate_size": 64},
    "qwen2": {"intermediate_size": 64, "num_key_value_heads": 1},
    "gemma2": {"intermediate_size": 64, "num_key_value_heads": 1, "head_dim": 16},
    "opt": {"ffn_dim": 64, "word_embed_proj_dim": 16},
    "falcon": {},
    "bloom": {},
    "phi": {"intermediate_size": 64},
}
EXPERTS = {"intermediate_size": 16, "num_key_value_heads": 2, "num_experts_per_tok": 2}
QWEN_EXPERTS = {"num_experts": 4, "moe_intermediate_size": 8, "shared_expert_intermediate_size": 8}


def save_model(directory, architecture, **fields):
    torch.manual_seed(0)
    config = transformers.AutoConfig.for_model(architecture, **SIZES, **fields)
    transformers.AutoModelForCausalLM.from_config(config).save_pretrained(directory)


def check_shared_passes(scoring_round):
    """Compare the row gains and divergences of shared passes with those of separate ones."""
    network, adapter, tokens = scoring_round.network, scoring_round.adapter, scoring_round.batch[:3]
    updates = list(np.random.default_rng(0).integers(-900, 900, (5, len(adapter)), np.int16))
    gradients = np.stack([compute_gain_gradient(network, adapter, row[None]) for row in tokens])
    gains = measure_row_gains(network, adapter, updates[0], tokens) * (ROW_GAIN_UNIT / LOSS_SCALE)
    expected = -gradients @ dequantize_update(network.spec, updates[0])
    assert gains == pytest.approx(expected, rel=1e-3, abs=1e-6)
    estimator = DivergenceEstimator(network, adapter, tokens[:2])
    expected = [estimator.measure_divergence(values) for values in updates]
    assert estimator.measure_divergences(updates) == pytest.approx(expected, rel=1e-3)
    return estimator.batch_size


def test_layer_that_gets_reordered_tokens_shares_no_pass():
    scoring_round = dataclasses.replace(get_tiny_round())
    assert check_shared_passes(scoring_round) == 4
    layer = scoring_round.network.layers[0][0]
    layer.register_forward_pre_hook(lambda _layer, inputs: inputs[0].transpose(0, 1))
    layer.register_forward_hook(lambda _layer, _inputs, outputs: outputs.transpose(0, 1))
    assert check_shared_passes(scoring_round) == 1


def check_loss_and_gradient(scoring_round):
    check_shared_passes(scoring_round)
    spec, tokens = scoring_round.spec, scoring_round.batch[:5]
    adapter = 0.02 * np.random.default_rng(0).standard_normal(spec.value_count, np.float32)
    base = load_base_model(scoring_round.base_directory)
    model = peft.get_peft_model(base, build_lora_config(spec)).eval()
    peft.set_peft_model_state_dict(model, unflatten_adapter(spec, adapter))
    input_ids = torch.tensor(tokens).long()
    loss = model(input_ids=input_ids, labels=input_ids).loss
    loss.backward()
    gradients = {name: value.grad for name, value in model.named_parameters() if "lora" in name}
    expected = flatten_adapter(spec, peft.get_peft_model_state_dict(model, gradients))
    network = scoring_round.network
    assert network.compute_loss(adapter, tokens) / LOSS_SCALE == pytest.approx(loss.item(), 1e-5)
    merged = network.merge_adapter(network.load_vector(adapter))
    assert network.compute_mean_loss(merged, tokens) == pytest.approx(loss.item(), 1e-5)
    error = network.compute_gradient(adapter, tokens) - expected
    assert np.linalg.norm(error) < 1e-4 * np.linalg.norm(expected)


@pytest.mark.filterwarnings("ignore:fan_in_fan_out")
@pytest.mark.parametrize("architecture", ARCHITECTURES)
def test_architecture_matches_peft_and_pays_honest_work(tmp_path, architecture):
    save_model(tmp_path, architecture, **ARCHITECTURES[architecture])
    options = ModelOptions(
        rank=8, alpha=24, sequence_length=32, batch_sequence_count=16, shard_sequence_count=16
    )
    scoring_round = calibrate_round(tmp_path, options)
    check_loss_and_gradient(scoring_round)
    assert scoring_round.judge_honest_update() is None


@pytest.mark.parametrize(
    ("architecture", "fields"), [("qwen2_moe", EXPERTS | QWEN_EXPERTS), ("ctrl", {"dff": 64})]
)
def test_default_targets_select_the_same_layers_in_peft(tmp_path, architecture, fields):
    save_model(tmp_path, architecture, **fields)
    options = ModelOptions(sequence_length=32, batch_sequence_count=8, shard_sequence_count=8)
    check_loss_and_gradient(calibrate_round(tmp_path, options))


@pytest.mark.parametrize(
    ("architecture", "fields", "targets", "message"),
    [
        ("qwen2_moe", EXPERTS | QWEN_EXPERTS, ("down_proj",), "absent in the pool"),
        ("mamba", {}, ("out_proj",), "incompatible with Mamba"),
        ("mamba", {}, ("dt_proj", "in_proj"), "reads the weight of .*dt_proj without its adapter"),
        ("phimoe", EXPERTS, ("router",), "select fewer layers with --target-modules"),
    ],
)
def test_targets_that_peft_treats_differently_are_refused(
    tmp_path, architecture, fields, targets, message
):
    save_model(tmp_path, architecture, **fields)
    with pytest.raises(HearthlineError, match=message):
        calibrate_round(tmp_path, ModelOptions(sequence_length=32, target_modules=targets))


def test_model_that_modifies_its_weights_is_refused_until_that_is_disabled(tmp_path):
    options = ModelOptions(sequence_length=8, batch_sequence_count=8, shard_sequence_count=8)
    save_model(tmp_path, "rwkv", rescale_every=1)
    with pytest.raises(HearthlineError, match=r"modifies its weight rwkv\.blocks\.1\."):
        calibrate_round(tmp_path, options)
    save_model(tmp_path, "rwkv", rescale_every=0)
    check_shared_passes(calibrate_round(tmp_path, options))


def test_tensor_that_peft_skips_is_an_error():
    tiny = get_tiny_round()
    config = build_lora_config(replace(tiny.spec, target_modules=("q_proj",)))
    model = peft.get_peft_model(load_base_model(tiny.base_directory), config)
    with pytest.raises(HearthlineError, match="PEFT does not load the adapter tensor"):
        set_peft_adapter(model, tiny.spec, tiny.adapter)


def test_base_files_cannot_name_a_pickle_an_adapter_or_a_quantizer(tmp_path):
    model = load_base_model(get_preset_directory("tiny"))
    model.config.save_pretrained(tmp_path)
    torch.save(model.state_dict(), tmp_path / "weights.model")
    index = {"metadata": {}, "weight_map": dict.fromkeys(model.state_dict(), "weights.model")}
    for name, content, message in [
        ("model.safetensors.index.json", index, r"names 'weights\.model'"),
        ("config.json", {"text_config": {"quantization_config": {}}}, "is quantized"),
        ("adapter_config.json", {}, r"has an adapter_config\.json"),
    ]:
        (tmp_path / name).write_text(json.dumps(content))
        with pytest.raises(HearthlineError, match=message):
            load_base_model(tmp_path)


def test_stand_in_matches_peft_and_has_updates_of_two_megabytes():
    options = replace(
        PRESETS["stand-in"], batch_sequence_count=8, shard_sequence_count=8, sequence_length=32
    )
    scoring_round = calibrate_round(get_preset_directory("stand-in"), options)
    check_loss_and_gradient(scoring_round)
    assert 2.0e6 < build_update_header(scoring_round.spec, 64)[1] < 2.3e6


@pytest.mark.parametrize("preset", PRESETS)
def test_preset_token_ids_are_utf8_bytes(preset):
    tokenizer = transformers.AutoTokenizer.from_pretrained(get_preset_directory(preset))
    text = "def größe():\r\n\treturn '\0Ā日本'"
    assert tokenizer.encode(text) == list(text.encode())
    assert tokenizer.decode(list(text.encode())) == text


def test_non_finite_loss_is_the_maximum():
    tiny = get_tiny_round()
    assert tiny.network.compute_loss(tiny.adapter * np.nan, tiny.batch) == MAX_LOSS * LOSS_SCALE


def test_norm_is_exact():
    values = np.random.default_rng(0).choice(np.int16([-32768, 32767, 1]), 10**7 + 1)
    assert compute_update_norm(values) == math.isqrt(np.square(values, dtype=np.int64).sum())


@pytest.mark.parametrize("max_norm", [1000, 123_456, 10**9])
def test_quantized_update_fits_the_limit_and_keeps_its_direction(max_norm):
    spec = get_tiny_round().spec
    for seed in range(10):
        difference = 1e30 * np.random.default_rng(seed).standard_normal(spec.value_count, "f4")
        values = quantize_update(spec, difference, max_norm)
        assert compute_update_norm(values) <= max_norm
        assert np.corrcoef(values, difference)[0, 1] > 0.99


def test_bad_adapters_are_refused():
    tiny = get_tiny_round()
    with pytest.raises(HearthlineError, match="NaN"):
        quantize_update(tiny.spec, tiny.adapter * np.nan, 1000)
    with pytest.raises(HearthlineError, match="shape"):
        quantize_update(tiny.spec, tiny.adapter[1:], 1000)
    state_dict = unflatten_adapter(tiny.spec, tiny.adapter)
    name, _ = state_dict.popitem()
    with pytest.raises(HearthlineError, match=f"{name} is absent"):
        flatten_adapter(tiny.spec, state_dict)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"target_modules": ("query",)}, "'query' not found; the model has down_proj"),
        ({"sequence_length": 2049}, "exceeds the model's limit of 2048"),
        ({"rank": 0}, "rank must be greater than 0"),
        ({"learning_rate": 10.0}, "learning_rate"),
    ],
)
def test_bad_options_are_refused(fields, message):
    with pytest.raises(HearthlineError, match=message):
        calibrate_round(get_preset_directory("tiny"), ModelOptions(**fields))


def test_bad_directory_and_device_are_refused(tmp_path):
    tiny = get_tiny_round()
    with pytest.raises(HearthlineError, match="cannot load"):
        Network(tiny.spec, tmp_path)
    with pytest.raises(HearthlineError, match="device 'gpu'"):
        Network(tiny.spec, tiny.base_directory, device="gpu")


def test_consecutive_losses_of_one_adapter_merge_it_once(monkeypatch):
    tiny = get_tiny_round()
    network, adapter = Network(tiny.spec, tiny.base_directory), tiny.adapter + np.float32(0.01)
    monkeypatch.setattr(network, "merge_adapter", Mock(wraps=network.merge_adapter))
    for merge_count in (1, 2):
        adapter *= 2  # in place, as a child's shared memory changes
        for rows in np.split(tiny.batch[:4], 2):
            expected = tiny.network.compute_loss(adapter, rows) / LOSS_SCALE
            assert compute_merged_loss(network, adapter, rows) == pytest.approx(expected, abs=1e-4)
        assert network.merge_adapter.call_count == merge_count
