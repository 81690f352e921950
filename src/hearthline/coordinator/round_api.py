"""Public reads of the pool and its rounds.

Mutable state and every `not_found` follow a read barrier. An immutable fact needs none.
"""

import math
import time
from collections.abc import Callable
from functools import partial
from typing import Annotated, TypeVar

import msgspec
from aiohttp import web
from msgspec import Meta, Raw

from hearthline.client.coordinator import (
    MAX_PAGE_SIZE,
    STATEMENT_POLLS_PER_S,
    STATUS_POLLS_PER_S,
)
from hearthline.coordinator import queries
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable, LongPollQuery
from hearthline.coordinator.follower import MAX_LONG_POLLS
from hearthline.protocol.committees.tasks import Feed
from hearthline.protocol.crypto import Count, PublicKey, sign_message
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import DataSegment
from hearthline.protocol.messages import CoordinatorUrls
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import (
    BatchPurpose,
    HeldOutBatch,
    Phase,
    PoolInfo,
    RoundChallenge,
    RoundHeader,
    RoundOpening,
    RoundRecord,
    Status,
    TreeView,
    UpdateResult,
    ValidatorResult,
    WorkerStatement,
)
from hearthline.service import RetryAfterError, is_operator
from hearthline.service.connections import get_open_file_limit, is_above_high_water_mark

T = TypeVar("T")
PageSize = Annotated[int, Meta(ge=1, le=MAX_PAGE_SIZE)]

NEXT_OPENING_TIMEOUT_S = 0.5
REVEAL_FEEDS_PER_S = 4000  # responses to all validators together that only announce reveals
MAX_POLLS_PER_FEED = 2  # above the high-water mark: a validator's poll, and one that it cancelled
STATUS_POLL_FRACTION = 0.1  # of RLIMIT_NOFILE, for status polls above the high-water mark

ENDPOINTS = EndpointTable()


class _StatusQuery(LongPollQuery):
    after_version: Count = 0


class _HeadersQuery(msgspec.Struct):
    first: Count = 1
    limit: PageSize = MAX_PAGE_SIZE


class _RoundQuery(msgspec.Struct):
    round_number: Count


class _OpeningQuery(_RoundQuery):
    validators: Annotated[bool, Meta(description="If false, `validators` is empty.")] = True


class _HeaderQuery(LongPollQuery):
    round_number: Count


class _BatchQuery(_RoundQuery):
    purpose: BatchPurpose


class _KeyQuery(_RoundQuery):
    key: PublicKey


class _StatementQuery(_HeaderQuery):
    key: PublicKey


class _FeedQuery(_StatementQuery):
    cursor: Count = 0


class _Disclosure(msgspec.Struct):
    """What an open or final round has made public."""

    opening: RoundOpening
    challenge: RoundChallenge | None
    batches: dict[BatchPurpose, tuple[int, int]]


@ENDPOINTS.add_endpoint("GET", "/v1/pool", PoolInfo)
async def get_pool(coordinator: Coordinator) -> PoolInfo:
    """Get the genesis record and the URLs of all coordinators and storage nodes."""
    await coordinator.follower.wait_for_barrier()
    pool, nodes = coordinator.pool, coordinator.replica.machine.pool.storage_nodes
    if not nodes:
        raise RefusedError(ErrorCode.UNAVAILABLE, "the storage nodes are not yet in the log")
    urls = pool.config.coordinator_urls
    signature = sign_message(pool.signing_key, pool.pool_id, CoordinatorUrls(urls)).signature
    return PoolInfo(pool.pool_id, pool.genesis, urls, signature, nodes)


@ENDPOINTS.add_endpoint("GET", "/v1/status", Status)
async def get_status(
    coordinator: Coordinator, parameters: _StatusQuery, request: web.Request
) -> Status:
    """Get the latest round's status, waiting up to `wait_ms` for a version over `after_version`."""
    replica, arrival_time = coordinator.replica, time.monotonic()
    has_token = is_operator(request, coordinator.pool.operator_token)
    waiters = replica.waiters if has_token else replica.public_waiters

    def has_changed() -> bool:
        return replica.machine.status_version > parameters.after_version

    # Validators poll the status without a token, so statement polls must not displace these polls.
    is_over_quota = waiters.count_waiters("status") >= STATUS_POLL_FRACTION * get_open_file_limit()
    if parameters.wait_ms and is_over_quota and not has_token and not has_changed():
        _require_poll_capacity(coordinator, STATUS_POLLS_PER_S)
    await coordinator.follower.wait_until(has_changed, waiters, "status", parameters.wait_ms / 1000)
    return await _read_status(coordinator, arrival_time)


