"""Open bugs of joins, of changes of the node lists, of streams and of the last checkpoint."""

import asyncio
import time
from contextlib import closing
from types import SimpleNamespace

import pytest
from nacl.signing import SigningKey

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.client.joining import JOIN_PATH, JoinRequest, JoinResponse
from hearthline.coordinator.changes import read_snapshot
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Proposal
from hearthline.coordinator.replica import Replica
from hearthline.operations.join_tokens import parse_join_token
from hearthline.protocol.crypto import Signed, get_public_key, sign_message
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.parameters import Parameters
from tests.coordinator.test_replica import append_batch
from tests.coordinator.test_streams import open_socket
from tests.support.operations import invoke_json
from tests.support.ports import find_free_url
from tests.support.synthetic_pool import create_synthetic_pool, start_cluster


async def run_pool_command(cluster, name, *arguments):
    return await asyncio.to_thread(invoke_json, "pool", name, cluster.pool.path, *arguments)


async def redeem_token(cluster, invitation):
    request = JoinRequest("storage", get_public_key(SigningKey.generate()), "0" * 64, False)
    token = parse_join_token(invitation["token"])
    message = sign_message(token.signing_key, token.pool_id, request)
    response = await cluster.client.send_request(JOIN_PATH, Signed[JoinResponse], message)
    assert response.body.request == request


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="join-token-uses-operator-clock")
async def test_join_token_works_if_the_operators_clock_is_behind(cluster, monkeypatch):
    clock = SimpleNamespace(time=lambda: time.time() - 7200)
    monkeypatch.setattr("hearthline.operations.join_tokens.time", clock)
    await redeem_token(cluster, await run_pool_command(cluster, "join-token", "storage-0"))


@pytest.mark.xfail(strict=True, raises=RefusedError, reason="refused-removal-revokes-join-token")
async def test_refused_removal_keeps_the_join_token(cluster):
    invitation = await run_pool_command(cluster, "join-token", "storage-0")
    with pytest.raises(HearthlineError):  # it is the only storage node
        await run_pool_command(cluster, "remove-storage", "storage-0")
    await redeem_token(cluster, invitation)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="apply-lists-invited-storage-node")
async def test_apply_does_not_list_a_storage_node_before_it_joins(cluster):
    await run_pool_command(cluster, "add-storage", "storage-1", find_free_url(), "--join-token")
    await run_pool_command(cluster, "apply")
    assert [node.name for node in (await cluster.client.get_pool()).storage_nodes] == ["storage-0"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nested-stream-frame-fills-log")
async def test_deeply_nested_frame_logs_no_traceback(tmp_path):
    async with start_cluster(create_synthetic_pool(tmp_path / "pool")) as cluster:
        async with open_socket(cluster, cluster.validator_keys[0]) as socket:
            # MessagePack of [[], false, [[[...]]]]
            await socket.send_bytes(b"\x93\x90\xc2" + b"\x91" * 20_000 + b"\x00")
            async for _ in socket:  # until the coordinator closes the stream
                pass
        cluster.processes.stop_node("coordinator-0")
        assert "RecursionError" not in cluster.processes.get_log_path("coordinator-0").read_text()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="stop-after-pause-blocks-upgrade")
async def test_database_that_closes_after_a_final_round_has_its_checkpoint(tmp_path):
    """The next release cannot replay the round's records, so it needs that checkpoint."""
    pool = SimulatedPool(4, Parameters(commit_window_ms=2000, reveal_window_ms=2000))
    pool.start_round(world.build_keys("worker", 4))
    pool.run_until_final()
    arguments = (tmp_path / "database", pool.machine.pool_id)
    with closing(Database(*arguments)) as database:
        replica = Replica(pool.genesis_json, pool.secret, database)
        for batch in pool.log:
            append_batch(replica, time_ms=batch.time_ms, proposals=[Proposal("id", batch.entries)])
        append_batch(replica, is_confirmation=True)
        assert replica.is_round_over(1)  # `pool pause --wait` returns
        database.flush_changes()
    with closing(Database(*arguments)) as database:
        checkpoint = (await database.run_query(read_snapshot)).checkpoint
    assert checkpoint and checkpoint.final_round_number == 1
