import asyncio
import time

import pytest

from hearthline.client.failover import FailoverOperation, FailoverPolicy, NodeHealth, NodeRequest
from hearthline.protocol.errors import ErrorCode, RefusedError


class ScriptedNodes:
    """Nodes named "ok", "slow", "busy", "hang", "flaky" or an error code, plus a digit."""

    def __init__(self):
        self.started = []
        self.cancelled = []
        self.is_released = asyncio.Event()
        self.health = NodeHealth()

    async def run_attempt(self, attempt):
        self.started.append(attempt.name)
        behavior = attempt.name[:-1]
        if behavior == "hang":
            try:
                await asyncio.Event().wait()
            finally:
                self.cancelled.append(attempt.name)
        if behavior == "slow":  # succeeds once it counts as stalled
            while not attempt.is_stalled:
                await asyncio.sleep(0.001)
            behavior = "ok"
        if behavior == "busy":
            await self.is_released.wait()
            behavior = "ok"
        if behavior == "flaky":
            behavior = "ok" if self.started.count(attempt.name) > 2 else "overloaded"
        if behavior != "ok":
            raise RefusedError(ErrorCode(behavior), "scripted")
        return attempt.name

    async def run_operation(self, names, stall_timeout_s=0.05, fallback_names="", **options):
        policy = FailoverPolicy(stall_timeout_s, **{"abandon_timeout_s": 600} | options)
        operation = FailoverOperation(
            names.split(), self.run_attempt, policy, self.health, fallback_names.split
        )
        return await operation.collect_results("the item")


async def test_quorum_passes_failed_and_stalled_nodes():
    nodes = ScriptedNodes()
    results = await nodes.run_operation("hang1 ok1 storage_full1 ok2 ok3", required_count=2)
    await asyncio.sleep(0)
    assert results == ["ok1", "ok2"]
    assert nodes.cancelled == ["hang1"]
    assert nodes.health.sort_nodes(["hang1", "ok1"]) == ["ok1", "hang1"]


@pytest.mark.parametrize(
    ("names", "expected"),
    [
        ("", "not_found"),
        ("not_found1 not_found2", "not_found: no node has the item"),
        ("overloaded1 not_found1", "unavailable: .*overloaded1"),
        ("hang1", "unavailable: .*no progress"),
        ("reveal_late1 ok1", "reveal_late"),
    ],
)
async def test_failures_are_summarized(names, expected):
    with pytest.raises(RefusedError, match=expected):
        await ScriptedNodes().run_operation(names, abandon_timeout_s=0.2, skips_not_found=True)


async def test_failed_node_is_retried_while_another_hangs():
    nodes = ScriptedNodes()
    assert await nodes.run_operation("hang1 flaky1", retry_timeout_s=600) == ["flaky1"]
    assert nodes.started == ["hang1", "flaky1", "flaky1", "flaky1"]


async def test_general_slowness_adds_only_the_budget_of_requests():
    nodes = ScriptedNodes()
    names = [f"busy{index % 5} busy{(index + 1) % 5}" for index in range(100)]
    operations = asyncio.gather(*(nodes.run_operation(pair, 0.001) for pair in names))
    while len(nodes.started) < 108:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.1)
    assert len(nodes.started) == 108
    nodes.is_released.set()
    await operations


def test_node_is_stalled_only_if_it_is_much_slower_than_its_peers():
    health, now_s = NodeHealth(), time.monotonic()
    health.record_success(NodeRequest("peer", longest_wait_s=100))
    assert not health.confirm_stall(NodeRequest("slow", now_s - 200), 1)
    assert all(health.confirm_stall(NodeRequest("silent", now_s - 500), 1) for _ in range(100))
    health.down_names = frozenset(["down"])
    assert health.confirm_stall(NodeRequest("down", now_s - 2), 1)


def test_long_stall_is_confirmed_without_retry_tokens():
    health, start_s = NodeHealth(), time.monotonic() - 3.5
    health.record_success(NodeRequest("peer"))
    assert all(health.confirm_stall(NodeRequest(str(index), start_s), 3.5) for index in range(100))


async def test_min_count_suffices_only_when_no_other_node_responds():
    options = {"required_count": 3, "min_count": 2}
    assert len(await ScriptedNodes().run_operation("ok1 ok2 hang1 ok3", **options)) == 3
    assert len(await ScriptedNodes().run_operation("ok1 ok2 hang1 unavailable1", **options)) == 2
    with pytest.raises(RefusedError, match="unavailable"):
        await ScriptedNodes().run_operation("ok1 unavailable1 unavailable2", **options)


async def test_fallback_nodes_replace_failed_nodes_but_not_stalled_ones():
    nodes = ScriptedNodes()
    options = {"fallback_names": "not_found1 ok1", "skips_not_found": True, "retry_timeout_s": 600}
    assert await nodes.run_operation("slow1 not_found1", **options) == ["slow1"]
    assert await nodes.run_operation("unavailable1 not_found1", **options) == ["ok1"]
    assert nodes.started.count("ok1") == 1
