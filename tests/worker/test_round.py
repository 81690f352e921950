"""Adapter conversion and the time budget of a TrainingRound."""

import json
from types import SimpleNamespace

import numpy as np
import peft
import pytest
import torch

from hearthline.client.assets import link_base_files
from hearthline.model.adapter import build_lora_config, compute_update_norm
from hearthline.model.network import load_base_model
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.tokens import UNSCORED_FLAG
from hearthline.protocol.training.procedure import ScheduleState
from hearthline.protocol.training.schedule import compute_procedure
from hearthline.worker.round import TrainingRound
from tests.support.pools import create_tiny_pool


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    return create_tiny_pool(tmp_path_factory.mktemp("pool"))


@pytest.fixture
def training_round(pool):
    configuration = pool.genesis.configuration
    procedure = compute_procedure(configuration.parameters, ScheduleState(rate_factor=0.5))
    opening = SimpleNamespace(reference=configuration.reference, procedure=procedure)
    spec, rng = pool.genesis.model, np.random.default_rng(0)
    adapter = rng.standard_normal(spec.value_count, np.float32) / 10
    shard = rng.integers(100, size=(10, spec.sequence_length), dtype=np.int32)
    return TrainingRound(spec, opening, "0" * 64, adapter, shard, float("inf"))


def build_model(pool, adapter_name="default", **settings):
    spec = pool.genesis.model
    config = build_lora_config(spec)
    vars(config).update(settings)
    base_model = load_base_model(link_base_files(spec.base_files, pool.public_directory))
    return peft.get_peft_model(base_model, config, adapter_name)


def add_to_adapter(model, value):
    for parameter in model.parameters():
        if parameter.requires_grad:
            parameter.data += value


@pytest.mark.parametrize("dtype", [torch.float32, torch.float16, torch.bfloat16])
def test_rounding_of_the_initial_adapter_is_not_an_update(pool, training_round, tmp_path, dtype):
    model = build_model(pool).to(dtype)
    training_round.load_adapter(model)
    model.save_pretrained(tmp_path)
    assert not training_round.compute_update(model).any()
    assert not training_round.compute_update(tmp_path).any()


def test_adapter_name_and_training_settings_do_not_matter(pool, training_round):
    model = build_model(pool, "custom", lora_dropout=0.1, init_lora_weights="gaussian")
    training_round.load_adapter(model)
    add_to_adapter(model, 3 * 2.0**-training_round.spec.scale_exponent)
    assert (training_round.compute_update(model) == 6).all()


def test_large_update_is_scaled_to_the_norm_limit(pool, training_round):
    model = build_model(pool)
    add_to_adapter(model, 10.0)
    limit = training_round.opening.reference.max_update_norm
    assert 0.99 * limit < compute_update_norm(training_round.compute_update(model)) <= limit


@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        ({"r": 3}, "unsupported rank: the adapter has r=3"),
        ({"lora_alpha": 3}, "unsupported alpha"),
        ({"alpha_pattern": {"q_proj": 3}}, "alpha_pattern"),
        ({"init_lora_weights": "pissa"}, "init_lora_weights='pissa'"),
        ({"modules_to_save": ["norm"]}, "modules_to_save"),
        ({"target_modules": {"q_proj"}}, "is absent in the state dict"),
    ],
)
def test_incompatible_model_is_refused_before_training(pool, training_round, settings, expected):
    with pytest.raises(HearthlineError, match=expected):
        training_round.load_adapter(build_model(pool, **settings))


def test_invalid_values_and_sources_are_refused(pool, training_round, tmp_path):
    model = build_model(pool)
    add_to_adapter(model, float("nan"))
    for source, expected in [
        (model, "NaN"),
        (build_model(pool).double(), "dtype torch.float64"),
        (model.state_dict(), "expected a PeftModel"),
        (tmp_path, "adapter_config.json"),
    ]:
        with pytest.raises(HearthlineError, match=expected):
            training_round.compute_update(source)


def test_unknown_variant_in_a_saved_configuration_is_refused(pool, training_round, tmp_path):
    build_model(pool).save_pretrained(tmp_path)
    path = tmp_path / "adapter_config.json"
    config = json.loads(path.read_text()) | {"unused_option": None, "use_new_variant": True}
    path.write_text(json.dumps(config), encoding="utf-8-sig")
    with pytest.raises(HearthlineError, match="use_new_variant=True"):
        training_round.compute_update(tmp_path)


def test_batches_cover_the_shard_in_order(training_round):
    batches = list(training_round.iterate_batches(4))
    assert [len(batch) for batch in batches] == [4, 4, 2]
    assert (torch.cat(batches).numpy() == training_round.shard).all()


def test_inputs_have_plain_token_ids_and_no_labels_for_prompts(training_round):
    expected = training_round.tokens.copy()
    training_round.tokens[:, :5] |= UNSCORED_FLAG
    (inputs,) = training_round.iterate_inputs(10)
    assert np.array_equal(inputs["input_ids"], expected)
    expected[:, :5] = -100
    assert np.array_equal(inputs["labels"], expected)
