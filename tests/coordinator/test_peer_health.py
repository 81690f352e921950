"""Which peers a coordinator names as failed."""

import asyncio
import random
from types import SimpleNamespace

import pytest

from devtools.simulation.virtual_time import run_in_virtual_time
from hearthline.coordinator import peer_health
from hearthline.coordinator.monitoring import get_peer_failures
from hearthline.protocol.errors import ErrorCode, RefusedError


@pytest.mark.parametrize(("latency_s", "is_named"), [(0.1, False), (2.5, False), (1000, True)])
def test_peer_that_answers_slowly_is_not_named_as_silent(monkeypatch, latency_s, is_named):
    async def send_request(name, path, timeout_s):
        try:
            await asyncio.wait_for(asyncio.sleep(latency_s), timeout_s)
        except TimeoutError as error:
            raise RefusedError(ErrorCode.UNAVAILABLE, "timeout") from error

    async def monitor_peer():
        clock = SimpleNamespace(monotonic=asyncio.get_running_loop().time)
        monkeypatch.setattr(peer_health, "time", clock)
        peers = SimpleNamespace(
            run_for_each_peer=lambda run: run("peer"), send_request=send_request
        )
        health = peer_health.PeerHealth("own", peers)
        task = asyncio.create_task(health.monitor_peers())
        await asyncio.sleep(7)
        assert task.cancel(), task.exception()
        return dict(health.failures)

    assert bool(run_in_virtual_time(monitor_peer(), random.Random(0))) is is_named


@pytest.mark.parametrize("has_quorum", [False, True])
def test_peer_without_a_quorum_is_named_only_by_a_coordinator_that_has_one(has_quorum):
    reason = "this coordinator cannot reach a quorum of the log"
    failures = {"a": f"Coordinator a is unavailable: {reason}: timeout.", "b": "It is silent."}
    coordinator = SimpleNamespace(
        reader=SimpleNamespace(failure=None if has_quorum else reason),
        peer_health=SimpleNamespace(failures=failures),
    )
    assert set(get_peer_failures(coordinator)) == ({"a", "b"} if has_quorum else {"b"})