async def _read_status(coordinator: Coordinator, arrival_time: float) -> Status:
    replica = coordinator.replica
    await coordinator.follower.wait_for_barrier(arrival_time)
    while not replica.is_time_confirmed(status := replica.get_status()):
        coordinator.follower.require_available()
        await replica.waiters.wait_for_topic("applied")
    return status


@ENDPOINTS.add_endpoint("GET", "/v1/segments", tuple[DataSegment, ...])
async def get_segments(coordinator: Coordinator) -> tuple[DataSegment, ...]:
    """Get the data segments with which the next round will open."""
    await coordinator.follower.wait_for_barrier()
    return coordinator.replica.machine.pool.data


@ENDPOINTS.add_endpoint("GET", "/v1/parameters", Parameters)
async def get_parameters(coordinator: Coordinator) -> Parameters:
    """Get the parameters with which the next round will open."""
    await coordinator.follower.wait_for_barrier()
    return coordinator.replica.machine.pool.parameters


@ENDPOINTS.add_endpoint("GET", "/v1/tree", TreeView)
async def get_tree(coordinator: Coordinator) -> Raw:
    """Get the progress of the latest task tree."""
    await coordinator.follower.wait_for_barrier()

    async def encode_view() -> Raw:
        if (view := coordinator.replica.machine.get_tree_view()) is None:
            raise RefusedError(ErrorCode.NOT_FOUND, "there is no task tree until commits close")
        return Raw(msgspec.json.encode(view))

    cache_key = ("tree", coordinator.replica.position.index)
    return await coordinator.response_cache.get_value(cache_key, encode_view)


@ENDPOINTS.add_endpoint("GET", "/v1/rounds", list[RoundHeader])
async def list_headers(coordinator: Coordinator, parameters: _HeadersQuery) -> list[Raw]:
    """List the headers of final rounds in order, from round `first` on."""
    await coordinator.follower.wait_for_barrier()
    database = coordinator.replica.database
    return await database.run_query(queries.read_headers, parameters.first, parameters.limit)


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}", RoundHeader | None)
async def get_header(
    coordinator: Coordinator, parameters: _HeaderQuery, request: web.Request
) -> RoundHeader | None:
    """Get a final round's header. A long poll that expires first returns null."""
    number, wait_ms = parameters.round_number, parameters.wait_ms
    if wait_ms and not await _wait_for_round_end(coordinator, request, number, wait_ms):
        return None
    return (await _get_summary(coordinator, number)).header


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/feeds/{key}", Feed, caller="validator")
async def get_feed(coordinator: Coordinator, parameters: _FeedQuery, request: web.Request) -> Feed:
    """Get a validator's events from index `cursor` on, waiting up to `wait_ms` for one."""
    key, poll_counts = parameters.key, coordinator.feed_poll_counts
    if is_operator(request, coordinator.pool.operator_token):
        return await _wait_for_feed(coordinator, parameters)
    if poll_counts[key] >= MAX_POLLS_PER_FEED and is_above_high_water_mark():
        # Anyone can use up a feed's quota, so it limits only the wait, never the events.
        if _has_update(feed := _read_feed(coordinator, parameters)):
            return feed
        # Without `Retry-After`, a validator tries another coordinator at once.
        raise RefusedError(
            ErrorCode.OVERLOADED, f"{poll_counts[key]} long polls are waiting for this feed"
        )
    poll_counts[key] += 1
    try:
        return await _wait_for_feed(coordinator, parameters)
    finally:
        poll_counts[key] -= 1
        if not poll_counts[key]:
            del poll_counts[key]


def _read_feed(coordinator: Coordinator, query: _FeedQuery) -> Feed:
    return coordinator.replica.machine.get_feed(query.round_number, query.key, query.cursor)


def _has_update(feed: Feed) -> bool:
    return feed.is_finished or bool(feed.events)


