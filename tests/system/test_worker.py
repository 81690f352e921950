"""The standard worker and the worker API against a real pool."""

import asyncio
import os
import sys
import time
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import msgspec
import numpy as np
import pytest
import torch

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.model.network import Network
from hearthline.model.training import train_update
from hearthline.pool.config import find_free_ports
from hearthline.pool.files import compute_blob_ref
from hearthline.protocol.arithmetic.tensors import encode_model
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.entries import SetParameters, SetStorageNodes
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import StorageNode
from hearthline.worker.api import RoundOutcome, join_pool
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import derive_public_key, start_live_pool
from tests.support.tcp_proxy import TcpProxy

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "custom_training_loop.py"


@pytest.fixture(scope="module")
def live_pool(tmp_path_factory):
    with start_live_pool(tmp_path_factory.mktemp("pool")) as live_pool:
        yield live_pool


@pytest.fixture
async def storage_proxy(live_pool):
    """Route every client's storage traffic through a proxy."""
    (node,), (port,) = live_pool.pool.config.storage_nodes, find_free_ports(1)
    async with TcpProxy(port, urlsplit(node.url).port) as proxy:
        proxied_node = StorageNode(node.name, f"http://127.0.0.1:{port}")
        await live_pool.append_entries(SetStorageNodes((proxied_node,)))
        yield proxy
        await live_pool.append_entries(SetStorageNodes((node,)))


def join_as(live_pool, name, **options):
    options = {"cache_directory": live_pool.pool.public_directory} | options
    return join_pool(live_pool.urls, live_pool.create_key_directory(name), **options)


async def start_worker(live_pool, name, target="hearthline.worker.node:run_worker", **options):
    options |= {
        "urls": live_pool.urls,
        "directory": live_pool.create_key_directory(name),
        "cache_directory": live_pool.pool.public_directory,
    }
    live_pool.start(name, target, {"round_count": 1} | options, uses_torch=True)
    await wait_for_log(live_pool, name, "waiting for")


async def wait_for_log(live_pool, name, text):
    await asyncio.to_thread(live_pool.wait_for_log, name, text)


async def wait_for_outcome(live_pool, name):
    await wait_for_log(live_pool, name, "earned")
    path = live_pool.pool.get_node_directory(name) / "outcomes.jsonl"
    (outcome,) = msgspec.json.Decoder(RoundOutcome).decode_lines(path.read_bytes())
    async with CoordinatorClient(live_pool.urls) as client:
        assert (await client.get_account(derive_public_key(name))).balance == outcome.reward
    return outcome


def assert_paid(outcome):
    assert outcome.reward > 0, outcome.explanation
    assert [receipt.body.kind for receipt in outcome.receipts] == ["commit", "reveal"]


def build_untrained_update(spec):
    return np.ones(spec.value_count, np.int16), np.zeros((1, spec.sequence_length), np.uint8)


async def test_killed_workers_resume_from_their_directories(live_pool):
    names = ("back-before-reveal", "back-after-reveal", "back-too-late")
    for name in names:
        await start_worker(live_pool, name)
    number = (await live_pool.open_round()).round_number
    await wait_for_log(live_pool, "back-too-late", "commit acknowledged")
    live_pool.kill("back-too-late")
    await wait_for_log(live_pool, "back-before-reveal", "commit acknowledged")
    live_pool.restart("back-before-reveal")
    await wait_for_log(live_pool, "back-after-reveal", "reveal acknowledged")
    live_pool.kill("back-after-reveal")
    assert_paid(await wait_for_outcome(live_pool, "back-before-reveal"))
    live_pool.restart("back-after-reveal")
    live_pool.restart("back-too-late")
    assert_paid(await wait_for_outcome(live_pool, "back-after-reveal"))
    outcome = await wait_for_outcome(live_pool, "back-too-late")
    assert (outcome.round_number, outcome.zero_reason) == (number, "not_revealed")
    assert "Mbit/s" in outcome.explanation


async def test_worker_with_a_wrong_clock_is_paid_and_serves_metrics(live_pool):
    listen = f"127.0.0.1:{find_free_ports(1)[0]}"
    target = "tests.support.node_targets:run_worker_with_wrong_clock"
    await start_worker(live_pool, "wrong-clock", target, listen=listen, round_count=None)
    try:
        number = (await live_pool.open_round()).round_number
        assert_paid(await wait_for_outcome(live_pool, "wrong-clock"))
        async with aiohttp.ClientSession(f"http://{listen}", raise_for_status=True) as session:
            health = await (await session.get("/healthz")).json()
            metrics = await (await session.get("/metrics")).text()
    finally:
        live_pool.stop("wrong-clock")
    assert health == {"role": "worker", "activity": "waiting", "round_number": number}
    assert 'hearthline_worker_rounds_total{outcome="paid"} 1.0' in metrics


