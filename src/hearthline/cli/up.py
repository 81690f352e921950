"""`hearthline up`: every node of a pool on this machine."""

import signal
from collections import defaultdict
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli.options import JsonOption, PoolArgument
from hearthline.cli.output import escape_text, print_fields, print_json
from hearthline.cli.progress import open_progress_line
from hearthline.cli.status import describe_progress

if TYPE_CHECKING:
    from hearthline.local.supervisor import Supervisor


def start_pool(
    pool_path: PoolArgument,
    workers: Annotated[
        int, typer.Option(min=0, max=1000, help="Workers to run beside the reference workers.")
    ] = 0,
    as_json: JsonOption = False,
) -> None:
    """Run all nodes of a pool here until Ctrl-C."""
    from hearthline.local.pool import (
        LocalPool,
        bypass_proxies,
        check_single_machine,
        list_joined_names,
    )
    from hearthline.local.signals import run_until_signal
    from hearthline.local.supervisor import Supervisor
    from hearthline.pool.directory import PoolDirectory
    from hearthline.pool.files import lock_directory

    pool = PoolDirectory(pool_path)
    bypass_proxies(pool.config)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with lock_directory(pool.path), LocalPool(pool) as local_pool:
        check_single_machine(pool.config, joined_names := list_joined_names(pool))
        if not as_json:
            fields = {"Pool": pool.pool_id, "URL": ",".join(local_pool.urls)}
            if joined_names:
                marker = pool.get_joined_marker("NAME")
                fields["Elsewhere"] = f"{', '.join(joined_names)}; to run one here, delete {marker}"
            print_fields({**fields, "Logs": local_pool.get_log_path("*"), "Stop": "Ctrl-C"})
        local_pool.start_all(workers)
        report_health = _print_json_lines if as_json else _print_changes
        run_until_signal(report_health(Supervisor(local_pool)))


async def _print_json_lines(supervisor: "Supervisor") -> None:
    previous = None
    async for health in supervisor.watch_pool():
        current = (health.nodes, health.status and health.status.version)
        if current != previous:
            print_json(health)
        previous = current


async def _print_changes(supervisor: "Supervisor") -> None:
    states: dict[str, str] = {}
    with open_progress_line() as show_progress:
        async for health in supervisor.watch_pool():
            changes = defaultdict(list)
            for name, state in health.nodes.items():
                if states.get(name) != state:
                    changes[state].append(name)
            for state, names in changes.items():
                print(f"{', '.join(names)}: {escape_text(state)}", flush=True)
            states, status = health.nodes, health.status
            if status is None:
                show_progress(None, "waiting for a quorum of coordinators")
                continue
            show_progress((status.round_number, status.phase), describe_progress(status))
