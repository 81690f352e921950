"""Real storage nodes and validators in a round with previews."""

import asyncio

import pytest

from hearthline.model.adapter import compute_update_norm
from hearthline.protocol.entries import VetWorkers
from hearthline.protocol.scoring.credit import find_failed_test
from hearthline.protocol.scoring.decisions import DeferralReason
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import derive_public_key, start_live_pool
from tests.support.operations import invoke_command
from tests.support.scripted_round import ScriptedRound


async def run_round(live_pool, loses_previews):
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        values = round_.add_worker("honest")
        round_.add_worker("copier", values)
        round_.files["liar"] = round_.files["honest"]
        round_.add_worker("vetted")
        await live_pool.append_entries(VetWorkers((derive_public_key("vetted"),)))
        await round_.open_round()
        await asyncio.gather(*map(round_.send_commit, round_.files))
        status = await connection.coordinator.get_status()
        while status.phase == "commit" or status.round_number < round_.number:
            status = await connection.coordinator.get_status(status.version)
        paused_names = live_pool.pool.list_node_names("validator") if loses_previews else []
        for name in paused_names:
            live_pool.pause_node(name)
        await asyncio.gather(*map(round_.send_reveal, round_.files))
        if loses_previews:
            for node in live_pool.pool.config.storage:  # only its memory has previews this small
                live_pool.restart_node(node.name)
        for name in paused_names:
            live_pool.resume_node(name)
        await round_.wait_for_record()
        return round_, values


@pytest.mark.parametrize("loses_previews", [False, True])
def test_previews_alone_separate_honest_work_from_copies(tmp_path, loses_previews):
    options = {"rank": 320, "shard_sequence_count": 16, "batch_sequence_count": 16}
    parameters = {"min_preview_update_size": 1, "replays_per_validator": 1}
    parameters["scoring"] = ScoringConfig(evaluation_budget=8)  # screens no vetted key
    with start_live_pool(tmp_path / "pool", options, **parameters) as live_pool:
        round_, values = asyncio.run(run_round(live_pool, loses_previews))
        invoke_command("verify", live_pool.urls[0])
    honest, copier, liar, vetted = map(round_.get_result, round_.files)
    rules = round_.record.body.challenge.rules  # a replay may also have judged one of the updates
    failures = [find_failed_test(rules, item.measurement, 16, False) for item in (honest, copier)]
    assert failures == [None, DeferralReason.NOT_FROM_SHARD]
    assert honest.preview_digest and honest.measurement.norm == compute_update_norm(values)
    assert honest.reward and not copier.reward and not copier.has_false_row
    assert liar.has_false_row
    assert vetted.preview_digest and vetted.reward and not vetted.is_screened
    assert vetted.measurement.gain == pytest.approx(honest.measurement.gain, rel=0.5)
