"""The storage nodes, validators and workers of `coordinator_load`.

Each has its own real client and connections. Storage nodes run their real status follower,
heartbeats, home service and log archive. Nothing runs a model or moves an update's bytes.
"""

import asyncio
import gc
import itertools
import json
import random
import time
from contextlib import suppress
from types import SimpleNamespace

import msgspec
from msgspec.structs import replace

from devtools.simulation import world
from hearthline import service
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.home import HomeClient
from hearthline.client.reservations import reserve_slot
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.client.wire import CommitRequest
from hearthline.protocol.committees.entries import SumEntry
from hearthline.protocol.crypto import Signed, get_public_key
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Reveal
from hearthline.service.connections import raise_open_file_limit
from hearthline.storage.context import NodeContext
from hearthline.storage.heartbeat import HeartbeatLogger
from hearthline.storage.home import HomeService
from hearthline.storage.ingress import Ingress
from hearthline.storage.log_archive import LogArchiveService
from hearthline.storage.round_file import RoundFile
from hearthline.storage.store import BlobStore
from hearthline.timing import CHECK_INTERVAL_S
from tests.support import synthetic_pool as synthetic

BURST_SHARE = 0.7  # of the reveals, at a rising rate in the last quarter of the window
LAST_SEND_LEAD_S = 1.0
JOINING_NODE_COUNT = 14  # storage nodes that log the mean and the model
REPORT_DELAY_S = 3  # so that a node's report does not delay the others of its process
COPY_DURATION_S = 0.25  # stands for the replication of an update


def create_context(pool, name):
    session, token = create_session(pool.config.ca_file), pool.get_storage_token(name)
    coordinator = CoordinatorClient(
        pool.config.coordinator_urls, operator_token=token, session=session, role="storage"
    )
    store = BlobStore(pool.get_node_directory(name), pool.public_directory, 0)
    peers = StorageClient(pool.config.storage_nodes, session=session)
    return NodeContext(pool, name, store, coordinator, peers)


async def run_storage(pool, context, run_hosted_workers):
    coordinator, heartbeats = context.coordinator, HeartbeatLogger(context)
    holders = (context.name, *(node.name for node in random.sample(pool.config.storage, 2)))

    async def store_copies(blob, location, is_urgent):
        return replace(blob, holders=holders)

    async def handle_reveal(request):
        message = await service.read_message(request, Signed[Reveal])
        return service.encode_response(await log_reveal(message))

    async def log_reveal(message):
        key, arrival_ms = (message.body.round_number, message.key), heartbeats.read_clock_ms()
        heartbeats.planner.reveal_arrivals_ms[key] = arrival_ms
        try:
            outcome = await context.check_reveal(message)
            if not (outcome.receipt or outcome.refusal):
                await asyncio.sleep(COPY_DURATION_S)
                entry = replace(world.build_reveal_entry(message, arrival_ms), holders=holders)
                outcome = await context.append_entry(entry)
        finally:
            heartbeats.planner.reveal_arrivals_ms.pop(key, None)
        outcome.raise_refusal()
        return outcome.receipt

    async def record_contacts():
        """Stand for the peers' answers. A node without them takes a failover for its own outage."""
        while True:
            heartbeats.planner.record_contact()
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def log_models():
        for number in itertools.count(1):
            await context.wait_for_seeds(number)
            await synthetic.store_model(coordinator, number)

    application = service.create_application("storage")
    application.router.add_post("/reveals", handle_reveal)
    replicator, ingress = SimpleNamespace(store_copies=store_copies), Ingress(context, heartbeats)
    HomeService(context, replicator, heartbeats, ingress).add_routes(application)
    LogArchiveService(context, None, RoundFile(context)).add_routes(application)
    listen = pool.config.get_storage_config(context.name).listen
    async with (
        service.serve_application(application, listen, pool.config.tls),
        asyncio.TaskGroup() as tasks,
    ):
        tasks.create_task(context.follow_status())
        await context.wait_for_status()
        tasks.create_task(ingress.advance_read_time())
        tasks.create_task(heartbeats.send_heartbeats())
        tasks.create_task(record_contacts())
        tasks.create_task(run_hosted_workers(context, log_reveal))
        if context.name in [node.name for node in pool.config.storage[:JOINING_NODE_COUNT]]:
            tasks.create_task(log_models())


