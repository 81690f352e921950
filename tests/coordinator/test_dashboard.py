import shutil

import pytest
from playwright.async_api import async_playwright, expect

from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.messages import PayoutAddress
from tests.support.synthetic_pool import derive_key

CHROMIUM = shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
expect.set_options(timeout=120_000)


@pytest.fixture
async def page(cluster):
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


async def look_up_key(page, key):
    await page.get_by_label("Worker or validator").fill(key)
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
    account, markup = page.locator("#account"), "<img src=x onerror=alert(1)>"
    await cluster.change_parameters(payout_address_pattern=".*")
    address = sign_message(derive_key("worker"), cluster.pool.pool_id, PayoutAddress(markup, 1))
    await cluster.client.submit_payout_address(address)
    paid, unpaid = (
        select(record.body.updates, key=lambda item: item.reward) for select in (max, min)
    )
    for key, expected in (
        (f" {paid.commit.key.upper()} ", f"{paid.reward:,}"),
        (unpaid.commit.key, f"zero: {unpaid.zero_reason.replace('_', ' ')}"),
        (get_public_key(cluster.validator_keys[0]), "Validator reward"),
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
    await expect(page.locator("#account")).to_contain_text("private key")
    assert [url for url in (*requested_urls, page.url) if private_key[:8] in url] == []
