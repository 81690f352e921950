"""Real validators in a round whose commitments leave only the floor of evidence."""

import asyncio

from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.messages import decode_rows
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import start_live_pool
from tests.support.operations import invoke_command
from tests.support.scripted_round import ScriptedRound

COMMIT_COUNT = 55  # all slots for unvetted keys
REVEAL_COUNT = 8


async def run_round(live_pool):
    async with connect_pool(live_pool.urls) as connection:
        round_ = await ScriptedRound(live_pool, connection).prepare_training()
        round_.add_worker("honest")
        for index in range(1, COMMIT_COUNT):
            round_.files[f"forger-{index}"] = round_.files["honest"]
        await round_.open_round()
        await asyncio.gather(*map(round_.send_commit, round_.files))
        status = await connection.coordinator.get_status()
        while status.phase == "commit" or status.round_number < round_.number:
            status = await connection.coordinator.get_status(status.version)
        await asyncio.gather(*map(round_.send_reveal, list(round_.files)[:REVEAL_COUNT]))
        await round_.wait_for_record()
        return round_


def test_unrevealed_commitments_do_not_hide_false_gains(tmp_path):
    options = {"shard_sequence_count": 16, "batch_sequence_count": 8}
    scoring = ScoringConfig(gradient_batch_count=2)
    with start_live_pool(
        tmp_path / "pool", options, scoring=scoring, replays_per_validator=1
    ) as live_pool:
        round_ = asyncio.run(run_round(live_pool))
        invoke_command("verify", live_pool.urls[0])
    body = round_.record.body
    honest, *forgers = map(round_.get_result, list(round_.files)[:REVEAL_COUNT])
    assert len(body.updates) == COMMIT_COUNT and body.challenge.rules.row_check_percent == 100
    assert honest.reward and all(result.has_false_row for result in forgers)
    for leaf in body.evidence.leaves:
        shape = (len(leaf.update_indexes), Leaf.column_count)
        for report in leaf.answers.reports:
            assert decode_rows(report.body.values, shape)[:, -1].all()  # a witness for each update
