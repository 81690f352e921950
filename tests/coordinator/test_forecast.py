"""`pool forecast` on a pool whose rounds outlast their windows."""

import asyncio

from hearthline.coordinator.round_lengths import compute_overhead_ms
from tests.support.operations import invoke_command, invoke_json


async def test_forecast_adds_the_measured_overhead_to_the_current_windows(cluster):
    async def fetch_forecast():
        return await asyncio.to_thread(invoke_json, "pool", "forecast", cluster.pool.path)

    assert not (await fetch_forecast())["is_measured"]
    await cluster.change_parameters(early_close_ms=0)  # a round lasts as long as its windows
    submissions, _ = await cluster.commit_round(5)
    await cluster.client.append_entries([item.build_entry() for item in submissions])
    await asyncio.sleep(1)  # the round outlasts its reveal window of 1 ms
    record = await cluster.client.get_record((await cluster.finish_round()).round_number)
    timeline_ms, parameters = record.diagnostics.timeline_ms, record.body.opening.parameters
    round_ms = timeline_ms["final"] - timeline_ms["opened"]
    await asyncio.sleep(1.5)  # neither a pause nor a round without updates counts
    await cluster.run_round(0)
    await cluster.change_parameters(commit_window_ms=parameters.commit_window_ms + 60_000)
    forecast = await fetch_forecast()
    assert forecast["is_measured"]
    assert (
        forecast["remaining_s"] == forecast["remaining_round_count"] * (round_ms + 60_000) // 1000
    )


async def test_forecast_and_status_say_that_batches_are_reused(cluster):
    url = cluster.urls["coordinator-0"]
    for may_reuse in (False, True):
        await cluster.change_parameters(reuse_held_out=may_reuse)
        for arguments in (("pool", "forecast", cluster.pool.path), ("status", url)):
            result = await asyncio.to_thread(invoke_command, *arguments)
            assert ("then reused" in result.output) == may_reuse


def test_round_that_closed_early_keeps_its_length_unless_the_windows_end_sooner():
    for current_ms, expected_ms in {90_000: 15_000, 600_000: 15_000, 9000: 12_000}.items():
        assert current_ms + compute_overhead_ms(15_000, 12_000, 90_000, current_ms) == expected_ms
