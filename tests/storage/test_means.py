"""Clients that compute a round's model from its prefetched mean."""

import asyncio
import contextlib
from functools import partial
from unittest.mock import AsyncMock, Mock, patch

import numpy as np
import pytest

from hearthline.client.models import ModelFollower
from hearthline.client.storage import StorageClient
from hearthline.client.storage_transport import CHUNK_SIZE, split_buffer
from hearthline.pool.config import build_local_config
from hearthline.protocol.arithmetic import tensors
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage import means, node
from hearthline.storage.context import NodeContext
from hearthline.storage.models import ModelBuilder
from hearthline.storage.relay import BlobRelay
from hearthline.storage.store import PERMANENT, BlobStore
from tests.support.storage_cluster import PARAMETERS, create_pool_directory, run_cluster, wait_until

MEAN_DATA = tensors.encode_mean(np.ones(CHUNK_SIZE, np.int16))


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


@pytest.mark.parametrize("size", [None, 5])
async def test_follower_replaces_an_obsolete_or_malformed_mean(single_node_cluster, size):
    cluster = single_node_cluster
    follower = ModelFollower(home := await cluster.create_home(), cluster.spec)
    opening = await start_round(cluster, [follower])
    _, tasks = await sum_updates(cluster)
    data = tensors.encode_mean(np.ones(cluster.spec.value_count, np.int16))
    with patch.object(home, "wait_for_mean", AsyncMock(return_value=data[:size])):
        await follower.wait_for_mean(opening)
    await finish_round(cluster, tasks, [follower])
    assert follower.download_count == 1  # of the initial model


async def test_worker_that_moves_after_finality_gets_the_mean_from_its_new_home(cluster):
    await start_round(cluster, [])
    mean, tasks = await sum_updates(cluster)
    await wait_until(lambda: len(cluster.list_holders(mean)) == 3)
    await finish_round(cluster, tasks, [])

    async def is_final():
        health = await cluster.client.send_request("storage-0", "GET", "/healthz", dict)
        return health["phase"] == "final"

    await wait_until(is_final)
    url = f"{cluster.client.urls['storage-0']}/v1/means/{cluster.round_number}?wait_ms=30000"
    async with cluster.session.get(url) as response:
        assert compute_digest(await response.read()) == mean.digest


def run_storage_with_request_limit(pool, name):
    means.MAX_MEAN_REQUESTS = 2
    return node.run_storage(pool, name)


async def test_node_that_was_paused_while_the_mean_was_replaced_serves_the_final_one(tmp_path):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context:
        sender = means.MeanSender(context, relay := AsyncMock(), AsyncMock())
        await sender.send_mean(Mock(), 1, 0, False)
        final_mean = BlobRef("1" * 64, 1)
        context._status = Mock(
            round_number=2, final_round_number=1, final_mean=final_mean, lost_rounds=()
        )
        await sender.send_mean(Mock(), 1, 0, False)
        relay.cache_blob.assert_awaited_with(final_mean)


async def test_node_that_cannot_start_a_final_mean_sends_its_worker_elsewhere(tmp_path):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context:
        sender = means.MeanSender(context, AsyncMock(), AsyncMock())
        sender._sender.send_chunks.side_effect = TimeoutError
        context._status = Mock(
            final_round_number=1, final_mean=BlobRef("1" * 64, 1), lost_rounds=()
        )
        with patch.object(context.store, "get_path", return_value=tmp_path):
            assert (await sender.send_mean(Mock(), 1, 0, False)).status == 204
            with pytest.raises(RefusedError, match="overloaded"):
                await sender.send_mean(Mock(), 1, 2, False)


async def test_poll_ends_when_a_restore_has_lost_its_round(tmp_path):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context:
        context._status = Mock(round_number=1, final_round_number=1, lost_rounds=((2, 3),))
        with pytest.raises(RefusedError, match="not_found"):
            await means.MeanSender(context, AsyncMock(), AsyncMock()).send_mean(Mock(), 2, 0, False)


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


async def fetch_mean_size(cluster, query=""):
    url = f"{cluster.client.urls['storage-0']}/v1/means/{cluster.round_number}?wait_ms=30000"
    async with cluster.session.get(url + query) as response:
        return len(await response.read())


@pytest.mark.parametrize(("rms", "expected_share"), [(130, 0.63), (3000, 1)])
async def test_mean_is_packed_on_request_if_that_is_smaller(
    single_node_cluster, rms, expected_share
):
    cluster = single_node_cluster
    values = np.random.default_rng(0).normal(0, rms, cluster.spec.value_count).astype(np.int16)
    cluster.build_update = partial(cluster.build_update, values)
    follower = ModelFollower(await cluster.create_home(), cluster.spec)
    await cluster.reveal_before_seal(1)
    opening = await cluster.coordinator.get_opening(cluster.round_number)
    await follower.fetch_adapter(opening.model)
    mean, tasks = await sum_updates(cluster)
    assert await fetch_mean_size(cluster) == mean.size
    packed_size = await fetch_mean_size(cluster, "&may_pack=1")
    assert packed_size / mean.size == pytest.approx(expected_share, abs=0.01)
    await follower.wait_for_mean(opening)
    await finish_round(cluster, tasks, [follower])
    assert follower.download_count == 1


