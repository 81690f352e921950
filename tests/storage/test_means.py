"""Clients that compute a round's model from its prefetched mean."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from hearthline.client.models import ModelFollower
from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.errors import RefusedError
from hearthline.storage import means, node
from tests.support.storage_cluster import run_cluster, wait_until


async def start_round(cluster, followers, **overrides):
    await cluster.reveal_before_seal(2, **overrides)
    opening = await cluster.coordinator.get_opening(cluster.round_number)
    for follower in followers:
        await follower.fetch_adapter(opening.model)
    return opening


async def sum_updates(cluster):
    """Return the mean's blob. The step is not chosen until the returned tasks are exhausted."""
    tasks = cluster.answer_tasks()
    task = await anext(tasks)
    await cluster.upload_sum(task, await cluster.compute_sum(task))
    return (await cluster.wait_for_status(lambda status: status.mean)).mean, tasks


async def finish_round(cluster, tasks, followers):
    """Return the header, after checking that every follower obtains its model."""
    assert [task async for task in tasks] == []
    header = await cluster.coordinator.get_header(cluster.round_number, wait=True)
    expected = await cluster.client.fetch_blob(header.model)
    for follower in followers:
        adapter = await follower.fetch_adapter(header.model, header.step)
        assert tensors.encode_model(cluster.spec, adapter) == expected
        assert not adapter.flags.writeable
    return header


async def test_followers_download_only_means_after_their_first_model_and_velocity(cluster):
    homes = [await cluster.create_home() for _ in range(2)]
    for home in homes:
        home.fetch_relayed_blob = AsyncMock(wraps=home.fetch_relayed_blob)
    followers = [ModelFollower(home, cluster.spec) for home in homes]
    for follower_count, momentum in [(1, 900), (2, 900), (2, 0)]:
        active_followers = followers[:follower_count]
        opening = await start_round(cluster, active_followers, momentum=momentum)
        _, tasks = await sum_updates(cluster)
        await asyncio.gather(*(follower.wait_for_mean(opening) for follower in active_followers))
        await finish_round(cluster, tasks, active_followers)
    # The second follower joins in the only round that has a velocity.
    assert [home.fetch_relayed_blob.await_count for home in homes] == [1, 2]


async def test_follower_downloads_the_model_only_if_its_mean_is_wrong(proxied_cluster):
    cluster = proxied_cluster
    opening = await start_round(cluster, [])
    mean, tasks = await sum_updates(cluster)
    corrupt_name, stalled_name = set(cluster.names) - set(mean.holders)
    await wait_until(lambda: len(cluster.list_holders(mean)) == 3)
    names = (corrupt_name, stalled_name)
    followers = [ModelFollower(await cluster.create_home(name), cluster.spec) for name in names]
    for follower in followers:
        await follower.fetch_adapter(opening.model)
    cluster.proxies[stalled_name].is_forwarding.clear()
    await followers[1].wait_for_mean(opening)
    (path,) = cluster.find_files(corrupt_name, mean)
    path.write_bytes(path.read_bytes()[:-2000] + b"\x7f" * 2000)
    await followers[0].wait_for_mean(opening)
    await finish_round(cluster, tasks, followers)
    assert [follower.held_model.velocity is None for follower in followers] == [True, False]


def run_storage_with_request_limit(pool, name):
    means.MAX_MEAN_REQUESTS = 2
    return node.run_storage(pool, name)


async def test_polls_expire_are_limited_and_end_when_their_round_is_skipped(single_node_cluster):
    cluster, (name,) = single_node_cluster, single_node_cluster.names
    cluster.processes.stop_node(name)
    target = f"{__name__}:run_storage_with_request_limit"
    cluster.processes.start_node(name, target, {"pool": cluster.pool, "name": name})
    await cluster.wait_until_healthy(name)
    await cluster.open_reveal_window()
    url = f"{cluster.client.urls[name]}/v1/means/{cluster.round_number}"
    for wait_ms, expected in [(1, 204), (30_001, 400), ("x", 400)]:
        async with cluster.session.get(url, params={"wait_ms": wait_ms}) as response:
            assert response.status == expected
    path = f"/v1/means/{cluster.round_number}?wait_ms=30000"
    polls = asyncio.as_completed(
        [cluster.client.send_request(name, "GET", path, dict) for _ in range(3)]
    )
    with pytest.raises(RefusedError, match="overloaded"):
        await next(polls)
    await cluster.open_reveal_window()
    for poll in polls:
        with pytest.raises(RefusedError, match="not_found"):
            await poll


async def test_workers_get_the_mean_at_the_spare_link_rate_until_finality(tmp_path):
    async with run_cluster(tmp_path, storage_count=1, value_count=1_000_000) as cluster:
        await start_round(cluster, [], storage_bytes_per_s=1000)
        mean, tasks = await sum_updates(cluster)
        data = await cluster.client.fetch_blob(mean)  # books the link for minutes
        url = f"{cluster.client.urls['storage-0']}/v1/means/{cluster.round_number}?wait_ms=30000"
        requests = [asyncio.ensure_future(cluster.session.get(url)) for _ in range(3)]
        assert not (await asyncio.wait(requests, timeout=0.5))[0]
        assert await cluster.client.fetch_blob(mean) == data  # as a step voter does
        await finish_round(cluster, tasks, [])
        for response in await asyncio.gather(*requests):
            assert await response.read() == data
