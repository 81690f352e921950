"""The action `rolling_restart` follows the manual."""

import asyncio

from devtools.faults.scenarios import build_fault_scenario
from hearthline.bench.nodes import MachineNodes
from hearthline.bench.plan import MachineContext
from hearthline.bench.prepare import prepare_run
from hearthline.bench.scenario import Fault


async def test_each_server_restarts_once_its_predecessor_is_healthy(tmp_path, monkeypatch):
    fault = Fault(action="rolling_restart", target="storage-2", round_number=1)
    await asyncio.to_thread(
        prepare_run, tmp_path / "run", build_fault_scenario([fault], 1), (), str
    )
    with MachineNodes(MachineContext(tmp_path / "run", 0, tmp_path / "data", 0.0)) as nodes:
        config, steps = nodes.pool.config, []
        names = {node.url: node.name for node in (*config.coordinators, *config.storage)}
        restart_node, wait_for_health = nodes.restart_node, nodes.wait_for_health

        def record_restart(name):
            steps.append((name, nodes.get_exit_codes().get(name)))
            restart_node(name)

        async def record_health(url):
            await wait_for_health(url)
            steps.append((names[url], "healthy"))

        async with asyncio.timeout(300):
            nodes.start_servers()
            await asyncio.gather(*map(wait_for_health, names))
            monkeypatch.setattr(nodes, "restart_node", record_restart)
            monkeypatch.setattr(nodes, "wait_for_health", record_health)
            async with nodes.apply_fault(fault, fault.target):
                pass
    assert [step for step in steps if step[0] != "coordinator-0"] == [
        (f"storage-{index}", outcome) for index in (2, 3, 0, 1) for outcome in (0, "healthy")
    ]
    assert [outcome for name, outcome in steps if name == "coordinator-0"] == [0, "healthy"]
