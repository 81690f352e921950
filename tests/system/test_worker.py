"""The standard worker and the worker API against a real pool."""

import asyncio
import contextlib
import dataclasses
import math
import os
import shutil
import sys
import threading
import time
from pathlib import Path
from unittest.mock import AsyncMock, patch
from urllib.parse import urlsplit

import aiohttp
import msgspec
import numpy as np
import pytest
import torch

from hearthline.client.assets import AssetCache
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.client.storage_reveals import RevealUpload
from hearthline.client.storage_transport import NODE_HEADER
from hearthline.model.network import Network
from hearthline.pool.config import find_free_ports
from hearthline.pool.files import compute_blob_ref
from hearthline.pool.keys import pin_pool_id
from hearthline.protocol.arithmetic.tensors import encode_model
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.entries import SetParameters, SetStorageNodes
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import StorageNode
from hearthline.worker.api import RoundOutcome, join_pool
from hearthline.worker.connection import connect_pool
from tests.support.live_pool import derive_public_key, run_command, start_live_pool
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


async def wait_for_idle_pool(live_pool):
    async with CoordinatorClient(live_pool.urls) as client:
        if number := (await client.get_status()).round_number:
            await client.get_header(number, wait=True)


async def start_worker(live_pool, name, target="hearthline.worker.node:run_worker", **options):
    await wait_for_idle_pool(live_pool)
    options |= {
        "urls": live_pool.urls,
        "directory": live_pool.create_key_directory(name),
        "cache_directory": live_pool.pool.public_directory,
    }
    live_pool.start_node(name, target, {"round_count": 1} | options, uses_torch=True)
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


@contextlib.asynccontextmanager
async def change_parameters(live_pool, mode="replayed", **fields):
    parameters = live_pool.pool.genesis.configuration.parameters
    training = msgspec.structs.replace(parameters.training, mode=mode)
    changed = msgspec.structs.replace(parameters, training=training, **fields)
    await live_pool.append_entries(SetParameters(changed))
    try:
        yield
    finally:
        await live_pool.append_entries(SetParameters(parameters))


async def train_few_sequences(worker, training_round):
    untimed_round = dataclasses.replace(training_round, stop_time_s=math.inf)
    return await worker.train_update(untimed_round, lambda count: count >= 16)


async def test_worker_computes_the_next_model_instead_of_downloading_it(live_pool, monkeypatch):
    """Comes first, because only on the initial model is one short update sure to get a step."""
    async with join_as(live_pool, "prefetching") as worker:
        await live_pool.open_round()
        first = await worker.wait_for_round()
        update = await train_few_sequences(worker, first)
        assert_paid(await worker.submit_update(first, *update))
        monkeypatch.delattr(StorageClient, "fetch_blob")
        await live_pool.open_round()
        second = await worker.wait_for_round()
    digest = compute_digest(encode_model(worker.spec, second.adapter))
    assert digest == second.opening.model.digest != first.opening.model.digest


async def test_killed_workers_resume_from_their_directories(live_pool):
    names = ("back-before-reveal", "back-after-reveal", "back-too-late")
    for name in names:
        await start_worker(live_pool, name)
    number = (await live_pool.open_round()).round_number
    await wait_for_log(live_pool, "back-too-late", "commit acknowledged")
    live_pool.kill_node("back-too-late")
    await wait_for_log(live_pool, "back-before-reveal", "commit acknowledged")
    live_pool.restart_node("back-before-reveal")
    await wait_for_log(live_pool, "back-after-reveal", "reveal acknowledged")
    live_pool.kill_node("back-after-reveal")
    assert_paid(await wait_for_outcome(live_pool, "back-before-reveal"))
    live_pool.restart_node("back-after-reveal")
    live_pool.restart_node("back-too-late")
    assert_paid(await wait_for_outcome(live_pool, "back-after-reveal"))
    outcome = await wait_for_outcome(live_pool, "back-too-late")
    assert (outcome.round_number, outcome.zero_reason) == (number, "not_revealed")
    assert "Mbit/s" in outcome.explanation


