"""A storage machine with several processes."""

import asyncio
import subprocess
import sys

import psutil
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from hearthline.local.processes import is_process_alive
from hearthline.pool.config import StorageConfig, build_local_config
from tests.support.storage_cluster import PARAMETERS, run_cluster, wait_until


def test_processes_use_consecutive_ports_and_share_their_host():
    machine = StorageConfig("a", "https://[fd00::1]:7500/pool", "[::]:80", process_count=2)
    other = StorageConfig("b", "https://b.example:7500", "0.0.0.0:7500", site="west")
    config = replace(build_local_config(), storage=(machine, other))
    assert [(node.name, node.host, node.site) for node in config.storage_nodes] == [
        ("a", "fd00::1", UNSET),
        ("a@1", "fd00::1", UNSET),
        ("b", UNSET, "west"),
    ]
    second = config.get_storage_config("a@1")
    assert (second.url, second.listen) == ("https://[fd00::1]:7501/pool", "[::]:81")
    assert {node.host for node in replace(config, storage=(machine,)).storage_nodes} == {UNSET}
    for url in ("https://a.example", "https://a.example:65535"):
        with pytest.raises(ValueError, match="explicit port of at most 65534"):
            StorageConfig("a", url, "0.0.0.0:80", process_count=2)


@pytest.mark.parametrize(("fault", "exit_code"), [("stop", 0), ("child", 1), ("parent", -9)])
async def test_one_command_runs_processes_that_exit_together(tmp_path, fault, exit_code):
    config, commands = build_local_config(1, 1, PARAMETERS), []
    # On an address of its own, the ports after the first one are free too.
    port = int(config.storage[0].listen.split(":")[1])
    listen = f"127.1.{port // 256}.{port % 256}:{port}"
    node = StorageConfig("machine", f"http://{listen}", listen, process_count=3)

    def start_storage(processes, name):
        arguments = [sys.executable, "-m", "hearthline", "storage", tmp_path, name]
        commands.append(psutil.Popen(arguments, stderr=subprocess.DEVNULL))

    try:
        async with run_cluster(
            tmp_path, config=replace(config, storage=(node,)), start_storage=start_storage
        ) as cluster:
            (submission,) = await cluster.open_reveal_window()
            await cluster.upload_reveals([submission])
            assert cluster.list_holders(submission.blob) == {"machine", "machine@1", "machine@2"}
            (command,), children = commands, commands[0].children()
            child = next(item for item in children if "spawn_main" in " ".join(item.cmdline()))
            {"stop": command.terminate, "child": child.kill, "parent": command.kill}[fault]()
            assert await asyncio.to_thread(command.wait) == exit_code
            await wait_until(lambda: not any(map(is_process_alive, children)))
    finally:
        for command in filter(is_process_alive, commands):
            command.kill()
