"""Time the dashboard in Chromium on a large ledger. Run: python -m benchmarks.dashboard

The last round is a simulated one with colluders and disputes. Earlier rounds have a copy of its
header, and ledger entries for `--history-keys` keys; benchmarks.ledger_reads fills in all keys.
"""

import argparse
import asyncio
import contextlib
import json
import shutil
import sqlite3
import tempfile
import time
from pathlib import Path

import msgspec
from playwright.async_api import async_playwright

from devtools.simulation.pool import SimulatedPool, start_hostile_round
from hearthline.coordinator.changes import Changes, read_checkpoint, write_changes, write_checkpoint
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.round_tables import ArchivedRound
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import decode_state
from tests.support.liveness import wait_until
from tests.support.synthetic_pool import create_synthetic_pool, start_cluster

REFRESH_SCRIPT = """async () => {
    const { renderRoute } = await import("./static/routes.js");
    const startMs = performance.now();
    await renderRoute();
    return performance.now() - startMs;
}"""


def simulate_last_round(options):
    pool = SimulatedPool(options.validators, Parameters(min_ticket_bits=0))
    pool.machine.pool.next_round_number = options.rounds
    shares = {"colluding_share": 0.15, "paused_share": 0.05}
    start_hostile_round(pool, "lie_always", worker_count=options.workers, **shares)
    return pool.run_until_final()


def has_final_round(path):
    """A coordinator publishes a round before it writes the round's checkpoint."""
    with contextlib.closing(sqlite3.connect(path)) as connection:
        checkpoint = read_checkpoint(connection)
    return checkpoint and checkpoint.final_round_number


def write_history(path, record, history_key_count):
    number = record.header.round_number
    body = json.dumps({"opening": {"capacity": record.body.opening.capacity}})  # for absences
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        write_changes(connection, Changes(ledger_changes=[ArchivedRound.from_record(record)]))
        for earlier in range(1, number):
            header = msgspec.json.encode(
                msgspec.structs.replace(record.header, round_number=earlier)
            )
            connection.execute(  # keeps the real round 1, whose opening the overview reads
                "INSERT OR IGNORE INTO rounds VALUES (?, ?, ?)", (earlier, header.decode(), body)
            )
            connection.execute(
                "REPLACE INTO ledger_entries SELECT ?1, key, 9, 0, 0, 0, 0, ?1 - 1 FROM accounts "
                "ORDER BY key LIMIT ?2",
                (earlier, history_key_count),
            )
        connection.execute(
            "UPDATE ledger_entries SET previous_round = ?1 - 1 WHERE round_number = ?1", (number,)
        )
        # The worst case for a key's page: every reward up to the oldest has to be attributed.
        connection.execute("UPDATE accounts SET awarded = awarded + 9 * ?", (number - 1,))
        checkpoint = read_checkpoint(connection)
        state = decode_state(checkpoint.machine_state)
        state.final_round_number, state.next_round_number = number, number + 1
        checkpoint = msgspec.structs.replace(
            checkpoint, final_round_number=number, machine_state=msgspec.msgpack.encode(state)
        )
        write_checkpoint(connection, checkpoint)


async def time_pages(url, record, screenshot_directory):
    number, keys = (
        record.header.round_number,
        sorted(item.commit.key for item in record.body.updates),
    )
    fragments = {
        "overview": "",
        "round": f"round/{number}",
        "round, last workers": f"round/{number}/workers/{keys[-50]}",
        "old rounds": f"rounds/{number // 2}",
        "balances": f"balances/{keys[len(keys) // 2]}",
        "settlements": "settlements",
        "account": keys[0],
        "account, old entries": f"{keys[0]}/{number // 2}",
    }
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=shutil.which("chromium"))
        for name, fragment in fragments.items():
            page = await browser.new_page()
            start_s = time.monotonic()
            await page.goto(f"{url}/#{fragment}")
            await page.wait_for_selector("#detail :is(td, dd)" if fragment else "#loss svg")
            load_s = time.monotonic() - start_s
            refresh_ms = await page.evaluate(REFRESH_SCRIPT)
            print(f"{name}: {load_s:.2f} s, then {refresh_ms:.0f} ms per refresh")
            for width in (1280, 390) if screenshot_directory else ():
                await page.set_viewport_size({"width": width, "height": 1400})
                await page.screenshot(path=screenshot_directory / f"{name}, {width}.png")
            await page.close()


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"workers": 20_000, "validators": 400, "rounds": 10_000, "history-keys": 100}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--screenshot-directory", type=Path)
    options = parser.parse_args()
    record = simulate_last_round(options)
    print(f"{record.header.commit_count} workers, {record.header.jury_count} disputes")
    with tempfile.TemporaryDirectory() as directory:
        pool, name = create_synthetic_pool(Path(directory, "pool")), "coordinator-0"
        async with start_cluster(pool) as cluster:
            path = pool.get_node_directory(name) / DATABASE_FILE_NAME
            await cluster.run_round(1)
            await asyncio.to_thread(wait_until, lambda: has_final_round(path))
            cluster.processes.kill_node(name)
            write_history(path, record, options.history_keys)
            cluster.processes.restart_node(name)
            await cluster.wait_for_health(name)
            await time_pages(cluster.urls[name], record, options.screenshot_directory)


if __name__ == "__main__":
    asyncio.run(main())
