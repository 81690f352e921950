"""Real validator processes: their work per round, and the checks before they take tasks."""

import asyncio
import json

import pytest

from hearthline.model.network import Network
from hearthline.model.training import count_public_sequences
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.errors import HearthlineError
from hearthline.validator.node import run_validator
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import VALIDATOR_NAMES, start_live_pool
from tests.support.scripted_round import ScriptedRound


@pytest.fixture(scope="module")
def live_pool(tmp_path_factory):
    with start_live_pool(tmp_path_factory.mktemp("live") / "pool") as pool:
        yield pool


async def run_flooded_round(live_pool):
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        round_.add_worker("honest")
        round_.files |= {f"unrevealed-{index}": round_.files["honest"] for index in range(100)}
        await round_.open_round()
        await asyncio.gather(*map(round_.send_commit, round_.files))
        status = await connection.coordinator.get_status()
        while status.phase == "commit" or status.round_number < round_.number:
            status = await connection.coordinator.get_status(status.version)
        await round_.send_reveal("honest")
        await round_.wait_for_record()
        return round_.record


def test_unrevealed_commitments_cost_only_row_gradients_and_a_fixed_number_of_replays(live_pool):
    record = asyncio.run(run_flooded_round(live_pool))
    assert (record.header.commit_count, record.header.paid_count) == (101, 1)
    spec, rules = live_pool.pool.genesis.model, record.body.challenge.rules
    token_count = rules.shared_token_count + rules.tokens_per_update
    token_count += 101 * -(-rules.row_check_percent // 100) * 3 * spec.sequence_length
    parameters, procedure = record.body.opening.parameters, record.body.opening.procedure
    row_count = parameters.replays_per_validator * procedure.shard_sequence_count
    replay_tokens = count_replay_tokens(spec, row_count + count_public_sequences(procedure))
    max_count = 3 * rules.gradient_batch_count + 1 + len(record.header.step_losses)
    for name in VALIDATOR_NAMES:
        live_pool.wait_for_log(name, f"served round {record.header.round_number}")
        lines = (live_pool.pool.get_node_directory(name) / "usage.jsonl").read_text().splitlines()
        usage = json.loads(lines[-1])
        scoring_count = usage["evaluation_count"] - usage["replay_evaluation_count"]
        assert 0 < scoring_count <= min(64, max_count + token_count / spec.batch_token_count)
        assert usage["replay_evaluation_count"] <= replay_tokens / spec.batch_token_count
        assert usage["byte_count"] < 50 * 2 * spec.value_count


def test_round_without_commits_is_served_without_restarts(live_pool):
    number = asyncio.run(live_pool.open_round()).round_number
    live_pool.wait_for_log(VALIDATOR_NAMES[0], f"served round {number}")
    assert "restarting" not in live_pool.get_log_path(VALIDATOR_NAMES[0]).read_text()


class HalfPrecisionNetwork(Network):
    def compute_logits(self, factors, tokens):
        return super().compute_logits(factors, tokens).bfloat16().float()


class HalfPrecisionReplayNetwork(HalfPrecisionNetwork):
    """Only a copy of it, such as the one for replays, loses precision."""

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.original_id = id(self)

    def compute_logits(self, factors, tokens):
        base_class = Network if id(self) == self.original_id else HalfPrecisionNetwork
        return base_class.compute_logits(self, factors, tokens)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"device": "abacus"}, "device 'abacus' is not usable"),
        ({"network_class": HalfPrecisionNetwork}, "self-test failed"),
        ({"network_class": HalfPrecisionReplayNetwork}, "does not reproduce"),
    ],
)
async def test_validator_exits_on_a_device_that_would_cost_stake(
    live_pool, tmp_path, options, message
):
    validator = run_validator(
        live_pool.urls, tmp_path, cache_directory=tmp_path / "cache", **options
    )
    with pytest.raises(HearthlineError, match=message):
        await asyncio.wait_for(validator, 120)
