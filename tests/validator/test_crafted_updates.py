"""Crafted updates against real validators that differ in threads, kernels and rounding.

The attacker here knows the held-out data, and alone supplies the mean of round 2. Its keys for that
are reference workers, which stand for vetted keys that a sample has missed.
"""

import asyncio
from functools import partial

import numpy as np
import pytest

from hearthline.model.slices import draw_slice
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.protocol.arithmetic.merge import apply_step
from hearthline.protocol.arithmetic.tensors import encode_update
from hearthline.protocol.entries import SetPaused
from hearthline.protocol.records import derive_challenge_seed
from hearthline.protocol.scoring.measurements import ScoringConfig, ZeroReason
from hearthline.protocol.scoring.rules import plan_evidence
from hearthline.protocol.training.procedure import TrainingConfig
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import LivePool, derive_public_key
from tests.support.operations import invoke_command
from tests.support.pools import build_test_parameters, create_tiny_pool
from tests.support.scripted_round import ScriptedRound
from tests.support.unstable_updates import PerturbedNetwork, cancel_layer_output

VALIDATOR_OPTIONS = {
    "pinned-kernels": {},
    "fastest-kernels": {"thread_count": 2},
    "device-1": {"network_class": partial(PerturbedNetwork, 1)},
    "device-2": {"network_class": partial(PerturbedNetwork, 2)},
}
DECLARED_GAINS = {"zero-spread": [2**31 - 1], "extreme-spread": [-(2**31), 2**31 - 1]}
MEAN_NAMES = ("mean-1", "mean-2")  # a single update would be replayed before the merge
PARAMETERS = build_test_parameters(
    quorum_size=len(VALIDATOR_OPTIONS),  # every report counts, however slow the machine is
    commit_window_ms=8_000,
    reveal_window_ms=5_000,
    replays_per_validator=1,  # covers one update
    reference_workers=tuple(map(derive_public_key, MEAN_NAMES)),
    step_candidates=(1000,),
    momentum=0,
    scoring=ScoringConfig(gradient_batch_count=1),
    training=TrainingConfig(schedule="constant"),
)


def read_batches(round_):
    """Return the score batch and the step batch of `round_`, and the next round's score batch."""
    spec, pool = round_.spec, round_.pool
    path = pool.held_out_directory / pool.genesis.data.held_out_digest
    shape = (spec.batch_sequence_count, spec.sequence_length)
    return list(read_held_out_tokens(path, 2 * round_.number + 1, shape))[-3:]


def prepare_unstable_slice(round_):
    plan = plan_evidence(round_.spec, round_.opening.parameters, len(VALIDATOR_OPTIONS), 3)
    shape = (plan.slice_sequence_count, plan.slice_length)
    tokens = draw_slice(read_batches(round_)[0], derive_challenge_seed(round_.round_seed), *shape)
    values, token = round_.train_update("crafted") // 4 * 3, np.bincount(tokens[:, 0]).argmax()
    for layer_index in range(2):
        values = cancel_layer_output(
            round_.network, round_.adapter, values, token, 0.45 * round_.max_norm, layer_index
        )
    round_.add_worker("crafted", values)
    round_.add_worker("saturated", np.full(round_.spec.value_count, -32768))
    round_.add_worker("honest")