async def _wait_for_feed(coordinator: Coordinator, parameters: _FeedQuery) -> Feed:
    replica, arrival_time = coordinator.replica, time.monotonic()

    def has_changed() -> bool:
        return _has_update(_read_feed(coordinator, parameters))

    # Only a staked key can have events, so polls for other keys never compete with the round.
    is_staked = parameters.key in replica.machine.pool.stakes
    waiters = replica.waiters if is_staked else replica.public_waiters
    timeout_s = parameters.wait_ms / 1000
    if timeout_s and not is_staked and not has_changed():
        _require_poll_capacity(coordinator, STATEMENT_POLLS_PER_S)
    if not await coordinator.follower.wait_until(has_changed, waiters, parameters.key, timeout_s):
        await coordinator.follower.wait_for_barrier(arrival_time)
    elif replica.get_status().phase is Phase.REVEAL and (opening := replica.machine.get_opening()):
        # Each reveal wakes a whole committee. Collect several per response, until the seal.
        interval_s = min(timeout_s, len(opening.validators) / REVEAL_FEEDS_PER_S)
        if coordinator.admission_queues["operator"].is_backlogged:
            interval_s = timeout_s  # receipts come first
        if (delay_s := arrival_time + interval_s - time.monotonic()) > 0:
            await waiters.wait_for_topic("status", delay_s)
    return _read_feed(coordinator, parameters)


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/statements/{key}", WorkerStatement)
async def get_statement(
    coordinator: Coordinator, parameters: _StatementQuery, request: web.Request
) -> dict[str, object]:
    """Wait up to `wait_ms` for a round's end; get its header, a result and the next opening."""
    replica, number, arrival_time = coordinator.replica, parameters.round_number, time.monotonic()
    statement: dict[str, object] = {"header": None, "result": None, "next_opening": None}
    if await _wait_for_round_end(coordinator, request, number, parameters.wait_ms):
        statement["header"] = (await _get_summary(coordinator, number)).header
        if found := await replica.archive.find_result(number, "updates", parameters.key):
            statement["result"] = found.result

        def is_open_or_blocked() -> bool:
            return (status := replica.get_status()).phase is not Phase.FINAL or bool(
                status.waiting_for
            )

        await coordinator.follower.wait_until(
            is_open_or_blocked, replica.public_waiters, "status", NEXT_OPENING_TIMEOUT_S
        )
    statement["status"] = await _read_status(coordinator, arrival_time)
    if statement["header"] and (opening := replica.machine.get_opening()):
        statement["next_opening"] = await _encode_opening(coordinator, opening, False)
    return statement


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/updates/{key}", UpdateResult)
async def get_update_result(coordinator: Coordinator, parameters: _KeyQuery) -> Raw:
    """Get a worker's measurement, reward or reason for a zero in a final round."""
    return await _get_result(coordinator, parameters, "updates")


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/opening", RoundOpening)
async def get_opening(coordinator: Coordinator, parameters: _OpeningQuery) -> Raw:
    """Get what was fixed when a round opened."""
    number = parameters.round_number
    opening = await _get_disclosed(coordinator, number, "opening", lambda item: item.opening)
    return await _encode_opening(coordinator, opening, parameters.validators)


@ENDPOINTS.add_endpoint(
    "GET", "/v1/rounds/{round_number}/challenge", RoundChallenge, caller="validator"
)
async def get_challenge(coordinator: Coordinator, parameters: _RoundQuery) -> RoundChallenge:
    """Get the seed and scoring rules that a round discloses when its commits close."""
    number = parameters.round_number
    return await _get_disclosed(coordinator, number, "challenge", lambda item: item.challenge)


@ENDPOINTS.add_endpoint(
    "GET", "/v1/rounds/{round_number}/batches/{purpose}", HeldOutBatch, caller="validator"
)
async def get_batch(coordinator: Coordinator, parameters: _BatchQuery) -> Raw:
    """Get a disclosed held-out batch with its Merkle proof."""
    number, purpose = parameters.round_number, parameters.purpose
    segment_index, batch_index = await _get_disclosed(
        coordinator, number, f"{purpose} batch", lambda item: item.batches.get(purpose)
    )
    segment = coordinator.replica.machine.pool.data[segment_index]
    return await coordinator.held_out.get_batch(segment, segment_index, batch_index)


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/validators/{key}", ValidatorResult)
async def get_validator_result(coordinator: Coordinator, parameters: _KeyQuery) -> Raw:
    """Get a validator's statement for a final round."""
    return await _get_result(coordinator, parameters, "validators")