@contextlib.asynccontextmanager
async def run_relaying_node(directory, mean_data):
    """Yield a node's context, whose parent sends the last byte of the mean on `may_finish`."""
    pool = create_pool_directory(directory, build_local_config(1, 1, PARAMETERS), CHUNK_SIZE)
    store = BlobStore(directory / "node", pool.public_directory, 0)
    context = NodeContext(
        pool, "storage-0", store, Mock(), StorageClient(pool.config.storage_nodes)
    )
    mean = BlobRef(compute_digest(MEAN_DATA), len(MEAN_DATA))
    context._status = Mock(round_number=1, final_round_number=0, mean=mean, lost_rounds=())
    context.may_finish = asyncio.Event()

    async def generate_chunks():
        yield mean_data[:-1]
        await context.may_finish.wait()
        yield mean_data[-1:]

    context.peers.read_blob = lambda blob, consume_chunks, names: consume_chunks(generate_chunks())
    with contextlib.closing(store.disk):
        yield context
        await context.cancel_tasks()


async def test_node_that_still_relays_the_mean_at_finality_serves_it(tmp_path):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context:
        blob_sender = AsyncMock()
        sender = means.MeanSender(context, BlobRelay(context), blob_sender)
        assert (await sender.send_mean(Mock(), 1, 0, True)).status == 204
        mean = context.status.mean
        context._status = Mock(
            round_number=1, final_round_number=1, mean=None, final_mean=mean, lost_rounds=()
        )
        with pytest.raises(RefusedError, match="not_found"):  # a stalled relay holds no worker
            await sender.send_mean(Mock(), 1, 0, True)
        context.may_finish.set()
        assert await sender.send_mean(Mock(), 1, 60, True) is blob_sender.send_chunks.return_value


@pytest.mark.parametrize("is_corrupt", [False, True])
async def test_candidate_is_built_while_its_mean_arrives_but_never_from_wrong_bytes(
    tmp_path, is_corrupt
):
    async with run_relaying_node(tmp_path, MEAN_DATA[:-1] + bytes([is_corrupt])) as context:
        candidate = Mock(
            model=context.genesis.initial_model,
            velocity=None,
            mean=context.status.mean,
            momentum=0,
            step=1000,
        )
        builder = ModelBuilder(context, BlobRelay(context), Mock())
        build = context.start_task(builder._build_from_inputs(1, candidate))
        files = context.store.disk.partial_files
        await wait_until(lambda: any(file.size > len(MEAN_DATA) for file in files), 30)
        context.may_finish.set()
        if is_corrupt:
            with pytest.raises(RefusedError, match="corrupt"):
                await build
        else:
            assert context.store.get_size((await build)[0].digest) == candidate.model.size


async def test_candidates_of_one_mean_write_their_velocity_once_unless_it_is_lost(tmp_path):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context:
        context.may_finish.set()
        store, mean, relay = context.store, context.status.mean, BlobRelay(context)
        await relay.cache_blob(mean)
        store.add_file = AsyncMock(wraps=store.add_file)
        builder, model = ModelBuilder(context, relay, Mock()), context.genesis.initial_model
        for step, expected_file_count in [(600, 2), (1200, 3), (1800, 5)]:
            candidate = Mock(model=model, velocity=None, mean=mean, momentum=900, step=step)
            _, velocity = await builder._build_from_inputs(1, candidate)
            assert store.add_file.await_count == expected_file_count
            assert await store.verify_blob(velocity.digest)
            if step == 1200:
                await store.remove_blob(velocity.digest, store.get_location(velocity.digest))


async def test_relay_serves_the_mean_that_its_node_has_joined_while_a_pull_stalls(tmp_path):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context, asyncio.timeout(30):
        chunks = BlobRelay(context).read_blob(context.status.mean, 0, len(MEAN_DATA))
        first_chunk = await anext(chunks)
        with context.store.disk.create_partial_file(0) as file:
            file.append(MEAN_DATA)
            await context.store.add_file(file, PERMANENT)
        assert b"".join([first_chunk, *[chunk async for chunk in chunks]]) == MEAN_DATA


@pytest.mark.parametrize("is_substitute_working", [False, True])
async def test_late_mean_is_also_read_from_the_substitute(tmp_path, is_substitute_working):
    async with run_relaying_node(tmp_path, MEAN_DATA) as context, asyncio.timeout(60):
        read_from_parent = context.peers.read_blob

        async def read_blob(blob, consume_chunks, names):
            if names != ["substitute"]:
                return await read_from_parent(blob, consume_chunks, names)
            if is_substitute_working:
                return await consume_chunks(split_buffer(MEAN_DATA))
            asyncio.get_running_loop().call_later(0.01, context.may_finish.set)
            raise RefusedError(ErrorCode.UNAVAILABLE, "scripted")

        context.peers.read_blob = read_blob
        tree = {context.name: ["parent", "substitute"]}
        context.peers.placement.build_relay_tree = lambda size: tree
        await BlobRelay(context).cache_blob(mean := context.status.mean)
        assert context.store.get_path(mean.digest).read_bytes() == MEAN_DATA