async def test_worker_survives_a_coordinator_restart_and_a_broken_upload(live_pool, storage_proxy):
    await start_worker(live_pool, "broken-upload")
    storage_proxy.cut_after_size = live_pool.pool.genesis.model.value_count  # half of the update
    await live_pool.open_round()
    await wait_for_log(live_pool, "broken-upload", "commit acknowledged")
    live_pool.restart("coordinator-0")
    await wait_for_log(live_pool, "broken-upload", "reveal acknowledged")
    assert storage_proxy.cut_after_size is None
    assert_paid(await wait_for_outcome(live_pool, "broken-upload"))


async def test_worker_with_a_slow_uplink_abandons_the_upload(live_pool, storage_proxy):
    await start_worker(live_pool, "slow-uplink")
    await live_pool.open_round()
    await wait_for_log(live_pool, "slow-uplink", "commit acknowledged")
    storage_proxy.is_forwarding.clear()
    outcome = await wait_for_outcome(live_pool, "slow-uplink")
    assert outcome.zero_reason == "not_revealed"


async def test_worker_trains_only_while_its_uplink_suffices(live_pool, storage_proxy):
    storage_proxy.throttles_downloads = False
    storage_proxy.bytes_per_s = 8000  # the 5 s window then holds half of an update
    await start_worker(live_pool, "throttled")
    await wait_for_log(live_pool, "throttled", "is too slow, so this worker does not train")
    number = (await live_pool.open_round()).round_number
    await wait_for_log(live_pool, "throttled", f"round {number}: skipped, because the uplink")
    assert "trained" not in live_pool.get_log_path("throttled").read_text()
    storage_proxy.bytes_per_s = 2_000_000
    await live_pool.open_round()
    assert_paid(await wait_for_outcome(live_pool, "throttled"))


async def test_example_is_paid(live_pool, tmp_path):
    directory = live_pool.create_key_directory("example")
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, EXAMPLE_PATH, live_pool.urls[0], directory),
        env=os.environ | {"XDG_CACHE_HOME": str(tmp_path)},
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    await process.stdout.readuntil(b"waiting for")
    number = (await live_pool.open_round()).round_number
    output = (await process.communicate())[0].decode()
    assert process.returncode == 0, output
    outcome = msgspec.json.decode((directory / "outcomes.jsonl").read_bytes(), type=RoundOutcome)
    assert_paid(outcome)
    assert f"round {number}: earned {outcome.reward}" in output


async def test_custom_loops_with_other_precisions_and_batch_sizes_are_paid(live_pool):
    async def train_as(name, dtype, batch_size):
        async with join_as(live_pool, name) as worker:
            model = worker.load_peft_model().to(dtype)
            optimizer = torch.optim.Adam(model.parameters(), lr=worker.spec.learning_rate)
            await barrier.wait()
            training_round = await worker.wait_for_round()
            training_round.load_adapter(model)
            with training_round.record_proof(model) as recorder:
                for batch in training_round.iterate_batches(batch_size):
                    model(input_ids=batch, labels=batch).loss.backward()
                    optimizer.step()
                    optimizer.zero_grad()
            update = training_round.compute_update(model)
            return await worker.submit_update(training_round, update, recorder.get_proof())

    barrier = asyncio.Barrier(3)
    outcomes = asyncio.gather(
        train_as("bfloat16", torch.bfloat16, 8), train_as("odd-batch", torch.float32, 11)
    )
    await barrier.wait()
    await live_pool.open_round()
    for outcome in await outcomes:
        assert_paid(outcome)


