"""Long polls that last much longer than a client may stay at a paused coordinator."""

import asyncio

import msgspec

from hearthline.client.coordinator import MAX_WAIT_MS, CoordinatorClient
from hearthline.client.failover import MAX_SILENCE_S
from hearthline.protocol.entries import SkipRounds
from hearthline.protocol.records import RoundHeader
from tests.support.refusals import get_refusal_code

LONG_POLLS = "hearthline_public_long_polls"


def create_worker_client(cluster):
    client = CoordinatorClient(cluster.urls.values(), session=cluster.session)
    client.choose_wait_ms = lambda polls_per_s: MAX_WAIT_MS  # as in a large pool
    return client


async def test_poll_leaves_a_paused_coordinator_but_not_a_running_one(replicated_cluster):
    cluster = replicated_cluster
    (submission,), _ = await cluster.commit_round(1)
    await cluster.client.append_entries([submission.build_entry()])
    client, number = create_worker_client(cluster), submission.commit.body.round_number
    first_name = next(name for name, url in cluster.urls.items() if url == client.urls[0])
    other_names = cluster.urls.keys() - {first_name}

    async def count_other_polls():
        return sum([await cluster.read_metric(LONG_POLLS, name) for name in other_names])

    poll = asyncio.create_task(client.wait_for_statement(number, submission.key))
    await asyncio.sleep(MAX_SILENCE_S + 0.5)
    assert await count_other_polls() == 0
    cluster.processes.pause(first_name)
    async with asyncio.timeout(MAX_WAIT_MS / 1000 * 2 / 3):  # the poll itself has not expired
        while not await count_other_polls():
            await asyncio.sleep(0.1)
    cluster.client = cluster.create_client(*other_names)
    header = await cluster.finish_round()
    assert (await poll).header == header


async def test_heartbeats_precede_the_json_and_a_later_refusal_reaches_the_client(cluster):
    skipped_poll = asyncio.create_task(
        create_worker_client(cluster).wait_for_statement(1, 64 * "0")
    )
    url = f"{cluster.urls['coordinator-0']}/v1/rounds/2?wait_ms={MAX_WAIT_MS}&heartbeats=true"
    async with cluster.session.get(url) as response, cluster.session.get(url) as abandoned:
        abandoned.close()
        assert await response.content.readexactly(2) == b"  "
        await cluster.client.append_entries([SkipRounds(2)])
        await cluster.run_round()
        header = msgspec.json.decode(await response.read(), type=RoundHeader)
    assert header == await cluster.client.get_header(2)
    assert await get_refusal_code(skipped_poll) == "not_found"
