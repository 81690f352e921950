"""Public reads of the pool's current state, and the long polls that wait for it to change.

Each of them follows a read barrier, except a long poll on a stream that finds its change: any
committed state answers that, and its client ignores older versions.
"""

import time
from functools import lru_cache, partial
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec import Meta, Raw
from msgspec.structs import replace

from hearthline.client.wire import (
    PUBLICATION_PATH,
    SIGNATURE_HEADER,
    CurrentUrls,
    Publication,
    PublicationResponse,
    WorkerResult,
)
from hearthline.compat import views
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.protocol.committees.messages import FeedRequest
from hearthline.protocol.committees.records import TreeView
from hearthline.protocol.committees.tasks import Feed, ScoreTask, SumTask
from hearthline.protocol.crypto import (
    Count,
    Digest,
    PublicKey,
    Signature,
    Signed,
    is_signature_valid,
    sign_message,
)
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import DataSegment, Job
from hearthline.protocol.messages import CoordinatorUrls
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import (
    JobProgress,
    Phase,
    PoolInfo,
    RoundHeader,
    Status,
    WorkerStatement,
)
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.service.connections import Priority, find_connection
from hearthline.service.relay import LongPollQuery, PublicationQuery
from hearthline.timing import REQUEST_TIMEOUT_S

MAX_POLLS_PER_FEED = 8  # one validator must not use up the long polls of all
REVEAL_FEEDS_PER_S = 1000  # responses to all validators together that only announce reveals

ENDPOINTS = EndpointTable()


class _PoolQuery(msgspec.Struct):
    nonce: Annotated[
        str, Meta(max_length=64, description="Makes `urls_signature` that of `CurrentUrls`.")
    ] = ""


class _JobQuery(msgspec.Struct):
    job_number: Count


class _StatusQuery(LongPollQuery):
    after_version: Count = 0


class HeaderQuery(LongPollQuery):
    """Waits for the end of round `round_number`."""

    round_number: Count


class _StatementQuery(HeaderQuery):
    key: PublicKey


class _FeedQuery(_StatementQuery):
    cursor: Count = 0


@ENDPOINTS.add_endpoint("GET", "/v1/pool", PoolInfo)
async def get_pool(coordinator: Coordinator, parameters: _PoolQuery) -> dict[str, object]:
    """Get the URLs of all nodes and the genesis record, as text and as the object `genesis`."""
    await coordinator.wait_for_storage_nodes()
    pool, state = coordinator.pool, coordinator.replica.machine.pool
    nodes = coordinator.adopt_logged_list().nodes
    urls = tuple(node.url for node in nodes)
    statement = CurrentUrls(urls, parameters.nonce) if parameters.nonce else CoordinatorUrls(urls)
    info = PoolInfo(
        protocol_version=state.protocol_version,
        pool_id=pool.pool_id,
        genesis_json=pool.genesis_json.decode(),
        coordinator_urls=urls,
        internal_urls=tuple(filter(None, (node.internal_url for node in nodes))),
        urls_signature=sign_message(pool.signing_key, pool.pool_id, statement).signature,
        storage_nodes=state.storage_nodes,
        self_test=state.self_test,
        replay_test=state.replay_test,
        storage_loss_round=state.storage_loss_round,
    )
    return msgspec.structs.asdict(info) | {"genesis": Raw(pool.genesis_json)}


@ENDPOINTS.add_endpoint("GET", "/v1/status", Status)
async def get_status(
    coordinator: Coordinator, parameters: _StatusQuery, is_streamed: bool
) -> Status:
    """Get the latest round's status, waiting up to `wait_ms` for a version over `after_version`."""
    query = PublicationQuery(after_version=parameters.after_version, wait_ms=parameters.wait_ms)
    return await _wait_for_status(coordinator, query, is_streamed)


@ENDPOINTS.add_endpoint(
    "GET", PUBLICATION_PATH, PublicationResponse[Signed[Publication] | None, WorkerResult | None]
)
async def get_publication(
    coordinator: Coordinator, parameters: PublicationQuery, is_streamed: bool
) -> PublicationResponse[Raw | None, object]:
    """Get the signed status, header and opening. Storage nodes serve this too: ask them first.

    With `round_number` and `key`, wait for that round's end and get the key's result.
    """
    replica = coordinator.replica
    status = await _wait_for_status(coordinator, parameters, is_streamed)
    if parameters.round_number is not None and not parameters.is_satisfied(status):
        return PublicationResponse(status.now_ms, None, None)
    opening, number = replica.machine.get_opening(), replica.machine.pool.final_round_number

    async def sign_publication() -> Raw:
        header, signature = await _read_published_header(coordinator, number)
        pool, worker_opening = coordinator.pool, opening and replace(opening, validators=())
        body = Publication(status, header, signature, worker_opening, pool.config.coordinator_urls)
        return Raw(msgspec.json.encode(sign_message(pool.signing_key, pool.pool_id, body)))

    cache_key, result = ("publication", replica.position.index), None
    publication = await coordinator.response_cache.get_value(cache_key, sign_publication)
    is_requested = parameters.round_number == number
    if parameters.key and is_requested and (await _read_published_header(coordinator, number))[0]:
        (result,) = await replica.archive.list_worker_results(number, [parameters.key])
    return PublicationResponse(status.now_ms, publication, result)