async def test_retry_waits_for_the_thread_of_a_cancelled_training(live_pool):
    has_started, may_continue = threading.Event(), threading.Event()

    def block_first_pass(*_):
        if not has_started.is_set():
            has_started.set()
            may_continue.wait()

    async with join_as(live_pool, "cancelling") as worker:
        await live_pool.open_round()
        training_round = await worker.wait_for_round()
        expected, _ = await train_few_sequences(worker, training_round)
        worker._job.builder._network.model.register_forward_pre_hook(block_first_pass)
        cancelled = asyncio.create_task(train_few_sequences(worker, training_round))
        await asyncio.to_thread(has_started.wait)
        cancelled.cancel()
        retry = asyncio.create_task(train_few_sequences(worker, training_round))
        finished, _ = await asyncio.wait([retry], timeout=3)
        may_continue.set()
        assert not finished and np.array_equal((await retry)[0], expected)


async def test_default_dtype_does_not_change_an_update(live_pool, request):
    request.addfinalizer(lambda: torch.set_default_dtype(torch.float32))
    async with join_as(live_pool, "bfloat16") as worker:
        await live_pool.open_round()
        training_round = await worker.wait_for_round()
        expected, _ = await train_few_sequences(worker, training_round)
        torch.set_default_dtype(torch.bfloat16)
        assert np.array_equal((await train_few_sequences(worker, training_round))[0], expected)
        untimed_round = dataclasses.replace(training_round, stop_time_s=math.inf)
        with pytest.raises(HearthlineError, match="changed during training"):
            await worker.train_update(untimed_round, lambda _: torch.set_default_dtype(torch.half))


async def test_saved_update_is_revealed_before_the_base_model_is_loaded(live_pool, caplog):
    fetch_base_directory = AssetCache.fetch_base_directory

    async def fetch_after_round(assets):
        await wait_for_idle_pool(live_pool)
        return await fetch_base_directory(assets)

    async with change_parameters(live_pool, "open", commit_window_ms=15_000):
        async with join_as(live_pool, "resuming") as worker:
            number = (await live_pool.open_round()).round_number
            training_round = await worker.wait_for_round()
            update = await train_few_sequences(worker, training_round)
            with patch.object(worker, "_deliver_submission"):
                await worker.submit_update(training_round, *update)
        with patch.object(AssetCache, "fetch_base_directory", fetch_after_round):
            async with join_as(live_pool, "resuming"):
                caplog.set_level("INFO")
        async with join_as(live_pool, "resuming") as worker:
            assert_paid(await worker.resume_submission())
    assert caplog.text.count(f"round {number}: vested") == 1


async def test_round_ends_as_soon_as_its_only_worker_has_delivered(live_pool):
    windows = {"commit_window_ms": 600_000, "reveal_window_ms": 600_000, "draw_percent": 0}
    async with (
        change_parameters(live_pool, early_close_ms=1, **windows),
        join_as(live_pool, "alone") as worker,
    ):
        opening = await live_pool.open_round()
        training_round = await worker.wait_for_round()
        update = await train_few_sequences(worker, training_round)
        outcome = await worker.submit_update(training_round, *update)
    assert outcome.measurement is not None
    assert outcome.header.deadlines.reveal_deadline_ms < opening.deadlines.commit_deadline_ms


@pytest.mark.parametrize("command", [("payout-address", "address"), ("leave",)])
def test_account_commands_refuse_a_pool_to_which_the_key_is_not_bound(live_pool, command):
    pin_pool_id(directory := live_pool.create_key_directory("bound-elsewhere"), "0" * 64)
    arguments = command[0], live_pool.urls[0], *command[1:], "--directory", directory
    assert "belongs to pool" in run_command(*arguments, exit_code=1).stderr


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
        live_pool.stop_node("wrong-clock")
    assert health == {"role": "worker", "activity": "waiting", "round_number": number}
    assert 'hearthline_worker_rounds_total{outcome="paid"} 1.0' in metrics
    assert "hearthline_worker_forfeited 0.0" in metrics


async def test_worker_survives_a_coordinator_restart_and_a_broken_upload(live_pool, storage_proxy):
    await start_worker(live_pool, "broken-upload")
    storage_proxy.cut_after_size = live_pool.pool.genesis.model.value_count  # half of the update
    await live_pool.open_round()
    await wait_for_log(live_pool, "broken-upload", "commit acknowledged")
    live_pool.restart_node("coordinator-0")
    await wait_for_log(live_pool, "broken-upload", "reveal acknowledged")
    assert storage_proxy.cut_after_size is None
    assert_paid(await wait_for_outcome(live_pool, "broken-upload"))


