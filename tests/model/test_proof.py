"""Shard proofs: forgeries, and recording inside a user's own PEFT loop."""

import numpy as np
import peft
import pytest
import torch
from transformers import AutoModelForCausalLM

from hearthline.model.adapter import (
    build_lora_config,
    flatten_adapter,
    quantize_update,
    unflatten_adapter,
)
from hearthline.model.proof import ProofRecorder
from hearthline.model.training import train_difference
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.measurements import ZeroReason
from tests.support.scoring import SHARD_SEED, build_key, get_tiny_round, train_tiny_worker


@pytest.mark.parametrize("update_count", [12, 350, 1750])
def test_forged_proofs_fail(update_count):
    tiny, rng = get_tiny_round(), np.random.default_rng(0)
    original_key, values, original_proof = train_tiny_worker(0)
    updates = []
    for key in map(build_key, range(1, 21)):
        proofs = [
            original_proof,
            0 * original_proof,
            rng.integers(256, size=original_proof.shape, dtype=np.uint8),
            tiny.compute_proof(original_key, tiny.get_shard(key, 8)),  # cached for another key
        ]
        updates += [tiny.build_update(key, values, proof) for proof in proofs]
    assert set(tiny.judge_updates(updates, update_count=update_count)) == {ZeroReason.PROOF_FAILED}


def test_proof_of_other_text_fails():
    tiny, values = get_tiny_round(), train_tiny_worker(0)[1]
    updates = [
        tiny.build_update(key, values, tiny.compute_proof(key, tiny.batch[:8]))
        for key in map(build_key, range(20))
    ]
    assert set(tiny.judge_updates(updates)) == {ZeroReason.PROOF_FAILED}


def test_recording_does_not_change_the_update():
    tiny = get_tiny_round()
    key, values, _ = train_tiny_worker(0)
    difference = train_difference(tiny.network, tiny.adapter, tiny.get_shard(key))
    expected = quantize_update(tiny.spec, difference, tiny.reference.max_update_norm)
    np.testing.assert_array_equal(values, expected)


@pytest.mark.parametrize("variant", ["plain", "checkpointing", "bfloat16"])
def test_update_from_a_peft_loop_is_paid(variant):
    tiny, key = get_tiny_round(), build_key("peft")
    base = AutoModelForCausalLM.from_pretrained(tiny.base_directory, dtype=torch.float32)
    if variant == "checkpointing":
        base.gradient_checkpointing_enable()
    model = peft.get_peft_model(base, build_lora_config(tiny.spec)).train()
    peft.set_peft_model_state_dict(model, unflatten_adapter(tiny.spec, tiny.adapter))
    optimizer = torch.optim.AdamW(model.parameters(), tiny.spec.learning_rate)
    with ProofRecorder(model, SHARD_SEED, key) as recorder:
        for tokens in torch.tensor(tiny.get_shard(key)).long().split(10):
            with torch.autocast("cpu", enabled=variant == "bfloat16"):
                loss = model(input_ids=tokens, labels=tokens).loss
            loss.backward()
            optimizer.step()
            optimizer.zero_grad()
            with torch.no_grad():
                model(input_ids=tokens[:1, :5])
    difference = flatten_adapter(tiny.spec, peft.get_peft_model_state_dict(model)) - tiny.adapter
    values = quantize_update(tiny.spec, difference, tiny.reference.max_update_norm)
    assert tiny.judge_updates([tiny.build_update(key, values, recorder.get_proof())]) == [None]


def test_recorder_reports_misuse():
    tiny = get_tiny_round()
    with ProofRecorder(tiny.network.model, SHARD_SEED, build_key(0)) as recorder:
        with pytest.raises(HearthlineError, match="no training pass"):
            recorder.get_proof()
        for length in (8, 16):
            tiny.network.compute_gradient(tiny.adapter, tiny.batch[:1, :length])
    with pytest.raises(HearthlineError, match=r"lengths \[8, 16\]"):
        recorder.get_proof()


def test_proof_fails_under_another_shard_nonce():
    tiny = get_tiny_round()
    key, count, nonce, data = tiny.build_update(*train_tiny_worker(0))
    updates = [(key, count, nonce, data), (key, count, nonce + 1, data)]
    assert tiny.judge_updates(updates) == [None, ZeroReason.PROOF_FAILED]
