"""What a coordinator answers when it cannot use the log, and after it has restarted."""

import asyncio
import resource

import pytest

from hearthline.protocol.crypto import sign_message
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Reservation
from tests.coordinator.test_faults import wait_for_trim
from tests.support.synthetic_pool import (
    COVERED_WORKER_COUNT,
    VERSION_HEADERS,
    count_useful_updates,
    derive_key,
)


async def test_slot_without_a_seed_needs_a_quorum(replicated_cluster):
    cluster, (name, *others) = replicated_cluster, replicated_cluster.urls
    await cluster.change_parameters(draw_percent=20, max_workers=1)
    reservation = Reservation((await cluster.open_round()).round_number, 0)
    message = sign_message(derive_key("worker"), cluster.pool.pool_id, reservation)
    assert (await cluster.create_client(name).submit_reservation(message)).body.shard_seed is None
    for other in others:
        cluster.processes.kill_node(other)
    await cluster.wait_for_health(name, 503)
    with pytest.raises(RefusedError, match="no coordinator"):
        await cluster.create_client(name, timeout_s=2).submit_reservation(message)


async def test_coordinator_that_cannot_append_is_unavailable_until_it_can(cluster):
    name = "coordinator-0"
    pid, url = cluster.processes.get_pid(name), cluster.urls[name]
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    async with asyncio.timeout(100):
        long_poll = asyncio.ensure_future(
            cluster.session.get(f"{url}/v1/rounds/9?wait_ms=30000", headers=VERSION_HEADERS)
        )
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (1, limits[1]))
        async with await long_poll as response:
            assert response.status == 503
        assert "cannot append" in (await cluster.wait_for_health(name, 503))["message"]
    assert await cluster.read_metric("hearthline_available") == 0
    assert "cannot append" in str(await cluster.client.send_request("/v1/alerts", list))
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    header = await cluster.run_round(COVERED_WORKER_COUNT)
    assert header.accepted_count == count_useful_updates(header)
    cluster.processes.get_log_path(name).write_text("")  # logging has reported its failed writes


async def test_tree_of_the_final_round_survives_a_restart(cluster):
    await cluster.run_round()
    expected = await cluster.client.get_tree()
    await cluster.change_parameters()  # the checkpoint follows the round's confirmation
    await wait_for_trim(cluster)
    cluster.processes.restart_node("coordinator-0")
    assert await cluster.client.get_tree() == expected