async def test_worker_with_a_slow_uplink_abandons_the_upload(live_pool, storage_proxy):
    await start_worker(live_pool, "slow-uplink")
    await live_pool.open_round()
    await wait_for_log(live_pool, "slow-uplink", "commit acknowledged")
    storage_proxy.exempt_marker = NODE_HEADER.encode()  # the node itself stays reachable
    storage_proxy.is_forwarding.clear()
    outcome = await wait_for_outcome(live_pool, "slow-uplink")
    assert outcome.zero_reason == "not_revealed"


async def test_upload_that_a_proxy_refuses_is_not_blamed_on_the_uplink(live_pool, monkeypatch):
    error = RefusedError(ErrorCode.UNAVAILABLE, "HTTP status 413")
    monkeypatch.setattr(RevealUpload, "_put_data", AsyncMock(side_effect=error))
    async with join_as(live_pool, "behind-proxy") as worker:
        await live_pool.open_round()
        training_round = await worker.wait_for_round()
        update = await train_few_sequences(worker, training_round)
        outcome = await worker.submit_update(training_round, *update)
    assert "HTTP status 413" in outcome.explanation and "Mbit/s" not in outcome.explanation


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


@pytest.mark.parametrize("mode", ["replayed", "open"])
async def test_example_is_paid(live_pool, tmp_path, mode):
    await wait_for_idle_pool(live_pool)
    directory = live_pool.create_key_directory(f"example-{mode}")
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, EXAMPLE_PATH, live_pool.urls[0], directory),
        env=os.environ | {"XDG_CACHE_HOME": str(tmp_path)},
        stdout=asyncio.subprocess.PIPE,
        stderr=asyncio.subprocess.STDOUT,
    )
    await process.stdout.readuntil(b"waiting for")
    async with change_parameters(live_pool, mode):
        number = (await live_pool.open_round()).round_number
    output = (await process.communicate())[0].decode()
    assert process.returncode == 0, output
    outcome = msgspec.json.decode((directory / "outcomes.jsonl").read_bytes(), type=RoundOutcome)
    assert_paid(outcome)
    assert f"round {number}: earned {outcome.reward}" in output


async def test_open_training_pays_other_optimizers_and_explains_each_zero(live_pool):
    async def submit_bfloat16(worker, training_round):
        optimizer = torch.optim.Adam(model.parameters(), lr=worker.spec.learning_rate)
        training_round.load_adapter(model)
        with training_round.record_proof(model) as recorder:
            for batch in training_round.iterate_batches(11):
                model(input_ids=batch, labels=batch).loss.backward()
                optimizer.step()
                optimizer.zero_grad()
        update = training_round.compute_update(model)
        return await worker.submit_update(training_round, update, recorder.get_proof())

    async def submit_slowly(worker, training_round):
        count = 0
        for batch in training_round.iterate_batches(8):
            count += len(batch)
            await asyncio.sleep((training_round.stop_time_s - time.monotonic()) / 2)
        update = np.zeros(worker.spec.value_count, np.int16)
        return await worker.submit_update(training_round, update, count)

    async def submit_late(worker, training_round):
        async with connect_pool(live_pool.urls) as connection:
            await connection.home.wait_for_commit_close(training_round.number)
        return await submit_slowly(worker, training_round)

    submitters = (submit_bfloat16, submit_slowly, submit_late)
    async with contextlib.AsyncExitStack() as stack:
        joins = (join_as(live_pool, submit.__name__) for submit in submitters)
        workers = [await stack.enter_async_context(join) for join in joins]
        model = workers[0].load_peft_model().to(torch.bfloat16)
        async with change_parameters(live_pool, "open"):
            await live_pool.open_round()
        rounds = await asyncio.gather(*(worker.wait_for_round() for worker in workers))
        calls = zip(submitters, workers, rounds, strict=True)
        paid, slow, late = await asyncio.gather(*(submit(*inputs) for submit, *inputs in calls))
    assert_paid(paid)
    assert [(item.vested, item.reason) for item in paid.transfers] == [
        (paid.reward, "open_training")
    ]
    assert (workers[0].earnings.vested, workers[0].earnings.pending) == (paid.reward, 0)
    assert "training did not change the adapter" in slow.explanation
    assert (slow.sequence_count, len(slow.receipts)) == (8, 2)
    assert (late.zero_reason, late.receipts) == ("commit_late", ())


