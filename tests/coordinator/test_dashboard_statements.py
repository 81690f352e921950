"""The dashboard and the commands agree about each key, round and validator."""

import asyncio
import contextlib
import time
from datetime import UTC, datetime

from msgspec.structs import replace
from playwright.async_api import expect

from hearthline.protocol import entries
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.coordinator.test_dashboard import (
    find_cells,
    find_section,
    find_value,
    look_up_key,
    open_fragment,
    open_page,
)
from tests.coordinator.test_settlements import set_addresses, settle_rewards
from tests.coordinator.test_streams import open_socket
from tests.support.operations import invoke_command, invoke_json
from tests.support.synthetic_pool import derive_key, run_scripted_validator, send_answer


async def read_output(*arguments):
    return (await asyncio.to_thread(invoke_command, *arguments)).output


async def read_status_warnings(cluster):
    arguments = ("status", cluster.urls["coordinator-0"], "--timeout-s", 240)
    return " ".join((await asyncio.to_thread(invoke_json, *arguments))["warnings"])


async def test_only_the_silent_validators_are_named_in_a_blocked_round(cluster):
    async def send_with_token_count(client, entry):
        if isinstance(entry, ReportEntry):
            body = replace(entry.message.body, token_count=1)
            entry = ReportEntry(sign_message(healthy_key, cluster.pool.pool_id, body))
        await send_answer(client, entry)

    await cluster.change_parameters(task_timeout_ms=100, evaluation_time_ms=1)
    submissions, _ = await cluster.commit_round(2)
    client, healthy_key = cluster.client, cluster.validator_keys[0]
    number, public_key = (await client.get_status()).round_number, get_public_key(healthy_key)
    async with open_page(cluster) as page, asyncio.TaskGroup() as group:
        group.create_task(
            run_scripted_validator(client, cluster.pool, healthy_key, number, send_with_token_count)
        )
        await client.append_entries([item.build_entry() for item in submissions])
        while (await client.get_status()).phase == "reveal":
            await client.append_entries([entries.HeartbeatEntry("storage-0", 2**53)])
        for text in ("is overdue", "3 of 4 validators have not answered"):
            await expect(page.locator("#alerts")).to_contain_text(text)
        await expect(page.locator("#alerts")).not_to_contain_text(public_key[:8])
        entry = entries.AbandonRound(number, "outage")
        async with asyncio.timeout(60):
            while (await client.append_entries([entry]))[0].refusal:
                await asyncio.sleep(0.1)  # a late answer of the healthy validator is progress
        await open_fragment(page, f"round/{number}")
        for key in map(get_public_key, cluster.validator_keys):
            row = find_section(page, "Validators").locator("tr", has_text=key)
            await expect(row).to_contain_text("reported" if key == public_key else "sent no report")


async def test_pending_pay_without_validators_is_reported(cluster):
    await cluster.change_parameters(scoring=ScoringConfig(gradient_batch_count=1))
    await cluster.run_round(20)
    await cluster.change_parameters(max_rounds=1, task_timeout_ms=600_000, reward_unit="EUR")
    cluster.processes.restart_node("coordinator-0")  # so that no validator has polled recently
    await cluster.open_round()
    expected = "EUR in pending pay are waiting for validators"
    async with open_page(cluster) as page:
        for text in ("Training has stopped", "4 of 4 validators are not connected", expected):
            await expect(page.locator("#alerts")).to_contain_text(text)
    assert expected in await read_status_warnings(cluster)


async def test_validator_is_reported_once_no_coordinator_has_its_connection(replicated_cluster):
    cluster = replicated_cluster
    await cluster.open_round()
    async with open_page(cluster) as page, contextlib.AsyncExitStack() as stack:
        for key, name in zip(cluster.validator_keys, [*cluster.urls] * 2, strict=False):
            socket = await stack.enter_async_context(open_socket(cluster, key, name))
            stack.callback(asyncio.create_task(socket.receive()).cancel)  # answers pings
        await expect(page.locator("#round")).to_have_text("Round 1")
        await expect(page.locator("#alerts")).not_to_contain_text("not connected")
        await socket.close()
        expected = f"1 of 4 validators are not connected, including {get_public_key(key)[:8]}."
        await expect(page.locator("#alerts")).to_contain_text(expected)
        assert expected in await read_status_warnings(cluster)


