"""One key's repetitions cannot take the slots of other keys' commits."""

import asyncio

import msgspec

from hearthline.storage.home import MAX_FORWARDED_MESSAGES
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
