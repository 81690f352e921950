"""What a storage node answers while anonymous clients occupy it."""

import asyncio
import contextlib
import socket

import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey
from yarl import URL

from hearthline.client.reservations import reserve_slot
from hearthline.pool.files import write_to_store
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.entries import SetParameters, SetPaused
from hearthline.protocol.messages import Reservation
from hearthline.protocol.rounds.admission import count_ticket_bits
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.storage import home, node
from hearthline.worker.submission import sign_submission
from tests.support import storage_cluster
from tests.support.storage_cluster import run_cluster

NODE = "storage-0"
LIMIT = 4
ROWS = bytes(range(256)) * 1024


def run_storage_with_low_limits(pool, name):
    home.MAX_ROW_REQUESTS = LIMIT
    home.MAX_WEAK_TICKETS = 0  # as if anonymous keys always held them
    return node.run_storage(pool, name)


@pytest.fixture
async def limited_cluster(tmp_path, monkeypatch):
    create_segment = storage_cluster.create_segment

    def create_segment_with_rows(directory, seed):
        training = write_to_store(ROWS, tmp_path / "public")
        return replace(create_segment(directory, seed), training=training)

    def start_storage(processes, name):
        target = f"{__name__}:run_storage_with_low_limits"
        processes.start_node(name, target, {"pool": processes.pool, "name": name})

    monkeypatch.setattr(storage_cluster, "create_segment", create_segment_with_rows)
    async with run_cluster(tmp_path, 1, start_storage=start_storage) as cluster:
        yield cluster


async def test_unread_rows_block_no_other_request_for_rows(limited_cluster):
    cluster, loop = limited_cluster, asyncio.get_running_loop()
    path = f"/v1/training-files/{cluster.pool.genesis.data.training.digest}/items"
    url = URL(cluster.client.urls[NODE])
    body = f'{{"offset":0,"item_size":{len(ROWS)},"indexes":[0]}}'
    head = f"POST {path} HTTP/1.1\r\nHost: test\r\nContent-Length: {len(body)}\r\n\r\n"
    with contextlib.ExitStack() as stack:
        for _ in range(3 * LIMIT):
            connection = stack.enter_context(socket.socket())
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2048)
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_MAXSEG, 1400)  # as on Ethernet
            connection.setblocking(False)
            await loop.sock_connect(connection, (url.host, url.port))
            await loop.sock_sendall(connection, (head + body).encode())
            assert await loop.sock_recv(connection, 12) == b"HTTP/1.1 200"
        async with cluster.session.post(url.with_path(path), data=body) as response:
            assert await response.read() == ROWS


async def test_key_that_committed_here_does_not_queue_behind_weak_tickets(limited_cluster):
    cluster, coordinator = limited_cluster, limited_cluster.coordinator
    await cluster.abandon_round()
    parameters = replace(storage_cluster.PARAMETERS, commit_window_ms=600_000, min_ticket_bits=8)
    await coordinator.append_entries([SetParameters(parameters), SetPaused(False)])
    status = await cluster.wait_for_status(lambda status: status.phase == "commit")
    opening, pool_id = await coordinator.get_opening(status.round_number), cluster.pool.pool_id
    key, data = SigningKey.generate(), cluster.build_update()
    await reserve_slot(coordinator, key, pool_id, opening)
    count = parameters.training.shard_sequence_count
    commit = sign_submission(key, pool_id, opening, data, count, salt="0" * 64).commit_request
    nonce = next(n for n in range(99) if not count_ticket_bits(opening.public_seed, commit.key, n))
    reservation = sign_message(key, pool_id, Reservation(opening.round_number, nonce))
    for path, message in (("/v1/commits", commit), ("/v1/reservations", reservation)):
        body = msgspec.json.encode(message)
        async with asyncio.timeout(60):
            response = await cluster.client.send_request(NODE, "POST", path, dict, data=body)
    assert response["body"]["shard_seed"]


async def test_responses_and_refusals_name_the_protocol_and_the_pool(single_node_cluster):
    cluster = single_node_cluster
    for path in ("/healthz", "/unknown"):
        async with cluster.session.get(cluster.client.urls[NODE] + path) as response:
            assert response.headers["Hearthline-Protocol"] == str(PROTOCOL_VERSION)
            assert response.headers["Hearthline-Pool"] == cluster.pool.pool_id
