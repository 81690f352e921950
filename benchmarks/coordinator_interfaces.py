"""Times what an operator waits for, on the coordinators that `coordinator_load` has loaded."""

import shutil
import time
from contextlib import contextmanager

from hearthline.coordinator.peers import Peers
from hearthline.coordinator.restore import LostHistory, copy_database, rebase_database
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
    source = next(name for name in cluster.urls if name != crashed)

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
    peers, path = Peers(cluster.urls, pool.operator_token, machine.session), pool.path / "backup"
    with measure_duration("database backup"):
        state = await copy_database(pool, peers, source, path)
    with measure_duration("database restore"):
        rebase_database(pool, path, LostHistory(state.next_round_number - 1))
    return times_s


def is_running(processes, name):
    return name in processes.names and processes.is_running(name)
