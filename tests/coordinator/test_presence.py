"""Which validators the writer logs as offline."""

import asyncio

from hearthline.client.coordinator import CoordinatorClient
from hearthline.coordinator.formats import decode_batch
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.snapshots import fetch_snapshot
from hearthline.protocol.committees.entries import AvoidValidators
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.entries import ValidatorsOffline
from tests.support.synthetic_pool import create_synthetic_pool, start_cluster


async def poll_feed(client, key):
    async with client:
        while True:
            await client.get_feed(1, key, 0)
            await asyncio.sleep(0.1)


async def fetch_entries(cluster, name, entry_type):
    peers = Peers(cluster.urls, cluster.pool.operator_token, cluster.session)
    return [
        entry
        for record in (await fetch_snapshot(peers, name)).records
        for proposal in decode_batch(record).proposals
        for entry in proposal.entries
        if isinstance(entry, entry_type)
    ]


async def fetch_offline_indexes(cluster, name):
    entries = await fetch_entries(cluster, name, ValidatorsOffline)
    return {index for entry in entries for index in entry.validators}


async def test_validator_that_only_another_coordinator_serves_is_not_offline(tmp_path):
    pool = create_synthetic_pool(tmp_path / "pool", 3)
    async with start_cluster(pool, validator_count=5) as cluster, asyncio.TaskGroup() as group:
        opening, (remote, absent, *others) = await cluster.open_round(), cluster.validator_keys
        writer = (await cluster.wait_for_health("coordinator-0"))["writer"]
        follower = min(cluster.urls.keys() - {writer})
        client = CoordinatorClient(cluster.urls[follower], pool=await cluster.client.get_pool())
        client.replace_urls([cluster.urls[follower]])
        tasks = [group.create_task(poll_feed(client, remote))]
        client = cluster.create_client(follower)
        while not (await client.send_request("/internal/v1/validator-states", dict))["connected"]:
            await asyncio.sleep(0.1)
        for key in others:
            client = CoordinatorClient(cluster.urls.values(), role="validator")
            tasks.append(group.create_task(poll_feed(client, key)))
        while not (indexes := await fetch_offline_indexes(cluster, writer)):
            await asyncio.sleep(0.5)
        for task in tasks:
            task.cancel()
    keys = {opening.validators[index] for index in indexes}
    assert get_public_key(absent) in keys and get_public_key(remote) not in keys


async def test_connected_validator_that_stops_reading_its_feed_is_avoided(tmp_path):
    pool = create_synthetic_pool(tmp_path / "pool", 3)
    async with start_cluster(pool, validator_count=4) as cluster, asyncio.TaskGroup() as group:
        await cluster.commit_round(2)
        opening = await cluster.client.get_opening((await cluster.client.get_status()).round_number)
        number, (stalled, *readers) = opening.round_number, cluster.validator_keys
        writer = (await cluster.wait_for_health("coordinator-0"))["writer"]
        client = cluster.create_client(min(cluster.urls.keys() - {writer}))

        async def follow_feed(key):
            cursor = 0
            while True:
                cursor += len((await client.get_feed(number, key, cursor)).events)

        tasks = [group.create_task(follow_feed(key)) for key in readers]
        async with CoordinatorClient(cluster.urls.values(), role="validator") as stalled_client:
            await stalled_client.get_feed(number, stalled, 0)
            expected = AvoidValidators(number, (opening.validators.index(get_public_key(stalled)),))
            async with asyncio.timeout(240):  # on a busy machine, a reader may be avoided at first
                while (await fetch_entries(cluster, writer, AvoidValidators))[-1:] != [expected]:
                    await asyncio.sleep(0.5)
        for task in tasks:
            task.cancel()
