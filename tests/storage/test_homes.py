"""Workers that spend a round at their home storage node."""

import asyncio
import random
from unittest.mock import AsyncMock

import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.client import home_transport, timing
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.models import ModelFollower
from hearthline.client.sessions import create_session
from hearthline.protocol.crypto import compute_digest, sign_message
from hearthline.protocol.entries import SetStorageNodes
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.messages import compute_commitment
from hearthline.worker.submission import sign_submission
from tests.support.fuzzing import generate_bodies
from tests.support.homes import open_round, reserve_submission
from tests.support.refusals import get_refusal_code


def list_declaration_holders(cluster, messages):
    return cluster.list_holders(BlobRef(compute_digest(messages.declarations), 0))


async def test_whole_round_uses_one_connection_and_no_coordinator(cluster, monkeypatch):
    monkeypatch.setattr(home_transport, "NODE_TIMEOUT_S", 60)
    monkeypatch.setattr(timing, "MIN_PROBE_INTERVAL_S", 60)
    async with create_session() as session:
        addresses, create_socket = [], session.connector._socket_factory
        session.connector._socket_factory = lambda item: (
            addresses.append(item) or create_socket(item)
        )
        home = HomeClient(await cluster.coordinator.get_pool(), None, session)
        opening = await open_round(cluster, home, commit_window_ms=4000, reveal_window_ms=3000)
        models = ModelFollower(home, cluster.spec)
        messages, data = await reserve_submission(cluster, home)
        await models.fetch_adapter(opening.model)
        receipt = await home.submit_commit(messages.commit_request)
        await home.wait_for_commit_close(1)
        await home.run_upload(home.create_upload(messages.reveal, data))
        finality = asyncio.create_task(cluster.finish_round())
        await models.wait_for_mean(opening)
        statement = await home.wait_for_statement(1, messages.commit.key)
        await models.fetch_adapter(statement.header.model, statement.header.step)
        assert statement.header == await finality
        assert statement.result == (await cluster.coordinator.get_record(1)).body.updates[0]
        assert models.held_model.velocity is not None  # so the model was computed
        assert await home.submit_commit(messages.commit_request) == receipt
        assert (await home.wait_for_statement(1, "0" * 64)).result is None
    assert len(addresses) == 1


async def test_poll_for_the_commit_close_times_out_by_send_by(single_node_cluster, monkeypatch):
    home = await single_node_cluster.create_home()
    deadlines = (await open_round(single_node_cluster, home, reveal_window_ms=3000)).deadlines
    monkeypatch.setattr(home, "get_pool_time_ms", lambda: deadlines.commit_deadline_ms)
    monkeypatch.setattr(home, "_fetch_body", fetch_body := AsyncMock(side_effect=LookupError))
    with pytest.raises(LookupError):
        await home.wait_for_commit_close(1)
    _node, _path, _body, wait_s, timeout_s, *_ = fetch_body.call_args.args
    assert deadlines.commit_deadline_ms + 1000 * (wait_s + timeout_s) < deadlines.send_by_ms


async def test_declarations_are_stored_only_once_for_a_key_with_a_slot(cluster):
    home, signing_key = await cluster.create_home(), SigningKey.generate()
    opening = await open_round(cluster, home)
    (first, _), (second, data) = [
        await reserve_submission(cluster, home, signing_key) for _ in "ab"
    ]
    unreserved = sign_submission(
        SigningKey.generate(), cluster.pool.pool_id, opening, data, 64, salt="0" * 64
    )
    request = second.commit_request
    undeclared = replace(request.body, declarations_digest=None)
    undeclared = replace(second, commit=sign_message(signing_key, cluster.pool.pool_id, undeclared))
    for message, expected in [
        (unreserved.commit_request, "no_reservation"),
        (replace(request, signature="0" * 128), "bad_signature"),
        (replace(first.commit_request, declarations=second.declarations), "malformed"),
        (undeclared.commit_request, "malformed"),
        (replace(request, declarations=bytes(2**16)), "too_large"),
    ]:
        assert await get_refusal_code(home.submit_commit(message)) == expected
    async with CoordinatorClient(cluster.processes.urls) as client:  # follows the redirect
        await client.send_request("/v1/commits", dict, first.commit_request)
        assert await get_refusal_code(client.submit_commit(second.commit)) == "unauthorized"
    assert await get_refusal_code(home.submit_commit(request)) == "commit_conflict"
    assert len(list_declaration_holders(cluster, first)) >= 2
    assert not list_declaration_holders(cluster, second)


