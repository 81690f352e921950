"""Regression tests for failures that other training pools and adapter tools have had.

The docstring of each test describes the failure. All tests read three rounds of one real pool.
"""

import asyncio
import pickle

import numpy as np
import peft
import pytest
import safetensors.numpy
import safetensors.torch
import torch
from msgspec.structs import replace

from hearthline.model.adapter import build_lora_config, dequantize_update, unflatten_adapter
from hearthline.model.network import MAX_LOSS, Network, load_base_model
from hearthline.model.scorer import RoundScorer
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.crypto import hash_tagged, sign_message
from hearthline.protocol.entries import RetireValidator
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.credit import judge_update
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE
from hearthline.worker.connection import connect_pool
from hearthline.worker.round import TrainingRound
from tests.support.live_pool import (
    VALIDATOR_NAMES,
    derive_key,
    derive_public_key,
    run_command,
    start_live_pool,
)
from tests.support.scripted_round import ScriptedRound

DTYPES = {"float32": torch.float32, "float16": torch.float16, "bfloat16": torch.bfloat16}


def build_training_round(round_):
    """Return the API's view of `round_`. Only `reference` of the opening is read."""
    return TrainingRound(round_.spec, round_.pool.genesis, "", round_.adapter, None, 0.0)


def build_peft_model(round_, adapter_name="default", **settings):
    config = build_lora_config(round_.spec)
    vars(config).update(settings)
    return peft.get_peft_model(load_base_model(round_.base_directory), config, adapter_name)


def save_adapter(round_, directory, tensors):
    build_lora_config(round_.spec).save_pretrained(directory)
    safetensors.torch.save_file(tensors, directory / "adapter_model.safetensors")
    return directory


def draw_noise(round_):
    noise = np.random.default_rng(round_.number).standard_normal(round_.spec.value_count)
    return noise * round_.max_norm / 2 / np.linalg.norm(noise)


def sign_with_key(round_, name, message, **changes):
    return sign_message(derive_key(name), round_.pool.pool_id, replace(message.body, **changes))


def add_saved_adapter_workers(round_, directory):
    for name, dtype in DTYPES.items():
        trained = round_.adapter + dequantize_update(round_.spec, round_.train_update(name)[0])
        tensors = unflatten_adapter(round_.spec, trained)
        tensors = {key: tensor.to(dtype, copy=True) for key, tensor in tensors.items()}
        save_adapter(round_, directory, tensors)
        round_.add_worker(name, build_training_round(round_).compute_update(directory))


def add_invalid_files(round_):
    spec, data = round_.spec, round_.files["original"]
    shape = f'"shape":[{spec.shard_sequence_count},{spec.sequence_length}]'.encode()
    flat_shape = f'"shape":[{spec.shard_sequence_count * spec.sequence_length}]'.encode()
    values, proof = round_.train_update("overclaim", spec.training_batch_size)
    padded_proof = np.resize(proof, (spec.shard_sequence_count, spec.sequence_length))
    round_.files |= {
        "wrong-shape": data.replace(shape, flat_shape.ljust(len(shape)), 1),
        "wrong-name": data.replace(b'"proof"', b'"other"', 1),
        "pickle": pickle.dumps({"update": [0]}).ljust(len(data)),
        "huge-header": (2**60).to_bytes(8, "little") + data[8:],
        "reserialized": safetensors.numpy.save(safetensors.numpy.load(data)),
        "overclaim": encode_update(spec, values, padded_proof),
    }


