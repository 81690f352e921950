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
from hearthline.model.scorer import UpdateScorer, compute_batch_gradient
from hearthline.pool.held_out import decode_held_out_batch
from hearthline.protocol.arithmetic.merge import compute_mean
from hearthline.protocol.crypto import hash_tagged, sign_message
from hearthline.protocol.entries import RetireValidator
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.credit import compute_credit
from hearthline.protocol.scoring.decisions import Standing
from hearthline.protocol.scoring.measurements import LOSS_SCALE
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE
from hearthline.protocol.training.procedure import TrainingConfig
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
    """Return the API's view of `round_`."""
    return TrainingRound(round_.spec, round_.opening, "", round_.adapter, None, 0.0)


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
    scale = round_.opening.procedure.update_scale
    for name, dtype in DTYPES.items():
        trained = round_.adapter + dequantize_update(round_.spec, round_.train_update(name)) / scale
        tensors = unflatten_adapter(round_.spec, trained)
        tensors = {key: tensor.to(dtype, copy=True) for key, tensor in tensors.items()}
        save_adapter(round_, directory, tensors)
        round_.add_worker(name, build_training_round(round_).compute_update(directory))


def add_invalid_files(round_):
    spec, data = round_.spec, round_.files["original"]
    shape = f'"shape":[{spec.value_count}]'.encode()
    other_shape = f'"shape":[1,{spec.value_count}]'.encode()
    header_size = int.from_bytes(data[:8], "little")
    header = data[8 : 8 + header_size].replace(shape, other_shape).rstrip().ljust(header_size)
    batch_size = round_.opening.procedure.training_batch_size
    round_.add_worker("overclaim", round_.train_update("overclaim", batch_size))
    round_.files |= {
        "wrong-shape": len(header).to_bytes(8, "little") + header + data[8 + header_size :],
        "wrong-name": data.replace(b'"update"', b'"others"', 1),
        "pickle": pickle.dumps({"update": [0]}).ljust(len(data)),
        "huge-header": (2**60).to_bytes(8, "little") + data[8:],
        "reserialized": safetensors.numpy.save(safetensors.numpy.load(data)),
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
    await round_.reserve_slot("commitment-copier")
    stolen = round_.messages["original"]
    await round_.send_commit(
        "commitment-copier",
        sign_with_key(round_, "commitment-copier", stolen.commit),
        stolen.declarations,
    )
    await round_.send_commit("original")
    await asyncio.gather(*map(round_.send_commit, round_.files))
    await round_.send_request("early seed", coordinator.get_challenge(1))
    await round_.send_request("early score batch", coordinator.get_batch(1, "score"))
    await round_.connection.home.wait_for_commit_close(1)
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
    await round_.reserve_slot("original")
    old = first_round.messages["original"]
    commit, reveal = (
        sign_with_key(round_, "original", message, round_number=round_.number)
        for message in (old.commit, old.reveal)
    )
    await round_.send_commit("zeros-then-noise")
    await round_.send_commit("original", commit, old.declarations)
    await round_.connection.home.wait_for_commit_close(round_.number)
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
            round_.batches = []
            indexes = range(len(round_.record.body.score_batches))
            for purpose, index in [*(("score", index) for index in indexes), ("step", 0)]:
                batch = await connection.coordinator.get_batch(round_.number, purpose, index)
                round_.batches.append(
                    decode_held_out_batch(round_.spec, round_.opening.data, batch)
                )
            rounds.append(round_)
    return rounds


@pytest.fixture(scope="module")
def rounds(tmp_path_factory):
    training = TrainingConfig(mode="open")  # so that no replay backs up the checks of a round
    path = tmp_path_factory.mktemp("pool")
    with start_live_pool(path, commit_window_ms=5_000, training=training) as live_pool:
        rounds = asyncio.run(run_rounds(live_pool, tmp_path_factory.mktemp("adapter")))
        assert live_pool.get_exit_codes() == {}
    return rounds


@pytest.fixture
def round_(rounds):
    return rounds[0]


def measure_files(round_, network, names):
    challenge, batches = round_.record.body.challenge, round_.batches[:-1]
    gradients = [
        compute_batch_gradient(round_.network, round_.adapter, batch, challenge.rules)
        for batch in batches
    ]
    gradient = compute_mean(np.sum(gradients, axis=0), len(gradients))
    scorer = UpdateScorer(network, round_.adapter, challenge, batches[0], gradient)
    return {
        name: scorer.measure_update(round_.derive_shard(name), round_.files[name]) for name in names
    }


def assert_refused(round_, name, code):
    assert round_.refusals[name].code == code
    assert round_.get_result(name).reward == 0


def test_finite_weights_that_overflow_earn_zero(round_):
    """Batches with a NaN loss were counted as zero loss, so an overflowing model scored best."""
    spec = replace(round_.spec, scale_exponent=-100)  # the same integers, as huge finite weights
    measurements = measure_files(round_, Network(spec, round_.base_directory), ["original"])
    rules = round_.record.body.challenge.rules
    findings = {"has_false_row": False, "standing": Standing.UNVETTED, "verdict": None}
    replayed, unreplayed = (
        compute_credit(
            replace(rules, is_training_open=is_open),
            measurements["original"],
            rules.shard_sequence_count,
            is_certified=True,
            **findings,
        )
        for is_open in (False, True)
    )
    assert (replayed.deferral_reason, replayed.weight) == ("harmful", 0)
    assert (unreplayed.zero_reason, unreplayed.credit, unreplayed.weight) == ("harmful", 0, 0)


def test_seeds_have_no_default(rounds):
    """An unset seed fell back to 0, which made the test batches constant and public."""
    batches = [batch.tobytes() for round_ in rounds for batch in round_.batches]
    assert len(set(batches)) == len(batches)
    assert len({round_.record.body.challenge.seed for round_ in rounds}) == len(rounds)
    path = rounds[0].pool.path
    (path / "secret").write_text("")
    assert "secret" in run_command("coordinator", path, "coordinator-0", exit_code=1).stderr


def test_seed_and_batches_are_secret_while_they_could_be_exploited(round_):
    """Workers could derive the test data before they submitted, and overfitted to it."""
    for label in ("early seed", "early score batch", "early step batch"):
        assert round_.refusals[label].code == "not_found"
    seed = round_.record.body.seed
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


def test_shard_decides_which_update_is_the_copy(round_):
    """Priority followed a time that the copier controlled. Here the copy is uploaded first."""
    assert round_.get_result("copy").zero_reason == "not_from_shard"
    assert round_.get_result("original").zero_reason is None


def test_zeros_followed_by_noise_earn_zero(rounds):
    """Two negative factors of a running score multiplied into a large positive reward."""
    results = [round_.get_result("zeros-then-noise") for round_ in rounds]
    assert all(result.measurement is not None for result in results)
    assert [(result.reward, result.weight) for result in results] == [(0, 0)] * len(rounds)


def test_extreme_update_does_not_disturb_validators(round_):
    """One update with extreme values hung the validator, and with it everyone's scores."""
    assert round_.get_result("saturated").zero_reason == "invalid"
    assert round_.record.header.jury_count == 0
    assert not any(result.suspension_reason for result in round_.record.body.validators)


@pytest.mark.parametrize("name", ["wrong-shape", "wrong-name"])
def test_tensor_names_and_shapes_are_checked(round_, name):
    """Uploads whose tensors had the wrong shape reached the merge."""
    assert safetensors.numpy.load(round_.files[name])  # a valid file, but not this pool's layout
    assert_refused(round_, name, "malformed")


def test_no_batch_is_empty(rounds):
    """A batch whose labels were all masked gave a NaN loss, which counted against the worker."""
    round_, spec = rounds[0], rounds[0].spec
    shape = (spec.batch_sequence_count, spec.sequence_length)
    assert {batch.shape for other in rounds for batch in other.batches} == {shape}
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
    assert (result.reward, result.zero_reason) == (0, "not_from_shard")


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
    tokens = torch.tensor(round_.batches[-1], dtype=torch.int64)
    loss = model(input_ids=tokens, labels=tokens).loss.item() * LOSS_SCALE
    assert header.step > 0
    assert loss == pytest.approx(dict(header.step_losses)[header.step], abs=LOSS_TOLERANCE)