async def test_missed_round_has_the_row_that_rewards_prints(cluster):
    await cluster.run_round(2)
    number, key = (await cluster.run_round(1)).round_number, get_public_key(derive_key("worker", 1))
    async with open_page(cluster) as page:
        await look_up_key(page, key)
        history = find_section(page, "History")
        await expect(find_cells(history, "Round").first).to_have_text(str(number))
        await expect(find_cells(history, "Why").first).to_contain_text("No commitment.")


async def test_history_keeps_each_missed_round_with_its_reason(cluster):
    key, expected = get_public_key(derive_key("worker", 1)), {}

    async def end_empty_round():
        await cluster.close_commits()
        return (await cluster.finish_round()).round_number

    expected[(await cluster.run_round(1)).round_number] = "before_first_round"
    await cluster.run_round(2)
    expected[(await cluster.run_round(1)).round_number] = "no_reservation"
    window_ms = 500
    while "late_commit" not in expected.values():
        opening = await cluster.open_round(window_ms := 2 * window_ms)
        reservation = asyncio.create_task(cluster.reserve_slot(opening, 1))
        await end_empty_round()
        with contextlib.suppress(RefusedError):  # on a slow machine, it is late
            await reservation
            expected[opening.round_number] = "late_commit"
    await cluster.change_parameters(max_workers=1)
    expected[(await cluster.run_round(1)).round_number] = "pool_full"
    await cluster.change_parameters(max_workers=100)
    for _ in range(10):
        await cluster.open_round(1)
        await end_empty_round()

    url = cluster.urls["coordinator-0"]
    statement = await asyncio.to_thread(invoke_json, "rewards", url, "--key", key, "--rounds=100")
    absences = {number: statement["absences"][str(number)] for number in expected}
    assert {number: item["reason"] for number, item in absences.items()} == expected
    assert "pool_full: The key had no slot" in await read_output(
        "rewards", url, "--key", key, "--rounds=11"
    )
    async with open_page(cluster) as page:
        await look_up_key(page, key)
        history = find_section(page, "History")
        await history.locator("tr", has_text="Further missed rounds.").get_by_role("link").click()
        for number in (
            number for number, reason in expected.items() if reason != "before_first_round"
        ):
            row = history.locator("tr", has=page.get_by_role("link", name=str(number), exact=True))
            await expect(row).to_contain_text(absences[number]["explanation"])


async def test_round_that_only_audits_is_no_fault_of_the_key(cluster):
    await cluster.run_round(40)  # too many for the round's own replays
    await cluster.change_parameters(max_rounds=1)
    number = (await cluster.open_round(1)).round_number
    await cluster.close_commits()
    await cluster.finish_round()
    absence = await cluster.client.get_absence(number, get_public_key(derive_key("worker", 1)))
    assert absence.reason == "no_training"


async def test_visitor_learns_how_to_join_and_what_it_pays(cluster):
    header = await cluster.run_round(2)
    async with open_page(cluster) as page:
        panel = page.locator("#join")
        await expect(panel).to_contain_text("rank 1 for simulated (job 1)")
        url, pool_id = cluster.urls["coordinator-0"], cluster.pool.pool_id
        await expect(panel).to_contain_text(f"hearthline worker {url} --pool-id {pool_id} --check")
        await expect(panel).to_contain_text("up to 900,000,000 per round")
        await expect(panel).to_contain_text(
            f"paid {header.worker_reward // header.paid_count:,} per update"
        )


async def test_stake_below_the_minimum_is_not_shown_as_drawn(cluster):
    minimum = (await cluster.client.get_parameters()).minimum_stake
    *other_keys, key = map(get_public_key, cluster.validator_keys)
    deposits = [entries.RegisterValidator(item, minimum, f"{item}-2") for item in other_keys]
    await cluster.client.append_entries(deposits)
    await cluster.change_parameters(minimum_stake=2 * minimum, quorum_size=2)
    expected = f"below the minimum of {2 * minimum:,}; not drawn"
    assert (await read_output("pool", "validators", cluster.pool.path)).count(expected) == 1
    async with open_page(cluster) as page:
        await open_fragment(page, "validators")
        await expect(page.locator("#detail tr", has_text=expected)).to_contain_text(key)
        await look_up_key(page, key)
        await expect(page.locator("#detail dl")).to_contain_text(expected)


