"""Workers that wait at storage nodes, which run only the relay here."""

import asyncio
from contextlib import AsyncExitStack

import pytest
from aiohttp import web
from msgspec.structs import replace

from hearthline.client.coordinator import CoordinatorClient
from hearthline.protocol.entries import SetPaused, SkipRounds
from hearthline.service import create_application, relay, serve_application
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import HOUR_MS


@pytest.fixture
async def start_relay(cluster):
    async def start(urls=None, middleware=None):
        (node,) = cluster.pool.config.storage
        token, application = cluster.pool.get_storage_token(node.name), create_application("test")
        client = CoordinatorClient(
            urls or cluster.urls.values(), operator_token=token, session=cluster.session
        )
        relay.PublicationRelay(client).add_routes(application)
        application.middlewares.extend([middleware] if middleware else [])
        await stack.enter_async_context(serve_application(application, node.listen))

    async with AsyncExitStack() as stack:
        yield start


async def create_worker_client(cluster, **pool_changes):
    pool = replace(await cluster.client.get_pool(), **pool_changes)
    return CoordinatorClient(
        pool.coordinator_urls, session=cluster.session, role="worker", pool=pool
    )


async def test_workers_get_their_statements_without_reaching_a_coordinator(cluster, start_relay):
    await start_relay()
    await cluster.run_round(5)  # the next round audits it
    submissions, _ = await cluster.commit_round(5)
    number = submissions[0].commit.body.round_number
    await cluster.change_parameters(commit_window_ms=HOUR_MS)
    reveals = [item.build_entry() for item in submissions]
    await cluster.client.append_entries([*reveals, SetPaused(False)])
    unusable_urls = (f"{cluster.pool.config.storage[0].url}/no-coordinator",)
    worker = await create_worker_client(cluster, coordinator_urls=unusable_urls)
    keys = [item.key for item in submissions] + ["0" * 64]
    polls = asyncio.gather(*(worker.wait_for_statement(number, key) for key in keys))
    await cluster.finish_round()

    record = await cluster.client.get_record(number)
    results = {update.commit.key: update for update in record.body.updates}
    assert record.body.transfers
    for key, statement in zip(keys, await polls, strict=True):
        assert (statement.header, statement.signature) == (record.header, record.signature)
        assert statement.result == results.get(key)
        assert statement.transfers == tuple(t for t in record.body.transfers if t.key == key)
    opening = await cluster.client.get_worker_opening(number + 1)
    assert await worker.get_worker_opening(number + 1) == opening
    assert (await worker.get_status()).round_number == number + 1


async def test_modified_publication_is_ignored(cluster, start_relay):
    @web.middleware
    async def modify_response(request, handler):
        response = await handler(request)
        response.body = response.body.replace(b'"round_number":1,', b'"round_number":7,')
        bodies.append(response.body)
        return response

    bodies, worker = [], await create_worker_client(cluster)
    await start_relay(middleware=modify_response)
    await cluster.open_round()
    assert [(await worker.get_status()).round_number for _ in range(2)] == [1, 1]
    assert b'"round_number":7,' in bodies[0]


async def test_worker_leaves_a_relay_that_is_cut_off(cluster, start_relay, monkeypatch):
    monkeypatch.setattr(relay, "MAX_STALENESS_S", 0.05)
    await start_relay([f"{cluster.urls['coordinator-0']}/unreachable"])
    header, worker = await cluster.run_round(1), await create_worker_client(cluster)
    assert (await worker.wait_for_statement(header.round_number, "0" * 64)).header == header


async def test_statements_of_earlier_and_skipped_rounds(cluster, start_relay):
    await start_relay()
    header, worker = await cluster.run_round(1), await create_worker_client(cluster)
    number = (await cluster.run_round(1)).round_number + 1
    assert (await worker.wait_for_statement(header.round_number, "0" * 64)).header == header
    poll = asyncio.create_task(worker.wait_for_statement(number, "0" * 64))
    await cluster.client.append_entries([SkipRounds(number + 1)])
    assert await get_refusal_code(poll) == "not_found"
