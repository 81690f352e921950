"""Repeated, equal or empty commits cannot delay the others."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.protocol.errors import RefusedError
from hearthline.storage.home import MAX_FORWARDED_MESSAGES
from hearthline.worker.submission import sign_submission
from tests.support.homes import open_round, reserve_submission
from tests.support.storage_cluster import read_raw_response

NODE = "storage-0"


async def test_commit_is_accepted_while_repetitions_fill_their_limit(single_node_cluster):
    cluster, writers = single_node_cluster, []
    home = await cluster.create_home(NODE)
    await open_round(cluster, home)
    (repeated, _), (other, _) = [await reserve_submission(cluster, home) for _ in range(2)]

    async def post_commit(messages):
        body = msgspec.json.encode(messages.commit_request)
        reader, writer = await cluster.connect_to_node(NODE)
        head = b"POST /v1/commits HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n" % len(body)
        writer.write(head + body)
        writers.append(writer)
        return asyncio.create_task(read_raw_response(reader))

    cluster.processes.pause_node("coordinator-0")
    repetitions = [await post_commit(repeated) for _ in range(MAX_FORWARDED_MESSAGES + 2)]
    assert (await next(asyncio.as_completed(repetitions)))["code"] == "overloaded"
    response = await post_commit(other)
    assert (await (await post_commit(repeated)))["code"] == "overloaded"
    cluster.processes.resume_node("coordinator-0")
    answer, *_ = await asyncio.gather(response, *repetitions)
    for writer in writers:
        writer.close()
    assert "signature" in answer


async def test_concurrent_commits_with_equal_declarations_share_their_copies(cluster):
    home, data, bodies = await cluster.create_home(NODE), cluster.build_update(), []
    opening = await open_round(cluster, home)
    for key in [SigningKey.generate() for _ in range(60)]:
        await reserve_submission(cluster, home, key)
        arguments = (cluster.pool.pool_id, opening, data, opening.procedure.shard_sequence_count)
        messages = sign_submission(key, *arguments, salt="0" * 64)
        bodies.append(msgspec.json.encode(messages.commit_request))
    await asyncio.gather(
        *(
            cluster.client.send_request(NODE, "POST", "/v1/commits", dict, data=body)
            for body in bodies
        )
    )
    metric = 'hearthline_request_duration_seconds_count{route="/internal/v1/replicas'
    assert 1 <= await cluster.read_metric("storage-1", metric) < len(bodies) / 2


async def test_flood_of_metrics_does_not_hold_back_the_queue_of_commits(single_node_cluster):
    cluster, finished_paths = single_node_cluster, []
    connections = [await cluster.connect_to_node(NODE) for _ in range(900)]
    lines = [b"GET /metrics"] * 300 + [b"POST /v1/commits"] * 600

    async def read_response(line, reader):
        await reader.readline()
        finished_paths.append(line)

    cluster.processes.pause_node(NODE)
    for line, (_, writer) in zip(lines, connections, strict=True):
        writer.write(line + b" HTTP/1.1\r\nHost: test\r\n\r\n")
    cluster.processes.resume_node(NODE)
    await asyncio.gather(*map(read_response, lines, (reader for reader, _ in connections)))
    for _, writer in connections:
        writer.close()
    assert set(finished_paths[-50:]) == {b"GET /metrics"}


async def test_replay_of_another_round_does_not_make_a_commit_late(single_node_cluster):
    """Anyone can take a key's earlier commits from the record."""
    cluster, key = single_node_cluster, SigningKey.generate()
    home = await cluster.create_home(NODE)
    await open_round(cluster, home)
    old, _ = await reserve_submission(cluster, home, key)
    await cluster.abandon_round()
    await open_round(cluster, home, commit_window_ms=20_000, failover_ms=10_000)
    new, _ = await reserve_submission(cluster, home, key)
    await check_second_commit_counts(cluster, old.commit_request, new.commit_request)


async def test_timely_repetition_counts_if_the_first_attempt_fails_late(single_node_cluster):
    cluster = single_node_cluster
    home = await cluster.create_home(NODE)
    await open_round(cluster, home, commit_window_ms=20_000, failover_ms=10_000)
    request = (await reserve_submission(cluster, home))[0].commit_request
    await check_second_commit_counts(cluster, replace(request, declarations=b""), request)


async def check_second_commit_counts(cluster, *commit_requests):
    """Send `commit_requests` in time, during a short log gap that ends after the deadline."""
    await cluster.wait_for_status(lambda status: status.now_ms > status.commit_deadline_ms - 2000)
    cluster.processes.pause_node("coordinator-0")
    tasks = []
    for body in map(msgspec.json.encode, commit_requests):
        request = cluster.client.send_request(NODE, "POST", "/v1/commits", dict, data=body)
        tasks.append(asyncio.create_task(request))
        await asyncio.sleep(0.2)
    await asyncio.sleep(2.1)
    cluster.processes.resume_node("coordinator-0")
    with pytest.raises(RefusedError):
        await tasks[0]
    assert "signature" in await tasks[1]