async def test_update_that_would_fail_an_audit_is_never_sent(live_pool):
    async with join_as(live_pool, "checked") as worker:
        await live_pool.open_round()
        training_round = await worker.wait_for_round()
        update, count = await train_few_sequences(worker, training_round)
        for arguments, message in [
            ((update.astype(np.float32), count), "update is float32"),
            ((update, 2 * len(training_round.shard)), "only the first pass"),
            ((update + 1, count), "an audit would forfeit"),
            ((update, count - 4), "an audit would forfeit"),
        ]:
            with pytest.raises(HearthlineError, match=message):
                await worker.submit_update(training_round, *arguments)
        assert await worker.resume_submission() is None
        outcome = await worker.submit_update(training_round, update, count)
        account = await worker.get_account()
    assert_paid(outcome)
    assert outcome.sequence_count == 16
    assert "reference gain" in outcome.explanation and "16 of 64 sequences" in outcome.explanation
    status = run_command("status", live_pool.urls[0], "--json").stdout
    assert "1 of 1 sampled shards were cut short, typically at 16 of 64" in status
    assert (worker.earnings.pending, worker.earnings.vested) == (account.pending, account.vested)


async def test_worker_without_a_slot_does_not_train(live_pool):
    names = ("first-candidate", "second-candidate")
    for name in names:
        await start_worker(live_pool, name)
    async with change_parameters(
        live_pool, reference_workers=(), max_workers=1, reserved_percent=0
    ):
        number = (await live_pool.open_round()).round_number
    async with CoordinatorClient(live_pool.urls) as client:
        header = await client.get_header(number, wait=True)
    for name in names:
        live_pool.stop_node(name)
    logs = [live_pool.get_log_path(name).read_text() for name in names]
    assert sum("trained" in log for log in logs) == header.commit_count
    assert sum("no slot for this key" in log for log in logs) == 2 - header.commit_count >= 1


async def test_worker_that_arrives_too_late_for_its_setup_waits_for_the_next_round(live_pool):
    compute_gradient = Network.compute_gradient

    def compute_gradient_slowly(network, adapter, tokens):
        time.sleep(0.125 * len(tokens))  # the shortest update then needs 4 s
        return compute_gradient(network, adapter, tokens)

    async with join_as(live_pool, "late-arrival") as worker:
        opening = await live_pool.open_round()
        await asyncio.sleep(1)
        with patch.object(Network, "compute_gradient", compute_gradient_slowly):
            waiting = asyncio.create_task(worker.wait_for_round())
            await wait_for_idle_pool(live_pool)
        await live_pool.open_round()
        assert (await waiting).number == opening.round_number + 1


async def test_corrupt_cache_and_pending_files_are_replaced(live_pool, tmp_path):
    blob = live_pool.pool.genesis.model.base_files["model.safetensors"]
    (tmp_path / blob.digest).write_bytes(bytes(blob.size))
    (live_pool.create_key_directory("corrupt") / "pending.msgpack").write_bytes(b"\xc1")
    async with join_as(live_pool, "corrupt", cache_directory=tmp_path) as worker:
        assert compute_blob_ref(worker.base_directory / "model.safetensors").digest == blob.digest
        assert await worker.resume_submission() is None


async def test_deleted_cache_is_filled_again(live_pool, tmp_path):
    genesis = live_pool.pool.genesis
    async with connect_pool(live_pool.urls) as connection:
        assets = AssetCache(connection.storage, genesis, tmp_path / "cache")
        for _ in range(2):
            assert (await assets.fetch_base_directory() / "config.json").is_file()
            assert len(await assets.fetch_evaluation_tokens())
            assert (await assets.fetch_training_set([genesis.data])).sequence_count
            shutil.rmtree(tmp_path / "cache")


async def test_second_worker_in_one_directory_is_refused(live_pool):
    async with join_as(live_pool, "shared"):
        with pytest.raises(HearthlineError, match="another node is running"):
            await join_as(live_pool, "shared").__aenter__()


async def test_pool_with_another_id_is_refused(live_pool):
    with pytest.raises(HearthlineError, match=f"has ID {live_pool.pool.pool_id}"):
        await join_as(live_pool, "pinned", pool_id="0" * 64).__aenter__()


async def test_key_of_another_pool_is_refused(live_pool):
    pin_pool_id(live_pool.create_key_directory("moved"), "0" * 64)
    with pytest.raises(HearthlineError, match="belongs to pool 0000"):
        await join_as(live_pool, "moved").__aenter__()


async def test_machine_that_trains_differently_cannot_join(live_pool, monkeypatch):
    monkeypatch.setattr("hearthline.model.preconditioner.DAMPING", 0.21)
    with pytest.raises(HearthlineError, match="does not reproduce the pool's training"):
        await join_as(live_pool, "inexact").__aenter__()