async def read_signed_header(
    coordinator: Coordinator, round_number: int
) -> tuple[RoundHeader, Signature] | tuple[None, None]:
    """Return a final round's header and signature; none for round 0 or an unsigned, old round."""
    metadata = round_number and await coordinator.replica.archive.get_metadata(round_number)
    if not metadata or "signature" not in metadata.unhashed_fields:
        return None, None
    signature = msgspec.json.encode(metadata.unhashed_fields["signature"])
    return views.decode_header(metadata.header), msgspec.json.decode(signature)


async def _read_published_header(
    coordinator: Coordinator, round_number: int
) -> tuple[RoundHeader, Signature] | tuple[None, None]:
    """Omit the header of an earlier version, whose signature holds only for its stored bytes."""
    signed = await read_signed_header(coordinator, round_number)
    return signed if signed[0] and signed[0].protocol_version == PROTOCOL_VERSION else (None, None)


async def _wait_for_status(
    coordinator: Coordinator, query: PublicationQuery, is_streamed: bool
) -> Status:
    replica, reader, arrival_time = coordinator.replica, coordinator.reader, time.monotonic()
    waiters = replica.waiters if is_streamed else replica.public_waiters
    has_changed = await reader.wait_until(
        lambda: query.is_satisfied(replica.get_status()), waiters, "status", query.wait_ms / 1000
    )
    if not (is_streamed and query.wait_ms and has_changed):
        await reader.wait_for_barrier(arrival_time)
    while not replica.is_status_confirmed(status := replica.get_status()):
        reader.require_available()
        await replica.waiters.wait_for_topic("applied")
    return status


@ENDPOINTS.add_endpoint("GET", "/v1/jobs", tuple[JobProgress, ...])
async def list_job_progress(coordinator: Coordinator) -> tuple[JobProgress, ...]:
    """List the rounds and the data segments of each job, in order."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.replica.machine.list_job_progress()


@ENDPOINTS.add_endpoint("GET", "/v1/jobs/{job_number}", Job)
async def get_job(coordinator: Coordinator, parameters: _JobQuery) -> Job:
    """Get a job's base model, initial adapter, evaluation set and known answers."""
    await coordinator.reader.wait_for_barrier()
    jobs, number = coordinator.replica.machine.list_jobs(), parameters.job_number
    if not 1 <= number <= len(jobs):
        message = f"the pool has jobs 1 to {len(jobs)}, but no job {number}"
        raise RefusedError(ErrorCode.NOT_FOUND, message)
    return jobs[number - 1]


@ENDPOINTS.add_endpoint("GET", "/v1/segments", tuple[DataSegment, ...])
async def get_segments(coordinator: Coordinator) -> tuple[DataSegment, ...]:
    """Get the data segments with which the next round will open."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.replica.machine.pool.data


@ENDPOINTS.add_endpoint("GET", "/v1/segments/unused-batches", list[int])
async def count_unused_batches(coordinator: Coordinator) -> list[int]:
    """Get for each data segment the number of held-out batches that further rounds can use."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.replica.machine.pool.count_unused_batches()