async def run_first_round(round_, live_pool, directory):
    """Every kind of worker takes part, and the validator set changes before the reveals."""
    coordinator, value_count = round_.connection.coordinator, round_.spec.value_count
    original = round_.add_worker("original")
    round_.add_worker("copy", original + (np.arange(value_count) % 2))
    round_.add_worker("saturated", np.full(value_count, -(2**15)))
    round_.add_worker("zeros-then-noise", np.zeros(value_count))
    round_.add_worker("swap-after-commit", draw_noise(round_))
    round_.add_worker("swap-after-reveal", draw_noise(round_)[::-1])
    add_saved_adapter_workers(round_, directory)
    add_invalid_files(round_)
    await round_.open_round()
    stolen = round_.messages["original"]
    await round_.send_commit(
        "commitment-copier", sign_with_key(round_, "commitment-copier", stolen.commit)
    )
    await round_.send_commit("original")
    await asyncio.gather(*map(round_.send_commit, round_.files))
    await round_.send_request("early seed", coordinator.get_challenge(1))
    await round_.send_request("early score batch", coordinator.get_batch(1, "score"))
    await round_.connection.wait_for_commit_close(1)
    await round_.send_request("early step batch", coordinator.get_batch(1, "step"))
    retirement = RetireValidator(derive_public_key(VALIDATOR_NAMES[0]))
    await live_pool.append_entries(retirement, live_pool.build_deposit("successor"))
    better_file = round_.files["original"]
    await round_.send_reveal("copy")
    await round_.send_reveal(
        "commitment-copier", sign_with_key(round_, "commitment-copier", stolen.reveal), better_file
    )
    await asyncio.gather(*map(round_.send_reveal, round_.files.keys() - {"swap-after-commit"}))
    for name in ("swap-after-commit", "swap-after-reveal"):
        await round_.send_reveal(name, data=better_file)
        await round_.send_reveal(name, round_.sign_file(name, better_file).reveal, better_file)


async def run_noise_round(round_, first_round):
    """One worker submits noise, and another repeats its commitment of the first round."""
    round_.add_worker("zeros-then-noise", draw_noise(round_))
    await round_.open_round()
    old = first_round.messages["original"]
    commit, reveal = (
        sign_with_key(round_, "original", message, round_number=round_.number)
        for message in (old.commit, old.reveal)
    )
    await round_.send_commit("zeros-then-noise")
    await round_.send_commit("original", commit)
    await round_.connection.wait_for_commit_close(round_.number)
    await round_.send_reveal("zeros-then-noise")
    await round_.send_reveal("original", reveal, first_round.files["original"])


async def run_rounds(live_pool, directory):
    rounds = []
    async with connect_pool(live_pool.urls) as connection:
        for _ in range(3):
            round_ = await ScriptedRound(live_pool, connection).prepare_training()
            if rounds:
                await run_noise_round(round_, rounds[0])
            else:
                await run_first_round(round_, live_pool, directory)
            await round_.wait_for_record()
            round_.model_file = bytes(
                await connection.storage.fetch_blob(round_.record.header.model)
            )
            round_.batches = {}
            for purpose in ("score", "step"):
                batch = await connection.coordinator.get_batch(round_.number, purpose)
                tokens = decode_held_out_batch(round_.spec, round_.opening.data, batch)
                round_.batches[purpose] = tokens
            rounds.append(round_)
    return rounds


@pytest.fixture(scope="module")
def rounds(tmp_path_factory):
    with start_live_pool(tmp_path_factory.mktemp("pool"), commit_window_ms=5_000) as live_pool:
        rounds = asyncio.run(run_rounds(live_pool, tmp_path_factory.mktemp("adapter")))
        assert live_pool.get_exit_codes() == {}
    return rounds


@pytest.fixture
def round_(rounds):
    return rounds[0]


def measure_files(round_, network, names):
    scorer = RoundScorer(
        network,
        round_.adapter,
        round_.batches["score"],
        round_.record.body.challenge,
        round_.shard_seed,
        round_.training_set,
    )
    count = round_.spec.shard_sequence_count
    updates = [
        (derive_public_key(name), count, round_.derive_nonce(name), round_.files[name])
        for name in names
    ]
    return dict(zip(names, scorer.measure_updates(updates), strict=True))


def assert_refused(round_, name, code):
    assert round_.refusals[name].code == code
    assert round_.get_result(name).reward == 0