async def test_warning_of_stale_data_is_visible_on_a_scrolled_phone(cluster):
    await cluster.run_round(2)
    async with open_page(cluster) as page:
        await page.set_viewport_size({"width": 390, "height": 500})
        await look_up_key(page, get_public_key(derive_key("worker")))
        await expect(page.get_by_role("heading", name="Worker")).to_be_in_viewport()
        await expect(page.locator("header")).not_to_be_in_viewport()
        cluster.processes.kill_node("coordinator-0")
        await expect(page.locator("#error")).to_be_in_viewport()


async def test_headings_name_what_their_amounts_include(cluster):
    header, key = await cluster.run_round(2), get_public_key(derive_key("worker"))
    balance = (await cluster.client.get_account(key)).balance
    async with open_page(cluster) as page:
        detail = page.locator("#detail")
        await open_fragment(page, f"round/{header.round_number}")
        vested = find_value(detail, "Vested, of any round")
        await expect(vested).to_have_text(f"{header.vested_amount:,}")
        await look_up_key(page, key)
        await expect(find_value(detail, "Balance after round")).to_have_text(f"{balance:,}")


async def test_round_has_its_date_and_the_keys_of_its_passed_audits(cluster):
    start_s = int(time.time())
    header = await cluster.run_round(3)
    assert start_s <= header.unix_time_s <= time.time()
    transfers = (await cluster.client.get_record(header.round_number)).body.transfers
    keys = sorted(item.key for item in transfers if item.reason == "audit_passed")
    date = datetime.fromtimestamp(header.unix_time_s, UTC).strftime("%Y-%m-%dT%H:%M:%S.000Z")
    async with open_page(cluster) as page:
        await expect(page.locator("#rounds time").first).to_have_attribute("datetime", date)
        await open_fragment(page, f"round/{header.round_number}")
        await expect(find_cells(find_section(page, "Passed audits"), "Key")).to_have_text(keys)
    assert keys


async def test_alert_lasts_from_a_round_without_workers_until_one_reveals(cluster):
    number = (await cluster.run_round(0)).round_number
    async with open_page(cluster) as page:
        expected = f"No worker revealed an update in round {number}"
        await expect(page.locator("#alerts")).to_contain_text(expected)
        assert expected in await read_status_warnings(cluster)
        await open_fragment(page, get_public_key(cluster.validator_keys[0]))
        await expect(page.locator("#detail")).to_contain_text("the round had no update to score")
        await cluster.run_round(1)
        await expect(page.locator("#alerts")).not_to_contain_text("No worker revealed")


async def test_validator_page_says_that_it_is_not_connected_and_why_it_was_unpaid(cluster):
    await cluster.run_round(2)
    absent_key = get_public_key(cluster.validator_keys.pop())
    await cluster.change_parameters(quorum_size=3, task_timeout_ms=1000)
    await cluster.run_round(2)
    cluster.processes.restart_node("coordinator-0")  # so that no validator has polled recently
    await cluster.open_round()
    async with (
        open_page(cluster) as page,
        open_socket(cluster, cluster.validator_keys[0]) as socket,
    ):
        receiver = asyncio.create_task(socket.receive())  # answers pings
        await open_fragment(page, "validators")
        for key, expected in (
            (get_public_key(cluster.validator_keys[0]), "staked"),
            (absent_key, "staked, but not connected"),
        ):
            row = page.locator("#detail tr", has_text=key)
            await expect(find_cells(row, "Status")).to_have_text(expected)
        await open_fragment(page, absent_key)
        for text in ("staked, but not connected", "unpaid, because none of its answers arrived"):
            await expect(page.locator("#detail")).to_contain_text(text)
        receiver.cancel()


async def test_settlement_opens_as_a_page_with_its_payments(cluster):
    await cluster.run_round(2)
    await set_addresses(cluster, cluster.validator_keys)
    payments = (await settle_rewards(cluster, paid_through_round=0)).settlement.payments
    async with open_page(cluster) as page:
        await open_fragment(page, "settlements")
        await find_cells(page, "Settlement").get_by_role("link").click()
        section = find_section(page, "Settlement 1")
        await expect(section.locator("td")).to_have_text(
            [text for item in payments for text in (item.key, f"{item.amount:,}", item.address)]
        )
        await expect(section).to_contain_text("the operator transfers them")
        await open_fragment(page, "settlement/2")
        await expect(page.locator("#detail")).to_contain_text("Settlement 2 is not recorded")
    assert payments
