import asyncio

import pytest

from hearthline.client.hedging import HedgedOperation, HedgePolicy, NodeHealth
from hearthline.protocol.errors import ErrorCode, RefusedError


class ScriptedNodes:
    """Nodes named by their behavior: "ok", "hang", "flaky" or an error code, plus a digit."""

    def __init__(self):
        self.started = []
        self.cancelled = []
        self.health = NodeHealth()

    async def run_attempt(self, attempt):
        self.started.append(attempt.name)
        behavior = attempt.name[:-1]
        if behavior == "hang":
            try:
                await asyncio.Event().wait()
            finally:
                self.cancelled.append(attempt.name)
        if behavior == "flaky":
            behavior = "ok" if self.started.count(attempt.name) > 2 else "overloaded"
        if behavior != "ok":
            raise RefusedError(ErrorCode(behavior), "scripted")
        return attempt.name

    async def run_operation(self, names, stall_timeout_s=0.05, **options):
        policy = HedgePolicy(stall_timeout_s, **{"abandon_timeout_s": 600} | options)
        operation = HedgedOperation(names.split(), self.run_attempt, policy, self.health)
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
        ("not_found1 not_found2", "not_found: no storage node has the item"),
        ("overloaded1 not_found1", "unavailable: .*overloaded1"),
        ("hang1", "unavailable: .*no progress"),
        ("reveal_late1 ok1", "reveal_late"),
    ],
)
async def test_failures_are_summarized(names, expected):
    with pytest.raises(RefusedError, match=expected):
        await ScriptedNodes().run_operation(names, abandon_timeout_s=0.2)


async def test_failed_node_is_retried_while_another_hangs():
    nodes = ScriptedNodes()
    assert await nodes.run_operation("hang1 flaky1", retries_nodes=True) == ["flaky1"]
    assert nodes.started == ["hang1", "flaky1", "flaky1", "flaky1"]


async def test_general_stall_hedges_only_a_few_operations():
    nodes = ScriptedNodes()
    operations = asyncio.gather(
        *(nodes.run_operation("hang1 hang2", max_hedged_operations=3) for _ in range(50)),
        return_exceptions=True,
    )
    while "hang2" not in nodes.started:
        await asyncio.sleep(0.05)
    await asyncio.sleep(0.2)
    assert nodes.started.count("hang2") == 3
    operations.cancel()
    with pytest.raises(asyncio.CancelledError):
        await operations
    assert nodes.health.hedged_operation_count == 0
