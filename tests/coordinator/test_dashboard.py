import asyncio
import contextlib
import functools
import re
import shutil
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace
from playwright.async_api import async_playwright, expect
from yarl import URL

from hearthline.client.accounts import fetch_optional
from hearthline.client.wire import ModelLoss
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.committees.records import LeafView, TreeView
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.ledger.accounts import LedgerEntry
from hearthline.protocol.ledger.transfers import Transfer, TransferReason
from hearthline.protocol.messages import PayoutAddress
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.coordinator.test_settlements import set_addresses, settle_rewards
from tests.coordinator.test_validator_heartbeats import send_heartbeat
from tests.support import synthetic_pool
from tests.support.synthetic_pool import derive_key, run_scripted_validator, wait_for_status

CHROMIUM = shutil.which("chromium")

pytestmark = pytest.mark.skipif(CHROMIUM is None, reason="chromium is not on PATH")
expect.set_options(timeout=120_000)


@contextlib.asynccontextmanager
async def open_page(cluster, url=None):
    url, requested_urls, errors = url or cluster.urls["coordinator-0"], [], []
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=CHROMIUM)
        opened = await browser.new_page(ignore_https_errors=True)
        opened.set_default_timeout(120_000)
        opened.on("request", lambda request: requested_urls.append(request.url))
        opened.on("pageerror", lambda error: errors.append(error))
        await opened.goto(f"{url}/")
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


def find_section(page, title):
    return page.locator("#detail section", has=page.get_by_role("heading", name=title))


def find_value(parent, label):
    return parent.locator(f"dt:text-matches('^{label}') + dd")


def find_cells(parent, column):
    return parent.locator(f"td[data-label='{column}']")


async def open_fragment(page, fragment):
    await page.evaluate("fragment => { location.hash = fragment; }", fragment)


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
    await expect(page.locator("#loss-values")).to_contain_text(
        f"{header.evaluation_loss / 1e9:.4f}"
    )
    await expect(page.locator("#loss-values")).to_contain_text("Latest model: not yet measured")
    for key in cluster.validator_keys:
        await send_heartbeat(cluster, key, loss=ModelLoss(header.model.digest, 1_234_500_000))
    await expect(page.locator("#loss-values")).to_contain_text("Latest model: 1.2345")
    await expect(page.locator("#tree")).to_contain_text("Bundle sums")
    await page.set_viewport_size({"width": 375, "height": 700})
    assert await page.evaluate("document.documentElement.scrollWidth") == 375

    await open_fragment(page, "balances")
    await expect(find_section(page, "Balances")).to_be_visible()
    cluster.processes.kill_node("coordinator-0")
    await expect(page.locator("#error")).to_contain_text("The coordinator does not answer")
    await expect(find_section(page, "Balances")).to_be_visible()
    cluster.processes.restart_node("coordinator-0")
    await expect(page.locator("#error")).to_be_hidden()
    await page.route("**/v1/**", lambda route: route.fulfill(status=502, body="<h1>Bad Gateway"))
    await open_fragment(page, "validators")
    await expect(page.locator("#detail")).to_contain_text("The coordinator does not answer")


