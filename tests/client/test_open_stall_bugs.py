"""Open bugs that delay a worker. See journal/bugs/open-stall-bugs.md."""

from contextlib import AsyncExitStack
from unittest.mock import AsyncMock

import msgspec
import pytest

from hearthline.protocol.genesis import StorageNode
from hearthline.protocol.records import Phase
from tests.client.test_home_timeouts import build_response, open_scripted_round

FAILOVER_MS = 5000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="three-silent-nodes-delay-reveal")
async def test_three_silent_nodes_delay_a_reveal_by_less_than_its_margin():
    nodes = [StorageNode(name, f"http://{name}.invalid") for name in "abcdefg"]
    async with AsyncExitStack() as stack:
        home = await open_scripted_round(
            stack, nodes, reveal_window_ms=30_000, failover_ms=FAILOVER_MS
        )
        deadline_ms = home.latest_status.commit_deadline_ms
        home.get_pool_time_ms = lambda: deadline_ms
        response = msgspec.json.encode(build_response(home, phase=Phase.REVEAL))
        home._fetch_body = AsyncMock(side_effect=[*[TimeoutError] * 3, response])
        await home.wait_for_commit_close(1)
    calls = [call.args for call in home._fetch_body.call_args_list[:3]]
    delay_s = calls[0][3] + sum(arguments[4] for arguments in calls)  # the wait and the timeouts
    assert delay_s < FAILOVER_MS / 1000