async def test_fuzzed_commits_never_cause_a_server_error(single_node_cluster):
    cluster, home = single_node_cluster, await single_node_cluster.create_home()
    await open_round(cluster, home)
    messages, _ = await reserve_submission(cluster, home)
    url, statuses = f"{cluster.client.urls['storage-0']}/v1/commits", []
    for body in generate_bodies(messages.commit_request, random.Random(0)):
        async with cluster.session.post(url, data=body) as response:
            statuses.append(response.status)
    assert max(statuses) < 500 and statuses.count(400) > len(statuses) / 2
    await home.submit_commit(messages.commit_request)


async def test_commit_without_durable_declarations_is_not_logged(cluster):
    home = await cluster.create_home()
    await open_round(cluster, home)
    messages, _ = await reserve_submission(cluster, home)
    for name in cluster.names[1:]:
        cluster.processes.kill_node(name)
    body = msgspec.json.encode(messages.commit_request)
    request = cluster.client.send_request(cluster.names[0], "POST", "/v1/commits", dict, data=body)
    assert await get_refusal_code(request) == "unavailable"
    assert (await cluster.coordinator.check_commit(messages.commit)).receipt is None


@pytest.mark.parametrize("names_committed_gains", [True, False])
async def test_reveal_with_other_gains_than_the_committed_ones_is_refused(
    cluster, names_committed_gains
):
    home, signing_key, pool_id = (
        await cluster.create_home(),
        SigningKey.generate(),
        cluster.pool.pool_id,
    )
    opening = await open_round(cluster, home, commit_window_ms=3000)
    messages, data = await reserve_submission(cluster, home, signing_key)
    declarations = bytes(len(messages.declarations))
    digest, reveal = compute_digest(declarations), messages.reveal.body
    reveal = replace(reveal, declarations_digest=digest) if names_committed_gains else reveal
    commitment = compute_commitment(pool_id, opening.model.digest, messages.commit.key, reveal)
    commit = replace(messages.commit.body, commitment=commitment, declarations_digest=digest)
    messages = replace(
        messages, commit=sign_message(signing_key, pool_id, commit), declarations=declarations
    )
    await home.submit_commit(messages.commit_request)
    await home.wait_for_commit_close(1)
    upload = home.create_upload(sign_message(signing_key, pool_id, reveal), data)
    assert await get_refusal_code(home.run_upload(upload)) == "reveal_mismatch"


@pytest.mark.parametrize("fault", ["pause_node", "kill_node"])
async def test_worker_leaves_a_failed_home(cluster, fault):
    home = await cluster.create_home("storage-0")
    await open_round(cluster, home, commit_window_ms=100_000)
    getattr(cluster.processes, fault)("storage-0")
    messages, _ = await reserve_submission(cluster, home)
    assert (await home.submit_commit(messages.commit_request)).body.kind == "commit"
    assert home.list_nodes()[0].name != "storage-0"


async def test_worker_finds_the_pool_after_all_nodes_that_it_knows_are_gone(cluster):
    home, (first, *others) = await cluster.create_home(), cluster.pool.config.storage_nodes
    home.set_nodes([first])
    cluster.processes.kill_node(first.name)
    await cluster.coordinator.append_entries([SetStorageNodes(tuple(others))])
    await home.get_status()
    assert home.list_nodes()[0] in others


async def test_statements_of_earlier_and_skipped_rounds(single_node_cluster):
    cluster, home = single_node_cluster, await single_node_cluster.create_home()
    headers = []
    for _ in range(2):
        await cluster.reveal_before_seal(1)
        headers.append(await cluster.finish_round())
    for header in reversed(headers):
        assert (await home.wait_for_statement(header.round_number, "0" * 64)).header == header
    await cluster.open_reveal_window()
    poll = asyncio.create_task(home.wait_for_statement(cluster.round_number, "0" * 64))
    await cluster.abandon_round()
    assert await get_refusal_code(poll) == "not_found"


async def test_items_of_a_wrong_size_are_requested_again(single_node_cluster, monkeypatch):
    home = await single_node_cluster.create_home()
    fetch_body = AsyncMock(side_effect=[b"<html>maintenance</html>", b"", bytes(16)])
    monkeypatch.setattr(home, "_fetch_body", fetch_body)
    assert await home.fetch_items(BlobRef("0" * 64, 16), 0, 8, [0, 1]) == bytes(16)


async def test_home_forwards_only_bounded_reads_of_training_files(single_node_cluster):
    cluster, home = single_node_cluster, await single_node_cluster.create_home()
    blob = cluster.pool.genesis.initial_model
    assert await get_refusal_code(home.fetch_items(blob, 0, 8, [0])) == "not_found"
    items = {"offset": 0, "item_size": 2**18, "indexes": [0, 0]}
    request = home.send_request(f"/v1/training-files/{blob.digest}/items", bytes, items)
    assert await get_refusal_code(request) == "too_large"
