import contextlib
import functools
import shutil

import pytest
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect

from hearthline.protocol import entries
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.messages import PayoutAddress
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.support import synthetic_pool
from tests.support.synthetic_pool import derive_key

CHROMIUM = shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
expect.set_options(timeout=120_000)


@contextlib.asynccontextmanager
async def open_page(cluster):
    url, requested_urls, errors = cluster.urls["coordinator-0"], [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        opened = await browser.new_page()
        opened.set_default_timeout(120_000)
        opened.on("request", lambda request: requested_urls.append(request.url))
        opened.on("pageerror", lambda error: errors.append(error))
        await opened.goto(url)
        yield opened
        await browser.close()
    assert errors == []
    assert [item for item in requested_urls if not item.startswith(f"{url}/")] == []
    assert [item for item in requested_urls if item.endswith("/record")] == []


@pytest.fixture
async def page(cluster):
    async with open_page(cluster) as opened:
        yield opened


async def look_up_key(page, key):
    await page.get_by_label("Public key").fill(key)
    await page.get_by_role("button", name="Look up").click()


async def test_dashboard_follows_a_round_and_an_outage(cluster, page):
    await expect(page.locator("#notices")).to_contain_text("resume the paused pool")
    submissions, _ = await cluster.commit_round(10)
    await cluster.client.append_entries([submission.build_entry() for submission in submissions])
    await expect(page.locator("#phases [aria-current]")).to_have_text("reveal")
    await expect(page.locator("#countdown")).to_contain_text("the reveal deadline")
    await expect(page.locator("#reveals-note")).to_contain_text("total 10")

    header = await cluster.finish_round()
    await expect(page.locator("#rounds")).to_contain_text(f"{header.worker_reward:,}")
    await expect(page.locator("#tree-note")).to_contain_text("1 of 1 leaves locked")
    await expect(page.locator("#evaluations-note")).to_contain_text("highest 0.0")
    await expect(page.locator("#loss .point").last).to_be_visible()
    await page.set_viewport_size({"width": 375, "height": 700})
    assert await page.evaluate("document.documentElement.scrollWidth") == 375

    cluster.processes.kill_node("coordinator-0")
    await expect(page.locator("#error")).to_be_visible()
    cluster.processes.restart_node("coordinator-0")
    await expect(page.locator("#error")).to_be_hidden()


async def test_lookup_shows_results_and_keeps_an_address_as_text(cluster, page):
    record = await cluster.client.get_record((await cluster.run_round(20)).round_number)
    account, markup = page.locator("#detail"), "<img src=x onerror=alert(1)>"
    await cluster.change_parameters(payout_address_pattern=".*")
    address = sign_message(derive_key("worker"), cluster.pool.pool_id, PayoutAddress(markup, 1))
    await cluster.client.submit_payout_address(address)
    paid, unpaid = (
        select(record.body.updates, key=lambda item: item.reward) for select in (max, min)
    )
    for key, expected in (
        (f" {paid.commit.key.upper()} ", f"{paid.reward:,}"),
        (unpaid.commit.key, f"zero: {unpaid.zero_reason.replace('_', ' ')}"),
        (get_public_key(cluster.validator_keys[0]), "As a validator"),
        ("f" * 64, "no such public key"),
        ("../status", "64 hexadecimal digits"),
        (address.key, markup),
    ):
        await look_up_key(page, key)
        await expect(account).to_contain_text(expected)
    await expect(account.locator("img")).to_have_count(0)


async def test_pasted_private_key_never_leaves_the_page(cluster, page):
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    private_key = bytes(derive_key("key without an account")).hex()
    await look_up_key(page, private_key)
    await expect(page.locator("#detail")).to_contain_text("private key")
    assert [url for url in (*requested_urls, page.url) if private_key[:8] in url] == []


async def test_round_page_explains_zeros_and_a_dispute_on_a_narrow_screen(
    cluster, page, monkeypatch
):
    liar = cluster.validator_keys[0]

    async def send_answer(client, entry):
        body = entry.message.body
        if (
            isinstance(entry, ReportEntry)
            and entry.message.key == get_public_key(liar)
            and len(body.values) > 1000
        ):
            body = replace(body, values=bytes([body.values[0] ^ 64]) + body.values[1:])
            entry = ReportEntry(sign_message(liar, cluster.pool.pool_id, body))
        await synthetic_pool.send_answer(client, entry)

    run_validator = functools.partial(synthetic_pool.run_scripted_validator, send=send_answer)
    monkeypatch.setattr(synthetic_pool, "run_scripted_validator", run_validator)
    await cluster.change_parameters(quorum_size=3, grace_ms=60_000)
    number = (await cluster.run_round(130)).round_number
    await page.set_viewport_size({"width": 390, "height": 700})
    await page.locator(f"#rounds a[href='#round/{number}']").click()

    def find_section(title):
        return page.locator("#detail section", has=page.get_by_role("heading", name=title))

    await expect(find_section("earned zero")).to_contain_text("raises the loss")
    await expect(find_section("Disputes").locator("td").last).to_have_text(get_public_key(liar)[:8])
    await expect(find_section("Validators")).to_contain_text("lost 500,000,000 of its stake")
    await expect(find_section("Seconds from")).to_contain_text("merged")
    await expect(find_section("Workers").locator("tbody tr")).to_have_count(100)
    assert await page.evaluate("document.documentElement.scrollWidth") == 390
    await page.get_by_role("link", name="Next workers").click()
    await page.reload()
    await expect(find_section("Workers").locator("tbody tr")).to_have_count(30)


async def test_account_follows_new_rounds_and_the_fragment_and_has_all_history(cluster, page):
    await cluster.change_parameters(scoring=ScoringConfig(gradient_batch_count=1))
    await cluster.run_round(20, "copy")  # too many for audits within the round
    keys, detail = (
        [get_public_key(derive_key("worker", index)) for index in range(2)],
        page.locator("#detail"),
    )
    for key in reversed(keys):
        await page.evaluate("key => { location.hash = key; }", key)
        await expect(detail).to_contain_text(key[:16])
    while (await cluster.client.get_account(keys[0])).forfeited == 0:
        await cluster.run_round(1)
    await expect(detail).to_contain_text("forfeited (audit failed")
    for _ in range(25):
        header = await cluster.run_round(1)
    await expect(detail).to_contain_text(f"up to round {header.round_number}")
    await expect(detail).not_to_contain_text("audit failed")
    await page.get_by_role("link", name="Older").click()
    await expect(detail).to_contain_text("audit failed")


async def test_alerts_name_each_broken_node_and_an_abandoned_round_has_its_reason(
    replicated_cluster,
):
    cluster = replicated_cluster
    async with open_page(cluster) as page:
        await cluster.change_parameters(task_timeout_ms=100, evaluation_time_ms=1)
        submissions, _ = await cluster.commit_round(2)
        heartbeat = entries.HeartbeatEntry("storage-0", 2**53)
        await cluster.client.append_entries([item.build_entry() for item in submissions])
        while (status := await cluster.client.get_status()).phase == "reveal":
            await cluster.client.append_entries([heartbeat])
        for text in ("4 of 4 validators have not answered", "pool abandon-round"):
            await expect(page.locator("#alerts")).to_contain_text(text)
        await cluster.client.append_entries([entries.AbandonRound(status.round_number, "outage")])
        await expect(page.locator("#rounds")).to_contain_text("abandoned: outage")
        await cluster.change_parameters(storage_timeout_ms=1)
        await expect(page.locator("#alerts")).to_contain_text("Storage down: storage-0")
        for name in ("coordinator-1", "coordinator-2"):  # the second one ends the quorum
            cluster.processes.kill_node(name)
            await expect(page.locator("#alerts")).to_contain_text(f"{name} does not answer")


async def test_open_page_drops_the_rounds_that_a_restore_lost(cluster, page):
    directory, name = cluster.pool.get_node_directory("coordinator-0"), "coordinator-0"
    header = await cluster.run_round(5)
    await expect(page.locator("#rounds")).to_contain_text(f"{header.worker_reward:,}")
    cluster.processes.kill_node(name)
    shutil.rmtree(directory)
    cluster.processes.restart_node(name)
    await cluster.create_client(name).append_entries([entries.SkipRounds(50)])
    await expect(page.locator("#notices")).to_contain_text("skipped rounds 1 to 49")
    await expect(page.locator("#rounds")).to_contain_text("No round is final yet")
