"""Times what an operator waits for, on the coordinators that `coordinator_load` has loaded."""

import asyncio
import os
import shutil
import sqlite3
import subprocess
import sys
import time
from contextlib import closing, contextmanager

from hearthline.client.wire import ARCHIVED_PATH, Accepted
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.restore import copy_database
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.entries import SetPaused
from tests.support import synthetic_pool as synthetic

KEY = get_public_key(synthetic.derive_key("worker", 1))
PATHS = (
    *("status", "alerts", "totals", "tree", "settlements", "balances?limit=51", "keys?prefix=abc"),
    *(f"accounts/{KEY}", "rounds/1/summary", "rounds/1/opening", "rounds/1/updates?limit=51"),
    *("rounds/1/transfers?reason=audit_failed&limit=51", "rounds/1/audits", "rounds/1/record"),
)


async def time_interfaces(machine):
    """Return seconds by interface. One coordinator of `machine` must have crashed."""
    pool, processes, cluster, times_s = machine.pool, machine.processes, machine.cluster, {}
    (crashed,) = [name for name in cluster.urls if not is_running(processes, name)]
    source, ca_file = next(name for name in cluster.urls if name != crashed), pool.config.ca_file

    @contextmanager
    def measure_duration(name):
        start_s = time.monotonic()
        yield
        times_s[name] = round(time.monotonic() - start_s, 2)

    await machine.client.append_entries([SetPaused(True)])
    await machine.client.get_account(KEY)  # waits until the database has the round
    for path in PATHS:
        with measure_duration(path.replace(KEY, "KEY")):
            url, headers = f"{cluster.urls[source]}/v1/{path}", synthetic.VERSION_HEADERS
            async with machine.session.get(url, headers=headers, raise_for_status=True) as response:
                await response.read()
    with measure_duration("restart after the crash"):
        processes.restart_node(crashed)
        await cluster.wait_for_health(crashed)
    processes.kill_node(crashed)
    shutil.rmtree(pool.get_node_directory(crashed))
    with measure_duration("catch-up from an empty disk"):
        processes.restart_node(crashed)
        await cluster.wait_for_health(crashed)
    for name in cluster.urls:
        make_rewards_payable(pool.get_node_directory(name) / DATABASE_FILE_NAME)
    with measure_duration("settle"):
        await run_command("settle", pool.path)
    with measure_duration("settlement"):
        await run_command("settlement", cluster.urls[source], "--number", 1, ca_file=ca_file)
    peers, path = Peers(cluster.urls, pool.operator_token, machine.session), pool.path / "backup"
    with measure_duration("database backup"):
        await copy_database(pool, peers, source, path)
    await machine.client.send_request(ARCHIVED_PATH, Accepted)
    for name in cluster.urls:
        processes.kill_node(name)
        shutil.rmtree(pool.get_node_directory(name))
    with measure_duration("pool restore"):
        await run_command("pool", "restore", pool.path, "--archive-is-current")
    with measure_duration("start after the restore"):
        for name in cluster.urls:
            processes.restart_node(name)
        await cluster.wait_for_health(source)
    return times_s


def make_rewards_payable(database_path):
    """Give each key an address and vest its pay, which would take many rounds through the log."""
    with closing(sqlite3.connect(database_path, timeout=60)) as connection, connection:
        connection.execute("UPDATE accounts SET vested = awarded - forfeited")
        connection.execute("INSERT INTO address_changes SELECT key, 1, key, 0 FROM accounts")


async def run_command(*arguments, ca_file=None):
    """Run `hearthline` with `arguments`, and discard its standard output."""
    command = [sys.executable, "-m", "hearthline", *map(str, arguments)]
    environment = os.environ | ({"SSL_CERT_FILE": str(ca_file)} if ca_file else {})
    await asyncio.to_thread(
        subprocess.run, command, check=True, stdout=subprocess.DEVNULL, env=environment
    )


def is_running(processes, name):
    return name in processes.names and processes.is_running(name)