async def run_validator(pool, index, contexts):
    session, key = create_session(pool.config.ca_file), synthetic.derive_key("validator", index)
    client = CoordinatorClient(pool.config.coordinator_urls, session=session, role="validator")

    async def send_answer(client, entry):
        is_sum = isinstance(entry, SumEntry)
        await synthetic.send_answer(
            random.choice(contexts).coordinator if is_sum else client, entry
        )

    status, number = await client.get_status(), 0
    async with asyncio.TaskGroup() as tasks:
        while True:
            if status.round_number > number:
                number = status.round_number
                tasks.create_task(
                    synthetic.run_scripted_validator(client, pool, key, number, send_answer)
                )
            status = await client.get_status(status.version)


async def run_hosted_round(context, log_reveal, keys, number):
    """Return what the workers `keys` observe, if their home makes its calls without them."""
    client, pool_id = context.coordinator, context.pool_id
    opening = context.opening
    deadlines, parameters = opening.deadlines, opening.parameters

    async def run_hosted_worker(index):
        result = {"round_number": number}
        try:
            lead_ms = random.uniform(0.6, 1) * parameters.commit_window_ms
            await sleep_until(client, deadlines.commit_deadline_ms - lead_ms)
            await reserve_slot(client, synthetic.derive_key("worker", index), pool_id, opening)
            submission = synthetic.build_submission(pool_id, opening, index)
            lead_ms = random.uniform(0.1, 0.6) * parameters.commit_window_ms
            await sleep_until(client, deadlines.commit_deadline_ms - lead_ms)
            arrival_ms = client.get_pool_time_ms()
            (await client.check_commit(submission.commit, arrival_ms)).raise_refusal()
            await client.submit_commit(submission.commit, (context.name,), arrival_ms)
            context.unrevealed_commits[submission.key] = submission.commit.body
            lead_ms = 1000 * draw_reveal_lead_s(parameters.reveal_window_ms / 1000)
            await sleep_until(client, deadlines.reveal_deadline_ms - lead_ms)
            await context.wait_for_seeds(number)
            start_s = time.monotonic()
            await log_reveal(submission.reveal)
            return result | {"acknowledgement_s": time.monotonic() - start_s}
        except RefusedError as error:
            return result | {"refusal": error.code}

    async def measure_result_s():
        await context.wait_for_seeds(number)
        await client.wait_for_worker_results(number, list(keys.values()))
        return (client.get_pool_time_ms() - deadlines.reveal_deadline_ms) / 1000

    result_s, *results = await asyncio.gather(measure_result_s(), *map(run_hosted_worker, keys))
    return [result | {"result_s": result_s} for result in results]


async def run_nodes(pool, storage_names, validator_indexes, hosted_count, round_count):
    """Run storage nodes, validators whose sums those nodes log, and their hosted workers."""

    async def run_hosted_workers(context, log_reveal):
        names, results = [node.name for node in pool.config.storage[1:]], []
        if hosted_count and context.name in names:
            indexes = range(names.index(context.name), hosted_count, len(names))
            keys = {i: get_public_key(synthetic.derive_key("worker", i)) for i in indexes}
            (output_path := pool.path / f"workers-{context.name}.json").touch()
            for number in range(1, round_count + 1):
                await context.wait_for_status(lambda item, n=number: item.round_number >= n)
                results += await run_hosted_round(context, log_reveal, keys, number)
            await asyncio.sleep(REPORT_DELAY_S)
            write_results(output_path, results)

    raise_open_file_limit()
    gc.disable()  # a collection would pause all nodes of this process together
    contexts = [create_context(pool, name) for name in storage_names]
    await asyncio.gather(
        *(run_storage(pool, context, run_hosted_workers) for context in contexts),
        *(run_validator(pool, index, contexts) for index in validator_indexes),
    )