async def test_slow_loop_stops_in_time_and_each_zero_is_explained(live_pool):
    async def submit_after_slow_step(worker):
        training_round, model = await worker.wait_for_round(), worker.load_peft_model()
        training_round.load_adapter(model)
        with training_round.record_proof(model) as recorder:
            for batch in training_round.iterate_batches(4):
                model(input_ids=batch, labels=batch).loss.backward()
                await asyncio.sleep((training_round.stop_time_s - time.monotonic()) / 2)
        update = training_round.compute_update(model)
        return await worker.submit_update(training_round, update, recorder.get_proof())

    async def submit_flipped(worker):
        round_ = await worker.wait_for_round()
        network, opening = Network(worker.spec, worker.base_directory), round_.opening
        limits = (opening.shard_seed, worker.key, opening.reference.max_update_norm)
        values, proof = train_update(network, round_.adapter, round_.shard, *limits)
        return await worker.submit_update(round_, -values, proof)

    async def submit_without_training(worker, is_late=False):
        training_round = await worker.wait_for_round()
        if is_late:
            async with connect_pool(live_pool.urls) as connection:
                await connection.wait_for_commit_close(training_round.number)
        return await worker.submit_update(training_round, *build_untrained_update(worker.spec))

    async def submit_as(name, submit, *arguments):
        async with join_as(live_pool, name) as worker:
            return await submit(worker, *arguments)

    _, slow, flipped, unproven, late = await asyncio.gather(
        live_pool.open_round(),
        submit_as("slow", submit_after_slow_step),
        submit_as("flipped", submit_flipped),
        submit_as("unproven", submit_without_training),
        submit_as("late", submit_without_training, True),
    )
    assert slow.sequence_count == 4
    assert "training did not change the adapter" in slow.explanation
    assert flipped.zero_reason == "not_significant"
    assert "Measured z: -" in flipped.explanation
    assert unproven.zero_reason == "proof_failed"
    assert "Measured agreement" in unproven.explanation
    assert (late.zero_reason, late.receipts) == ("commit_late", ())


async def test_workers_solve_tickets_until_the_pool_is_full(live_pool):
    parameters = live_pool.pool.genesis.parameters
    limits = {"max_workers": 6, "max_ticket_bits": 15, "reserved_percent": 0}
    crowded = msgspec.structs.replace(parameters, reference_workers=(), **limits)

    async def submit_as(name):
        async with join_as(live_pool, name) as worker:
            training_round = await worker.wait_for_round()
            return await worker.submit_update(training_round, *build_untrained_update(worker.spec))

    await live_pool.append_entries(SetParameters(crowded))
    await live_pool.open_round()
    await live_pool.append_entries(SetParameters(parameters))
    outcomes = await asyncio.gather(*(submit_as(f"crowd-{index}") for index in range(7)))
    reasons = sorted(outcome.zero_reason for outcome in outcomes)
    assert reasons == ["pool_full"] + ["proof_failed"] * 6


async def test_worker_computes_the_next_model_instead_of_downloading_it(live_pool, monkeypatch):
    """Leaves a round open, so it follows the tests that start from an idle pool."""
    async with join_as(live_pool, "prefetching") as worker:
        network = Network(worker.spec, worker.base_directory)
        await live_pool.open_round()
        first = await worker.wait_for_round()
        inputs = (first.adapter, first.shard, first.opening.shard_seed, worker.key)
        update = train_update(network, *inputs, first.opening.reference.max_update_norm)
        assert_paid(await worker.submit_update(first, *update))
        monkeypatch.delattr(StorageClient, "fetch_blob")
        await live_pool.open_round()
        second = await worker.wait_for_round()
    digest = compute_digest(encode_model(worker.spec, second.adapter))
    assert digest == second.opening.model.digest != first.opening.model.digest


async def test_invalid_arrays_are_refused_before_anything_is_sent(live_pool):
    async with join_as(live_pool, "invalid-arrays") as worker:
        values, proof = build_untrained_update(worker.spec)
        with pytest.raises(HearthlineError, match="values is float32"):
            await worker.submit_update(None, values.astype(np.float32), proof)
        two_epochs = proof.repeat(2 * worker.spec.shard_sequence_count, axis=0)
        with pytest.raises(HearthlineError, match="only the first pass"):
            await worker.submit_update(None, values, two_epochs)
        assert await worker.resume_submission() is None


async def test_corrupt_cache_and_pending_files_are_replaced(live_pool, tmp_path):
    blob = live_pool.pool.genesis.model.base_files["model.safetensors"]
    (tmp_path / blob.digest).write_bytes(bytes(blob.size))
    (live_pool.create_key_directory("corrupt") / "pending.msgpack").write_bytes(b"\xc1")
    async with join_as(live_pool, "corrupt", cache_directory=tmp_path) as worker:
        assert compute_blob_ref(worker.base_directory / "model.safetensors").digest == blob.digest
        assert await worker.resume_submission() is None


async def test_second_worker_in_one_directory_is_refused(live_pool):
    async with join_as(live_pool, "shared"):
        with pytest.raises(HearthlineError, match="another node is running"):
            await join_as(live_pool, "shared").__aenter__()


async def test_pool_with_another_id_is_refused(live_pool):
    with pytest.raises(HearthlineError, match=f"has ID {live_pool.pool.pool_id}"):
        await join_as(live_pool, "pinned", pool_id="0" * 64).__aenter__()