@ENDPOINTS.add_endpoint("GET", "/v1/rounds/{round_number}/record", RoundRecord, is_bulk=True)
async def get_record(coordinator: Coordinator, parameters: _RoundQuery) -> bytes:
    """Get everything from which a final round can be recomputed."""
    number, database = parameters.round_number, coordinator.replica.database
    await _get_summary(coordinator, number)
    return await coordinator.bulk_cache.get_value(
        ("record", number), lambda: database.run_query(queries.read_record, number, is_bulk=True)
    )


async def require_round_over(coordinator: Coordinator, round_number: int) -> None:
    """Refuse with `not_found` unless the round is final or was skipped."""
    if not coordinator.replica.is_round_over(round_number):
        await coordinator.follower.wait_for_barrier()
    if not (round_number and coordinator.replica.is_round_over(round_number)):
        raise RefusedError(ErrorCode.NOT_FOUND, f"round {round_number} is not final")


def _require_poll_capacity(coordinator: Coordinator, polls_per_s: int) -> None:
    """Refuse an excess public long poll with the delay at which all workers send `polls_per_s`."""
    replica = coordinator.replica
    if is_above_high_water_mark() or replica.public_waiters.waiter_count >= MAX_LONG_POLLS:
        delay_s = max(1, math.ceil(replica.get_status().commit_count / polls_per_s))
        raise RetryAfterError("this coordinator is at its limit of long polls", delay_s)


async def _wait_for_round_end(
    coordinator: Coordinator, request: web.Request, round_number: int, wait_ms: int
) -> bool:
    replica, follower, arrival_time = coordinator.replica, coordinator.follower, time.monotonic()
    is_over = partial(replica.is_round_over, round_number)
    if wait_ms and not is_over() and not is_operator(request, coordinator.pool.operator_token):
        # Each coordinator affords that rate, and a refused worker must not be minutes late.
        _require_poll_capacity(
            coordinator, STATEMENT_POLLS_PER_S * len(coordinator.pool.config.coordinators)
        )
    if not await follower.wait_until(is_over, replica.public_waiters, "final", wait_ms / 1000):
        await follower.wait_for_barrier(arrival_time)
    return is_over()


async def _encode_opening(
    coordinator: Coordinator, opening: RoundOpening, has_validators: bool
) -> Raw:
    async def encode_value() -> Raw:
        validators = opening.validators if has_validators else ()
        return Raw(msgspec.json.encode(msgspec.structs.replace(opening, validators=validators)))

    cache_key = ("opening", opening.round_number, has_validators)
    return await coordinator.response_cache.get_value(cache_key, encode_value)


async def _get_summary(coordinator: Coordinator, round_number: int) -> RoundRecord:
    await require_round_over(coordinator, round_number)
    return await coordinator.replica.archive.get_summary(round_number)


async def _get_result(coordinator: Coordinator, query: _KeyQuery, kind: queries.ResultKind) -> Raw:
    await require_round_over(coordinator, query.round_number)
    found = await coordinator.replica.archive.find_result(query.round_number, kind, query.key)
    if found is None:
        raise RefusedError(
            ErrorCode.NOT_FOUND, f"the {kind} of round {query.round_number} have no key {query.key}"
        )
    return found.result


async def _get_disclosed(
    coordinator: Coordinator, number: int, subject: str, select: Callable[[_Disclosure], T | None]
) -> T:
    for needs_barrier in (False, True):
        if needs_barrier:
            await coordinator.follower.wait_for_barrier()
        disclosure = await _find_disclosure(coordinator, number)
        if disclosure is not None and (value := select(disclosure)) is not None:
            return value
    raise RefusedError(ErrorCode.NOT_FOUND, f"round {number} has not disclosed its {subject}")


async def _find_disclosure(coordinator: Coordinator, round_number: int) -> _Disclosure | None:
    machine = coordinator.replica.machine
    if (opening := machine.get_opening()) and opening.round_number == round_number:
        return _Disclosure(opening, machine.get_challenge(), machine.get_disclosed_batches())
    if round_number and coordinator.replica.is_round_over(round_number):
        body = (await coordinator.replica.archive.get_summary(round_number)).body
        return _Disclosure(body.opening, body.challenge, body.batches)
    return None