def prepare_unstable_mean(round_):
    """Make one leading token of the step batch and the next round unstable, at a lower loss."""
    network, adapter = round_.network, round_.adapter
    trained = sum(round_.train_update(name) // 8 * 5 for name in MEAN_NAMES)
    _, step_batch, next_batch = read_batches(round_)
    for token in sorted({*step_batch[:, 0]} & {*next_batch[:, 0]}, reverse=True):
        values = cancel_layer_output(network, adapter, trained, token, 0.4 * round_.max_norm, 0)
        loss = network.compute_loss(apply_step(round_.spec, adapter, values, 1000), step_batch)
        if loss < 0.998 * network.compute_loss(adapter, step_batch):
            return [round_.add_worker(name, values) for name in MEAN_NAMES]
    pytest.fail("no crafted update lowers the loss")


def prepare_equal_updates(round_):
    """Copy an honest update with true, constant and extreme declarations, and add zero updates."""
    values = round_.add_worker("honest")
    for name, factor in {"copy": 1, "negated": -1, "zero-1": 0, "zero-2": 0}.items():
        round_.add_worker(name, factor * values)
    row_count = round_.opening.procedure.shard_sequence_count
    for name, gains in DECLARED_GAINS.items():
        row_gains = np.resize(np.int32(gains), row_count)
        round_.files[name] = encode_update(round_.spec, values, row_gains)
    round_.files["same-file"] = round_.files["honest"]


async def run_round(live_pool, prepare_workers):
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        prepare_workers(round_)
        await round_.open_round()
        await asyncio.gather(*map(round_.send_commit, round_.files))
        await connection.home.wait_for_commit_close(round_.number)
        await asyncio.gather(*map(round_.send_reveal, round_.files))
        await round_.wait_for_record()
        assert round_.record.header.reveal_count == len(round_.files)
        return round_


@pytest.fixture(scope="module")
def rounds(tmp_path_factory):
    pool = create_tiny_pool(
        tmp_path_factory.mktemp("crafted") / "pool",
        parameters=PARAMETERS,
        secret=bytes(32),
        model_options={"batch_sequence_count": 32, "learning_rate": 0.0025},
    )
    with LivePool(pool) as live_pool:
        live_pool.preload_torch()
        live_pool.start_servers()
        for name, options in VALIDATOR_OPTIONS.items():
            directory = live_pool.create_key_directory(name)
            live_pool.start_validator(name, directory=directory, **options)
        for name in VALIDATOR_OPTIONS:
            live_pool.wait_for_log(name, "self-test passed")
        deposits = map(live_pool.build_deposit, VALIDATOR_OPTIONS)
        asyncio.run(live_pool.append_entries(SetPaused(True), *deposits))
        preparations = (
            prepare_unstable_slice,
            prepare_unstable_mean,
            lambda round_: round_.add_worker("honest"),
            prepare_equal_updates,
        )
        results = [asyncio.run(run_round(live_pool, item)) for item in preparations]
        invoke_command("verify", live_pool.urls[0])
    return results


def test_no_validator_is_slashed_and_disputes_are_bounded(rounds):
    for round_ in rounds:
        assert not any(result.slashed for result in round_.record.body.validators)
        assert round_.record.header.jury_count <= len(VALIDATOR_OPTIONS)


def test_unstable_divergence_opens_no_dispute_and_harms_no_other_update(rounds):
    assert not rounds[0].record.header.jury_count and not rounds[0].get_result("crafted").weight
    assert rounds[0].get_result("saturated").zero_reason is ZeroReason.INVALID
    assert rounds[0].get_result("honest").reward


def test_unstable_published_model_costs_no_honest_worker_or_validator_its_pay(rounds):
    assert rounds[1].record.header.step
    assert rounds[2].get_result("honest").weight and rounds[2].get_result("honest").reward
    assert not rounds[2].record.header.jury_count
    for round_ in rounds:
        assert not any(result.suspension_reason for result in round_.record.body.validators)


def test_only_crafted_updates_fail_their_audits(rounds):
    audits = [audit for round_ in rounds for audit in round_.record.body.audits]
    key = derive_public_key("honest")
    assert audits and all(audit.is_passed == (audit.target.shard.worker == key) for audit in audits)


def test_equal_values_have_one_weight_whatever_their_declarations(rounds):
    names = ("honest", "copy", "same-file", *DECLARED_GAINS)
    assert [name for name in names if rounds[3].get_result(name).weight] == ["honest"]
    assert rounds[3].get_result("honest").reward
    assert not any(rounds[3].get_result(name).reward for name in DECLARED_GAINS)