def test_finite_weights_that_overflow_earn_zero(round_):
    """Batches with a NaN loss were counted as zero loss, so an overflowing model scored best."""
    spec = replace(round_.spec, scale_exponent=-100)  # the same integers, as huge finite weights
    measurements = measure_files(round_, Network(spec, round_.base_directory), ["original"])
    rules = round_.record.body.challenge.rules
    verdict = judge_update(rules, measurements["original"], spec.shard_sequence_count, False)
    assert verdict == (0, "divergence_too_large")


def test_seeds_have_no_default(rounds):
    """An unset seed fell back to 0, which made the test batches constant and public."""
    batches = [batch.tobytes() for round_ in rounds for batch in round_.batches.values()]
    assert len(set(batches)) == len(batches)
    assert len({round_.record.body.challenge.seed for round_ in rounds}) == len(rounds)
    path = rounds[0].pool.path
    (path / "secret").write_text("")
    assert "secret" in run_command("coordinator", path, "coordinator-0", exit_code=1).stderr


def test_seed_and_batches_are_secret_while_they_could_be_exploited(round_):
    """Workers could derive the test data before they submitted, and overfitted to it."""
    for label in ("early seed", "early score batch", "early step batch"):
        assert round_.refusals[label].code == "not_found"
    seed = round_.record.body.challenge.seed
    assert hash_tagged("round-seed", seed) == round_.opening.seed_digest


@pytest.mark.parametrize("name", ["swap-after-commit", "swap-after-reveal"])
def test_committed_bytes_cannot_be_replaced(round_, name):
    """The committed hash was never checked, so a placeholder was later replaced by the winner."""
    assert_refused(round_, name, "reveal_mismatch")
    assert round_.get_result(name).reveal in (None, round_.messages[name].reveal.body)


def test_commitment_binds_the_worker_and_the_round(rounds):
    """A competitor's published hash could be submitted under another key."""
    assert_refused(rounds[0], "commitment-copier", "reveal_mismatch")
    assert rounds[0].get_result("original").reward > 0
    assert_refused(rounds[1], "original", "reveal_mismatch")


def test_log_order_of_commits_decides_which_update_is_the_copy(round_):
    """Priority followed a time that the copier controlled. Here the copy is uploaded first."""
    assert round_.get_result("copy").zero_reason == "duplicate"
    assert round_.get_result("original").zero_reason is None


def test_zeros_followed_by_noise_earn_zero(rounds):
    """Two negative factors of a running score multiplied into a large positive reward."""
    results = [round_.get_result("zeros-then-noise") for round_ in rounds]
    assert all(result.measurement is not None for result in results)
    assert [(result.reward, result.weight) for result in results] == [(0, 0)] * len(rounds)


def test_extreme_update_does_not_disturb_validators(round_):
    """One update with extreme values hung the validator, and with it everyone's scores."""
    assert round_.get_result("saturated").zero_reason == "norm_too_large"
    assert round_.record.header.jury_count == 0
    assert not any(result.conviction for result in round_.record.body.validators)


@pytest.mark.parametrize("name", ["wrong-shape", "wrong-name"])
def test_tensor_names_and_shapes_are_checked(round_, name):
    """Uploads whose tensors had the wrong shape reached the merge."""
    assert safetensors.numpy.load(round_.files[name])  # a valid file, but not this pool's layout
    assert_refused(round_, name, "malformed")


def test_no_batch_is_empty(rounds):
    """A batch whose labels were all masked gave a NaN loss, which counted against the worker."""
    round_, spec = rounds[0], rounds[0].spec
    shape = (spec.batch_sequence_count, spec.sequence_length)
    assert {batch.shape for other in rounds for batch in other.batches.values()} == {shape}
    separators = np.full(shape, round_.network.model.config.eos_token_id, np.int32)
    assert 0 < round_.network.compute_loss(round_.adapter, separators) < MAX_LOSS * LOSS_SCALE


def test_pickles_are_never_loaded(round_, tmp_path):
    """Validators unpickled the files of anonymous workers."""
    assert_refused(round_, "pickle", "malformed")
    build_peft_model(round_).save_pretrained(tmp_path, safe_serialization=False)
    for path in (tmp_path, tmp_path / "adapter_model.bin"):
        with pytest.raises(HearthlineError, match="holds a pickle"):
            build_training_round(round_).compute_update(path)