async def test_lookup_shows_results_and_keeps_an_address_as_text(cluster, page):
    unpaid = None
    while unpaid is None:  # gains depend on the round's number, which a slow machine raises
        record = await cluster.client.get_record((await cluster.run_round(20)).round_number)
        assert record.header.round_number < 30
        updates = record.body.updates
        unpaid = next((item for item in updates if item.deferral_reason == "no_gain"), None)
    account, markup = page.locator("#detail"), "<img src=x onerror=alert(1)>"
    await cluster.change_parameters(payout_address_pattern=".*")
    address = sign_message(derive_key("worker"), cluster.pool.pool_id, PayoutAddress(markup, 1))
    await cluster.client.submit_payout_address(address)
    paid = max(updates, key=lambda item: item.reward)
    for key, expected in (
        (f" {paid.commit.key.upper()} ", f"{paid.reward:,}"),
        (unpaid.commit.key, "Pay is deferred: The update raises the loss"),
        (get_public_key(cluster.validator_keys[0]), "As a validator"),
        ("f" * 64, "Unknown key"),
        (f"{paid.commit.key[:8]}…", paid.commit.key),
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
    await expect(page.locator("#detail")).to_contain_text("Unknown key")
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
    training = replace((await cluster.client.get_parameters()).training, mode="open")  # has zeros
    await cluster.change_parameters(quorum_size=3, grace_ms=60_000, training=training)
    number = (await cluster.run_round(130)).round_number
    await page.set_viewport_size({"width": 390, "height": 700})
    await page.locator(f"#rounds a[href='#round/{number}']").click()

    body = (await cluster.client.get_record(number)).body
    disputed_keys = [body.updates[dispute.update_index].commit.key for dispute in body.juries]
    disputes, validators = find_section(page, "Disputes"), find_section(page, "Validators")
    await expect(find_section(page, "earned zero")).to_contain_text("raises the loss")
    await expect(find_cells(disputes, "Worker")).to_have_text(disputed_keys)
    await expect(find_cells(disputes, "Found wrong").first).to_have_text(get_public_key(liar))
    await expect(find_cells(validators, "Result").first).to_have_text(
        re.compile(
            r"lost 500,000,000 of its stake: reported norm [\d,]+ instead of [\d,]+ .*"
            f"the update of worker ({'|'.join(disputed_keys)})$"
        )
    )
    await expect(find_section(page, "Seconds from")).to_contain_text("merged")
    await expect(find_section(page, "Workers").locator("tbody tr")).to_have_count(100)
    link = find_cells(disputes, "Worker").first.locator("a")
    await link.select_text()
    assert await page.evaluate("getSelection().toString()") == disputed_keys[0]
    assert (await link.bounding_box())["width"] < 100
    assert await page.evaluate("document.documentElement.scrollWidth") == 390
    await page.get_by_role("link", name="Next workers").click()
    await page.reload()
    await expect(find_section(page, "Workers").locator("tbody tr")).to_have_count(30)


async def test_account_follows_new_rounds_and_the_fragment_and_has_all_history(cluster, page):
    await cluster.change_parameters(scoring=ScoringConfig(gradient_batch_count=1))
    first = await cluster.run_round(20, "copy")  # too many for audits within the round
    updates = (await cluster.client.get_record(first.round_number)).body.updates
    paid_keys = {item.commit.key for item in updates if item.reward}
    all_keys = [get_public_key(derive_key("worker", index)) for index in range(20)]
    keys, detail = [key for key in all_keys if key in paid_keys][:2], page.locator("#detail")
    for key in reversed(keys):
        await page.evaluate("key => { location.hash = key; }", key)
        await expect(detail).to_contain_text(key[:16])
    first_row = detail.locator("tr", has=page.locator(f"[href='#round/{first.round_number}']"))
    await expect(find_cells(first_row, "Status")).to_have_text("pending")
    while (account := await cluster.client.get_account(keys[0])).forfeited == 0:
        await cluster.run_round(1)
    await expect(detail).to_contain_text("forfeited (audit failed")
    await expect(find_cells(first_row, "Status")).to_have_text("forfeited")
    await open_fragment(page, f"round/{account.last_round}")
    await expect(
        find_section(page, "Failed audits").locator("tr", has_text=keys[0]).locator("td")
    ).to_have_text([keys[0], str(first.round_number), f"{account.forfeited:,}"])
    await page.go_back()
    for _ in range(25):
        header = await cluster.run_round(all_keys.index(keys[0]) + 1)
    await expect(detail).to_contain_text(f"Balance after round {header.round_number}")
    await expect(detail).not_to_contain_text("audit failed")
    await page.get_by_role("link", name="Older").click()
    await expect(detail).to_contain_text("audit failed")
    await expect(find_cells(first_row, "Status")).to_have_text("forfeited")


async def test_refund_is_shown_for_its_round_and_adds_up_in_its_key(cluster, page, monkeypatch):
    build_submission = synthetic_pool.build_submission

    def build_mixed_submission(pool_id, opening, index, content):
        return build_submission(pool_id, opening, index, "copy" if index >= 10 else content)

    monkeypatch.setattr(synthetic_pool, "build_submission", build_mixed_submission)
    scoring = ScoringConfig(gradient_batch_count=1)
    await cluster.change_parameters(scoring=scoring, full_reward_worker_count=1)
    header = await cluster.run_round(20)
    while not header.refunded_amount:
        assert header.round_number < 30
        header = await cluster.run_round(1)
    transfers = (await cluster.client.get_record(header.round_number)).body.transfers
    refunds = sorted((item.key, f"{item.refunded:,}") for item in transfers if item.refunded)
    total = f"{header.refunded_amount:,}"
    await expect(find_cells(page.locator("#rounds"), "Refunded").first).to_have_text(total)
    await open_fragment(page, f"round/{header.round_number}")
    cells = find_section(page, "Refunds").locator("td")
    await expect(cells).to_have_text([cell for row in refunds for cell in row])
    (key, amount), *later_refunds = refunds
    await open_fragment(page, f"round/{header.round_number}/refunds/{key}")
    await expect(cells).to_have_text([cell for row in later_refunds for cell in row])

    await open_fragment(page, key)
    history = find_section(page, "History")
    await expect(find_cells(history, "Why").first).to_contain_text(f"Refund of {amount}")
    await expect(find_cells(history, "Status").first).to_contain_text("pending")
    await expect(find_cells(history, "Refund").first).to_have_text(amount)
    result = await fetch_optional(cluster.client.get_update_result(header.round_number, key))
    rewards = await find_cells(history, "Reward").all_text_contents()
    assert rewards[0] == f"{result.reward if result else 0:,}"
    balance = (await cluster.client.get_account(key)).balance
    assert sum(int(text.replace(",", "")) for text in (*rewards, amount)) == balance


async def test_range_sums_are_labelled_before_any_bundle_sum_exists(cluster, page):
    number = (await cluster.run_round(2)).round_number
    tree = TreeView(number, [LeafView(2, 4, 1, False)], [[], [True, False]], [], [0])
    await page.route("**/v1/tree", lambda route: route.fulfill(json=msgspec.to_builtins(tree)))
    await expect(page.locator("#tree .level")).to_have_text(["Range sums", "Scores"])


async def test_rewards_are_attributed_across_pages_of_entries(page):
    def build_entry(number, reward, vested=0, forfeited=0, audited_round=0):
        transfers = (Transfer("k", vested, forfeited, TransferReason.AUDIT_PASSED, audited_round),)
        return msgspec.to_builtins(LedgerEntry(number, reward, 0, 0, vested, forfeited, transfers))

    history = [
        build_entry(7, 10, vested=10, audited_round=7),
        build_entry(6, 10, vested=4, audited_round=5),
        build_entry(5, 10),
        build_entry(4, 0, forfeited=15, audited_round=3),
        build_entry(3, 10, vested=15, audited_round=1),
        build_entry(2, 10),
        build_entry(1, 10),
    ]

    async def send_entries(route):
        before = int(URL(route.request.url).query["before"])
        await route.fulfill(json=[item for item in history if item["round_number"] < before][:2])

    await page.route("**/accounts/k/entries*", send_entries)
    account = {"key": "k", "pending": 16, "forfeited": 15, "entries": history[:1]}
    script = """async ([account, before]) => {
        const { fetchAttributedEntries } = await import("./static/vesting.js");
        return (await fetchAttributedEntries(account, before, 9)).map((entry) => entry.parts);
    }"""
    expected = [
        {"vested": 10},
        {"pending": 10},
        {"vested": 4, "pending": 6},
        {},
        {"forfeited": 10},
        {"vested": 5, "forfeited": 5},
        {"vested": 10},
    ]
    for before in range(1, 9):
        parts = await page.evaluate(script, [account, before])
        assert [+Counter(item) for item in parts] == expected[8 - before :]


async def test_open_pages_follow_a_budget_a_settlement_and_a_retirement(cluster, page):
    await cluster.run_round(10)
    key, amounts = get_public_key(cluster.validator_keys[0]), page.locator("#amounts")
    detail, status = page.locator("#detail"), await cluster.client.get_status()
    vested_total = status.spent_amount - status.pending_amount
    await expect(find_value(amounts, "Owed")).to_have_text(f"{vested_total:,}")
    await cluster.change_parameters(total_budget=4 * status.spent_amount)
    await expect(find_value(amounts, "Budget")).to_have_text(f"{4 * status.spent_amount:,}")
    await expect(amounts).to_contain_text("Spent (25%)")

    settled_total = 0
    for signing_key, fragment, title, locator in zip(
        cluster.validator_keys,
        (key, "balances", "settlements"),
        ("Validator", "Balances", "Settlements"),
        (find_value(detail, "Settled"), find_cells(detail, "Settled"), find_cells(detail, "Total")),
        strict=False,
    ):
        await open_fragment(page, fragment)
        await expect(find_section(page, title)).to_be_visible()
        nonzero_amounts = locator.filter(has_text=re.compile("[1-9]"))
        previous_count = await nonzero_amounts.count()
        await set_addresses(cluster, [signing_key])
        amount = (await settle_rewards(cluster, paid_through_round=0)).settlement.total_amount
        settled_total += amount
        await expect(nonzero_amounts).to_have_count(previous_count + 1)
        await expect(nonzero_amounts).to_contain_text([f"{amount:,}"])
    await expect(find_value(amounts, "Settled")).to_have_text(f"{settled_total:,}")
    await expect(find_value(amounts, "Owed")).to_have_text(f"{vested_total - settled_total:,}")

    await open_fragment(page, "validators")
    pattern = re.compile("^staked(, but not connected)?$")  # they poll only during a round
    await expect(find_cells(detail, "Status")).to_have_text([pattern] * 4)
    await cluster.client.append_entries([entries.RetireValidator(key)])
    await expect(detail.locator("tr", has_text=key)).to_contain_text("retired; free from round")
    await expect(find_value(page.locator("#counters"), "Validators")).to_have_text("3")


async def test_new_key_appears_with_its_first_final_round_and_bad_links_are_named(cluster, page):
    for fragment in ("round/abc", "round", "rounds/1f", "balances/12", "round/" + "9" * 20, "%"):
        await open_fragment(page, "round/7")
        await expect(page.locator("#detail")).to_contain_text("Round 7 is not final")
        await open_fragment(page, fragment)
        await expect(page.locator("#detail .empty")).to_have_text("No such page.")
    key = get_public_key(derive_key("worker"))
    await look_up_key(page, key)
    await expect(find_section(page, "Unknown key")).not_to_contain_text("private")
    await cluster.run_round(1)
    await expect(find_section(page, "Worker")).to_contain_text(key)
    assert page.url.endswith(f"#{key}")


async def test_phone_shows_the_chosen_view_and_a_refresh_keeps_the_focus(cluster, page):
    number = (await cluster.run_round(10)).round_number
    await cluster.change_parameters(total_budget=1)
    await page.set_viewport_size({"width": 375, "height": 600})
    await expect(page.locator("#alerts")).to_contain_text("Training has stopped")
    for _ in range(2):  # the second click does not change the fragment
        await page.get_by_role("link", name="Balances").click()
        await expect(page.locator("#detail tbody tr").first).to_be_in_viewport(ratio=1)
        await expect(page.get_by_role("heading", name="Balances")).to_be_focused()

    await cluster.change_parameters(total_budget=0)
    for fragment, parent in (("rounds", "#detail"), ("", "#rounds")):
        await open_fragment(page, fragment)
        link = page.locator(f"{parent} a[href='#round/{number}']")
        await expect(link).to_be_visible()
        await link.focus()
        number = (await cluster.run_round(1)).round_number
        await expect(page.locator(f"{parent} a[href='#round/{number}']")).to_be_visible()
        await expect(link).to_be_focused()


async def test_alert_names_validators_that_stopped_after_their_first_answers(cluster, page):
    await cluster.change_parameters(task_timeout_ms=100, evaluation_time_ms=1)
    submissions, _ = await cluster.commit_round(2)
    client, number = cluster.client, (await cluster.client.get_status()).round_number
    async with asyncio.TaskGroup() as group:
        validators = [
            group.create_task(run_scripted_validator(client, cluster.pool, key, number))
            for key in cluster.validator_keys
        ]
        await wait_for_status(client, lambda status: status.gradient is not None)
        for task in validators:
            task.cancel()
    await client.append_entries([item.build_entry() for item in submissions])
    while (await client.get_status()).phase == "reveal":
        await client.append_entries([entries.HeartbeatEntry("storage-0", 2**53)])
    await expect(page.locator("#alerts")).to_contain_text("4 of 4 validators have not answered")
    key = get_public_key(cluster.validator_keys[0])
    await page.locator("#alerts").get_by_role("link", name=key[:8]).first.click()
    await expect(find_section(page, "Validator")).to_contain_text(key)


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
    await open_fragment(page, "round/40")
    await expect(page.locator("#detail")).to_contain_text("Round 40 was lost in a restore")


async def test_dashboard_shows_the_job_and_only_its_losses(cluster, page):
    header, client = await cluster.run_round(), cluster.client
    await expect(page.locator("#pool")).to_contain_text("simulated · job 1")
    await expect(page.locator("#loss-values")).to_contain_text("before round")
    job, parameters = await client.get_job(1), await client.get_parameters()
    reference = cluster.pool.genesis.configuration.reference
    job = replace(job, number=2, model=replace(job.model, name="other"), reference=reference)
    await client.append_entries([entries.StartJob(job, parameters, parameters, (0,))])
    await expect(page.locator("#pool")).to_contain_text("other · job 2")
    await expect(page.locator("#loss-values")).not_to_contain_text("before round")
    await open_fragment(page, f"round/{header.round_number}")
    await expect(find_value(page.locator("#detail"), "Job")).to_have_text("1")