def write_results(output_path, results):
    output_path.with_suffix(".new").write_text(json.dumps(results))
    output_path.with_suffix(".new").rename(output_path)


def draw_reveal_lead_s(window_s):
    burst_s = window_s / 4
    if random.random() < BURST_SHARE:
        return random.triangular(LAST_SEND_LEAD_S, burst_s, LAST_SEND_LEAD_S)
    return random.uniform(burst_s, window_s - LAST_SEND_LEAD_S)


async def sleep_until(home, time_ms):
    await asyncio.sleep((time_ms - home.get_pool_time_ms()) / 1000)


async def run_worker_round(home, pool_id, index, opening):
    """Return what one worker with a slot observes in the round of `opening`."""
    number, deadlines, parameters = opening.round_number, opening.deadlines, opening.parameters
    lead_ms = random.uniform(0.1, 0.6) * parameters.commit_window_ms
    await sleep_until(home, deadlines.commit_deadline_ms - lead_ms)
    submission = synthetic.build_submission(pool_id, opening, index)
    declarations = bytes(4 * submission.commit.body.sequence_count)
    await home.submit_commit(
        CommitRequest(*msgspec.structs.astuple(submission.commit), declarations)
    )
    await home.wait_for_commit_close(number)
    lead_ms = 1000 * draw_reveal_lead_s(parameters.reveal_window_ms / 1000)
    await sleep_until(home, deadlines.reveal_deadline_ms - lead_ms)
    result, start_s = {"round_number": number}, time.monotonic()
    is_timely = home.get_pool_time_ms() <= deadlines.reveal_deadline_ms
    try:
        # As in a real upload, the worker stays with a node that has received the last byte.
        await home.send_request("/reveals", bytes, submission.reveal, wait_ms=30_000)
        result["acknowledgement_s"] = time.monotonic() - start_s
    except RefusedError as error:
        result["refusal"] = error.code if is_timely else "sent_late"
    statement = await home.wait_for_statement(number, submission.key)
    assert statement.result.commit == submission.commit
    assert (statement.result.reveal is None) == ("refusal" in result)
    return result | {"result_s": (home.get_pool_time_ms() - deadlines.reveal_deadline_ms) / 1000}


async def run_worker(home, pool_id, index, round_count):
    """Return one result per round. The worker also reserves a slot after the last round."""
    key, results = synthetic.derive_key("worker", index), []
    for number in range(1, round_count + 2):
        while home.latest_status.round_number < number:
            await home.get_status(home.latest_status.version)
        try:
            await reserve_slot(home, key, pool_id, opening := home.opening)
            if number <= round_count:
                results.append(await run_worker_round(home, pool_id, index, opening))
        except RefusedError as error:
            results.append({"round_number": number, "refusal": error.code})
    return results


async def run_workers(pool, info, indexes, round_count, output_path):
    """Connect the workers `indexes`, create `output_path`, and fill it after the last round."""
    raise_open_file_limit()
    gc.disable()
    join_slots = asyncio.Semaphore(16)

    async def join_pool():
        async with join_slots:
            session = create_session(pool.config.ca_file)
            coordinator = CoordinatorClient(info.coordinator_urls, session=session, pool=info)
            home = HomeClient(info, coordinator, session)
            await home.get_status()
            return home

    homes = await asyncio.gather(*(join_pool() for _ in indexes))
    output_path.touch()
    results = await asyncio.gather(
        *(
            run_worker(home, pool.pool_id, index, round_count)
            for home, index in zip(homes, indexes, strict=True)
        )
    )
    write_results(output_path, [row for rows in results for row in rows])
    with suppress(asyncio.CancelledError):
        await asyncio.Event().wait()  # closing the connections would delay other workers