def test_every_float_type_is_paid_and_a_false_header_is_refused(round_):
    """A reader without bfloat16 support refused honest files and skipped the norm check."""
    assert all(round_.get_result(name).reward > 0 for name in DTYPES)
    assert_refused(round_, "huge-header", "malformed")


def test_measurements_depend_on_neither_order_nor_uptime(round_):
    """Scoring modified the cached model, so scores drifted until the validator restarted."""
    names = ["original", "saturated", "swap-after-reveal", "zeros-then-noise", "bfloat16"]
    new_network = Network(round_.spec, round_.base_directory)
    measurements = measure_files(round_, new_network, names)
    assert measure_files(round_, round_.network, names[::-1]) == measurements
    tolerance = np.array(round_.record.body.challenge.rules.tolerance)
    for name, measurement in measurements.items():
        errors = np.subtract(measurement, round_.get_result(name).measurement)
        assert (abs(errors) <= tolerance / 16).all()


def test_new_validator_inherits_nothing_from_the_one_it_replaces(round_):
    """Records were keyed by slot, so a key that took a slot mid-round inherited its work."""
    results = round_.record.body.validators
    assert {result.key for result in results} == set(map(derive_public_key, VALIDATOR_NAMES))
    assert sum(result.reward for result in results) == round_.record.header.validator_reward > 0


def test_overstated_work_is_not_paid(round_):
    """Nodes reported their own rewards. The only number a worker states here is its work."""
    result = round_.get_result("overclaim")
    assert (result.reward, result.zero_reason) == (0, "proof_failed")


def test_round_without_an_accepted_update_changes_nothing(rounds):
    """A total weight of zero produced a model of NaNs."""
    header = rounds[1].record.header
    assert (header.reveal_count, header.accepted_count, header.worker_reward) == (1, 0, 0)
    assert rounds[1].model_file == rounds[0].model_file


@pytest.mark.parametrize(
    "rename",
    [None, "_orig_mod.{}".format, lambda name: name.replace(".weight", ".default.weight")],
    ids=["empty", "prefix", "adapter-name"],
)
def test_adapter_without_the_expected_keys_is_refused(round_, tmp_path, rename):
    """An empty adapter, or one with differently named keys, loaded as a no-op without an error."""
    tensors = unflatten_adapter(round_.spec, round_.adapter) if rename else {}
    save_adapter(round_, tmp_path, {rename(name): value.clone() for name, value in tensors.items()})
    with pytest.raises(HearthlineError, match=f"{round_.spec.layout[0].name} is absent"):
        build_training_round(round_).compute_update(tmp_path)


@pytest.mark.parametrize(
    ("settings", "expected"),
    [({"use_rslora": True}, "rsLoRA"), ({"use_dora": True}, "DoRA"), ({"bias": "all"}, "bias=")],
)
def test_lora_variants_are_refused_by_name(round_, tmp_path, settings, expected):
    """Variants with another scaling were merged as plain LoRA, without an error."""
    model = build_peft_model(round_, **settings)
    model.save_pretrained(tmp_path)
    for source in (model, tmp_path):
        with pytest.raises(HearthlineError, match=expected):
            build_training_round(round_).compute_update(source)


def test_published_adapter_has_the_loss_that_validators_measured(round_):
    """Merging into 16-bit base weights changed the loss by more than the winning margin."""
    tensors, header = safetensors.torch.load(round_.model_file), round_.record.header
    assert {tensor.dtype for tensor in tensors.values()} == {torch.float32}
    model = build_peft_model(round_).eval()
    peft.set_peft_model_state_dict(model, tensors)
    tokens = torch.tensor(round_.batches["step"], dtype=torch.int64)
    loss = model(input_ids=tokens, labels=tokens).loss.item() * LOSS_SCALE
    assert header.step > 0
    assert loss == pytest.approx(dict(header.step_losses)[header.step], abs=LOSS_TOLERANCE)
