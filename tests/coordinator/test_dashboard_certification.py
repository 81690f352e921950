"""Standings, deferred pay and fallbacks in the dashboard, the alerts and the commands."""

from unittest.mock import patch

from playwright.async_api import expect

from devtools.simulation.validator import ScriptedValidator
from hearthline.protocol import entries
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.coordinator.test_dashboard import (
    find_cells,
    find_section,
    find_value,
    open_fragment,
    open_page,
)
from tests.coordinator.test_dashboard_statements import read_output, read_status_warnings
from tests.support.synthetic_pool import derive_key


async def test_deferred_pay_is_explained_and_adds_up_once_it_is_released(cluster):
    await cluster.change_parameters(scoring=ScoringConfig(gradient_batch_count=1))
    header = await cluster.run_round(30)
    updates = (await cluster.client.get_record(header.round_number)).body.updates
    update = next(item for item in updates if item.deferral_reason == "no_gain")
    key, amount = update.commit.key, f"{update.deferred_reward:,}"
    async with open_page(cluster) as page:
        detail, history = page.locator("#detail"), find_section(page, "History")
        total = find_value(page.locator("#amounts"), "Deferred")
        await expect(total).to_have_text(f"{header.deferred_amount:,}")
        await open_fragment(page, f"round/{header.round_number}")
        row = find_section(page, "Workers").locator("tr", has_text=key)
        await expect(row).to_contain_text("deferred: no gain; not merged: unvetted")
        await open_fragment(page, key)
        await expect(find_value(detail, "Vetted")).to_have_text("not yet")
        await expect(find_value(detail, "Deferred")).to_have_text(amount)
        await expect(find_cells(history, "Why").first).to_contain_text("Measured gain: -")

        while (account := await cluster.client.get_account(key)).deferred:
            assert (await cluster.run_round(1)).round_number < 20
        assert account.balance == account.vested == update.deferred_reward
        await expect(find_value(detail, "Vetted")).to_have_text("yes")
        await expect(find_cells(history, "Released").first).to_have_text(amount)
        await expect(find_cells(history, "Reward").first).to_have_text("0")
        await expect(find_cells(history, "Status").first).to_have_text("vested")
    output = await read_output("rewards", cluster.urls["coordinator-0"], "--key", key)
    assert "Measured gain: -" in output and "Released" in output


async def test_fallback_for_lack_of_confirmations_is_reported_with_its_remedy(cluster):
    read_events, window_ms = ScriptedValidator.read_events, 2000

    def skip_replays(validator, events):
        return [task for task in read_events(validator, events) if not isinstance(task, AuditTask)]

    keys = tuple(get_public_key(derive_key("worker", index)) for index in range(12))
    await cluster.client.append_entries([entries.VetWorkers(keys)])
    await cluster.change_parameters(certification_size=1, replays_per_validator=1)
    header = None
    while not (header and header.fallback_reason):  # a busy machine can miss the cutoff
        assert window_ms < 100_000
        submissions, _ = await cluster.commit_round(len(keys), commit_window_ms=window_ms)
        await cluster.client.append_entries([item.build_entry() for item in submissions])
        with patch.object(ScriptedValidator, "read_events", skip_replays):
            header, window_ms = await cluster.finish_round(), 2 * window_ms
    updates = (await cluster.client.get_record(header.round_number)).body.updates
    key = next(item.commit.key for item in updates if item.no_weight_reason == "fallback")
    assert "lower shard_sequence_count" in await read_status_warnings(cluster)
    async with open_page(cluster) as page:
        await expect(page.locator("#alerts")).to_contain_text("lower shard_sequence_count")
        await expect(page.locator("#rounds")).to_contain_text("0 (fallback)")
        for fragment in (f"round/{header.round_number}", key):
            await open_fragment(page, fragment)
            await expect(page.locator("#detail")).to_contain_text("Too few sampled updates")
        await expect(find_value(page.locator("#detail"), "Vetted")).to_have_text("yes")
    metric = 'hearthline_final_round_fallback{reason="too_few_confirmed"}'
    assert await cluster.read_metric(metric) == 1