@ENDPOINTS.add_endpoint("GET", "/v1/parameters", Parameters)
async def get_parameters(coordinator: Coordinator) -> Parameters:
    """Get the parameters with which the next round will open."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.replica.machine.pool.parameters


@ENDPOINTS.add_endpoint("GET", "/v1/tree", TreeView)
async def get_tree(coordinator: Coordinator) -> Raw:
    """Get the progress of the latest task tree."""
    await coordinator.reader.wait_for_barrier()

    async def encode_view() -> Raw:
        if (view := coordinator.replica.get_tree_view()) is None:
            raise RefusedError(ErrorCode.NOT_FOUND, "there is no task tree until commits close")
        return Raw(msgspec.json.encode(view))

    cache_key = ("tree", coordinator.replica.position.index)
    return await coordinator.response_cache.get_value(cache_key, encode_view)


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}", RoundHeader | None)
async def get_header(
    coordinator: Coordinator, parameters: HeaderQuery, is_streamed: bool
) -> Raw | None:
    """Get a final round's header. A long poll that expires first returns null."""
    replica, number, arrival_time = coordinator.replica, parameters.round_number, time.monotonic()
    is_over, timeout_s = partial(replica.is_round_over, number), parameters.wait_ms / 1000
    waiters = replica.waiters if is_streamed else replica.public_waiters
    if not await coordinator.reader.wait_until(is_over, waiters, "final", timeout_s):
        await coordinator.reader.wait_for_barrier(arrival_time)
    if timeout_s and not is_over():
        return None
    if not (number and is_over()):
        raise RefusedError(ErrorCode.NOT_FOUND, f"round {number} is not final")
    return (await replica.archive.get_metadata(number)).header


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/statements/{key}", WorkerStatement)
async def get_statement(coordinator: Coordinator, parameters: _StatementQuery) -> dict[str, object]:
    """Wait up to `wait_ms` for a round's end; get its header, a result and the next opening."""
    replica, number = coordinator.replica, parameters.round_number
    query = PublicationQuery(round_number=number, wait_ms=parameters.wait_ms)
    status = await _wait_for_status(coordinator, query, is_streamed=False)
    if query.wait_ms and status.phase is Phase.FINAL and status.waiting_for is None:
        query = PublicationQuery(after_version=status.version, wait_ms=query.wait_ms)
        status = await _wait_for_status(coordinator, query, is_streamed=False)  # the next opening
    statement = msgspec.structs.asdict(WorkerStatement(status))
    if replica.is_round_over(number):
        opening = replica.machine.get_opening()
        metadata = await replica.archive.get_metadata(number)
        statement |= (await replica.archive.list_worker_results(number, [parameters.key]))[0]
        statement["header"] = metadata.header
        statement["signature"] = metadata.unhashed_fields.get("signature")
        statement["next_opening"] = opening and replace(opening, validators=())
    return statement


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/feeds/{key}", Feed, caller="validator")
async def get_feed(
    coordinator: Coordinator,
    parameters: _FeedQuery,
    request: web.Request,
    signature: str,
    is_streamed: bool,
) -> Feed:
    """Get a validator's own events from index `cursor` on, waiting up to `wait_ms` for one.

    The header `Hearthline-Signature` must have the key's signature of the round's `FeedRequest`.
    """
    replica, number, key = coordinator.replica, parameters.round_number, parameters.key
    arrival_time, timeout_s = time.monotonic(), parameters.wait_ms / 1000
    check_feed_signature(coordinator.pool.pool_id, number, key, signature)

    def has_changed() -> bool:
        feed = replica.machine.get_feed(number, key, parameters.cursor)
        return feed.is_finished or bool(feed.events)

    def is_urgent() -> bool:
        events = replica.machine.get_feed(number, key, parameters.cursor).events
        is_sealed = replica.machine.phase is not Phase.REVEAL
        return is_sealed or any(isinstance(event, ScoreTask | SumTask) for event in events)

    # Only a staked key can have events, so polls for other keys never compete with the round.
    waiters = replica.public_waiters
    if key in replica.machine.pool.stakes:
        waiters = replica.waiters
        if waiters.count_waiters(key) >= MAX_POLLS_PER_FEED:
            raise RefusedError(
                ErrorCode.OVERLOADED, f"{MAX_POLLS_PER_FEED} polls of this feed wait"
            )
        if connection := find_connection(request.transport):
            connection.set_priority(Priority.VALIDATOR)
        if not is_streamed:
            coordinator.poll_expiries_s[key] = arrival_time + timeout_s + REQUEST_TIMEOUT_S
    if not await coordinator.reader.wait_until(has_changed, waiters, key, timeout_s):
        await coordinator.reader.wait_for_barrier(arrival_time)
    elif not is_urgent() and (delay_s := min(_reserve_feed_delay_s(coordinator), timeout_s)):
        if replica.machine.is_finalizing:
            await coordinator.reader.wait_until(is_urgent, replica.waiters, key, delay_s)
        else:
            await replica.waiters.wait_for_topic("status", delay_s)  # the seal ends the delay
    if waiters is replica.waiters:
        coordinator.feed_read_times_s[key] = time.monotonic()
    return replica.machine.get_feed(number, key, parameters.cursor)


def _reserve_feed_delay_s(coordinator: Coordinator) -> float:
    """Return for how long a feed collects further events. Each reveal wakes a whole committee."""
    status, opening = coordinator.replica.get_status(), coordinator.replica.machine.get_opening()
    if opening is None or status.phase is not Phase.REVEAL:
        return 0.0
    interval_s = len(opening.validators) / REVEAL_FEEDS_PER_S
    remaining_s = (status.reveal_deadline_ms - status.now_ms) / 1000
    if remaining_s > 2 * interval_s:
        return -time.monotonic() % interval_s
    return coordinator.feed_pacer.reserve_delay_s(interval_s)


@lru_cache(maxsize=2**14)  # an exception is not cached
def check_feed_signature(pool_id: Digest, round_number: int, key: PublicKey, text: str) -> None:
    """Refuse unless `text` is the signature by `key` of the round's `FeedRequest`."""
    is_hexadecimal = len(text) == 128 and not text.strip("0123456789abcdef")
    message = Signed(FeedRequest(round_number), key, text)
    if not (is_hexadecimal and is_signature_valid(pool_id, message)):
        raise RefusedError(
            ErrorCode.BAD_SIGNATURE,
            f"{SIGNATURE_HEADER} must have the signature of key {key} for round {round_number}",
        )
