"""Endpoints for the operator, storage nodes and peer coordinators."""

from collections.abc import AsyncIterator
from typing import Annotated

import msgspec
from aiohttp import web
from msgspec.structs import replace

from hearthline.client.coordinator import Outcome
from hearthline.client.retries import SYSTEM_RANDOM
from hearthline.client.wire import (
    ARCHIVED_PATH,
    MAX_ENTRIES_PER_REQUEST,
    REQUEST_STAMP_PATH,
    Accepted,
    RequestStamp,
    WorkerResult,
)
from hearthline.coordinator import round_tables
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.formats import Proposal, RequestIdentity
from hearthline.coordinator.held_out_store import HELD_OUT_DIGESTS_PATH
from hearthline.coordinator.pool_api import HeaderQuery, get_header
from hearthline.coordinator.replication.log import LOG_START, MAX_RECORD_SIZE
from hearthline.coordinator.tokens import OPERATOR
from hearthline.coordinator.writer import MAX_PROPOSAL_SIZE
from hearthline.protocol.committees.messages import SumClaim
from hearthline.protocol.committees.tasks import MeanInputs
from hearthline.protocol.crypto import Count, Digest, PublicKey, Signed
from hearthline.protocol.entries import (
    CommitEntry,
    Entry,
    HeartbeatEntry,
    OperatorEntry,
    SetStorageNodes,
    SlowLinksEntry,
    StorageEntry,
)
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Commit, Receipt, Reveal
from hearthline.protocol.records import RoundRecord, StorageKeys
from hearthline.service.relay import LongPollQuery

_MAX_INFORMED_NODE_COUNT = 256  # per heartbeat interval; each gets the lags of all nodes

Entries = Annotated[
    list[StorageEntry | OperatorEntry], msgspec.Meta(max_length=MAX_ENTRIES_PER_REQUEST)
]
Keys = Annotated[list[PublicKey], msgspec.Meta(max_length=MAX_ENTRIES_PER_REQUEST)]

ENDPOINTS = EndpointTable()


class _MeanInputsQuery(LongPollQuery):
    round_number: Count
    known_version: Count = 0


class _CommitQuery(msgspec.Struct):
    arrival_ms: Count | msgspec.UnsetType = msgspec.UNSET


class _RevealQuery(msgspec.Struct):
    round_number: Count
    key: PublicKey


class _FileQuery(msgspec.Struct):
    digest: Digest


class _SnapshotQuery(msgspec.Struct):
    after_index: Count = 0


class _NextRecordQuery(msgspec.Struct):
    after_round: Count


@ENDPOINTS.add_endpoint(
    "POST", "/internal/v1/entries", list[Outcome], max_size=MAX_PROPOSAL_SIZE, caller="storage"
)
async def append_entries(
    coordinator: Coordinator, parameters: RequestIdentity, message: Entries, principal: str
) -> list[Outcome]:
    """Log entries. A request that repeats an `idempotency_key` only returns the first outcomes."""
    if principal == OPERATOR:
        outcomes = await coordinator.submissions.append_entries(message, parameters)
        if any(isinstance(entry, OperatorEntry) for entry in message):
            try:
                await coordinator.archiver.wait_for_state()
            except RefusedError:
                if not all(map(_moves_storage, message)):
                    raise
        return outcomes
    for entry in message:
        is_foreign = isinstance(entry, HeartbeatEntry | SlowLinksEntry) and entry.node != principal
        if is_foreign or not isinstance(entry, StorageEntry):
            raise RefusedError(
                ErrorCode.UNAUTHORIZED,
                f"the token of {principal} does not allow this {type(entry).__name__}",
            )
    outcomes = await coordinator.submissions.append_entries(
        message, RequestIdentity(log_id=parameters.log_id)
    )
    if message and isinstance(last := message[-1], HeartbeatEntry) and last.backlog_ms:
        machine = coordinator.replica.machine
        health = machine.pool.storage_health
        if SYSTEM_RANDOM.random() * len(health.nodes) < _MAX_INFORMED_NODE_COUNT:
            lags = health.describe_lags(machine.parameters.storage_timeout_ms)
            outcomes[-1] = replace(outcomes[-1], storage_lags=lags)
    return outcomes


def _moves_storage(entry: StorageEntry | OperatorEntry) -> bool:
    """Return whether `entry` replaces storage nodes, which may be what the archive waits for."""
    if not isinstance(entry, SetStorageNodes):
        return False
    return {node.url for node in entry.nodes} != {node.url for node in entry.previous or ()}


@ENDPOINTS.add_endpoint("GET", REQUEST_STAMP_PATH, RequestStamp)
async def get_request_stamp(coordinator: Coordinator) -> RequestStamp:
    """Get the stamp of a request that is about to change the pool."""
    await coordinator.reader.wait_for_head()
    return RequestStamp(coordinator.replica.log_id, coordinator.replica.position.index)


@ENDPOINTS.add_endpoint("GET", ARCHIVED_PATH, Accepted)
async def wait_for_archive(coordinator: Coordinator) -> Accepted:
    """Wait until the log archive has everything that is logged, and this node has its files."""
    await coordinator.reader.wait_for_barrier()
    await coordinator.archiver.wait_for_new_upload()
    return Accepted()


@ENDPOINTS.add_endpoint("GET", "/internal/v1/lost-batches", int)
async def count_lost_batches(coordinator: Coordinator) -> int:
    """Get how many batches lost rounds may have taken from a segment that no record shows."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.replica.machine.pool.batch_usage.lost_batch_count


@ENDPOINTS.add_endpoint("GET", "/internal/v1/storage-keys", StorageKeys, caller="storage")
async def get_storage_keys(coordinator: Coordinator, request: web.Request) -> StorageKeys:
    """Get the secrets that storage nodes need in the latest round."""
    await coordinator.wait_for_storage_nodes()
    if coordinator.tokens.find_principal(request) is None:
        raise RefusedError(ErrorCode.UNAUTHORIZED, "the token has just been revoked")
    return coordinator.replica.machine.get_storage_keys()


@ENDPOINTS.add_endpoint(
    "POST",
    "/internal/v1/rounds/{round_number}/worker-results",
    list[WorkerResult] | None,
    max_size=MAX_PROPOSAL_SIZE,
    caller="storage",
)
async def list_worker_results(
    coordinator: Coordinator, parameters: HeaderQuery, message: Keys, is_streamed: bool
) -> list[dict[str, object]] | None:
    """Get several keys' results and transfers in a round; null if the long poll expires first."""
    number, archive = parameters.round_number, coordinator.replica.archive
    if await get_header(coordinator, parameters, is_streamed) is None:
        return None
    return await archive.list_worker_results(number, message)


@ENDPOINTS.add_endpoint("POST", "/internal/v1/reveal-checks", Outcome, caller="storage")
async def check_reveal(coordinator: Coordinator, message: Signed[Reveal]) -> Outcome:
    """Check a reveal without logging it."""
    return await coordinator.submissions.check_upload(message)


@ENDPOINTS.add_endpoint(
    "GET", "/internal/v1/rounds/{round_number}/reveals/{key}", Reveal | None, caller="storage"
)
async def get_logged_reveal(coordinator: Coordinator, parameters: _RevealQuery) -> Reveal | None:
    """Get a key's acknowledged reveal; null if it has none, or if the round is not open."""
    await coordinator.reader.wait_for_barrier()
    return coordinator.replica.machine.get_logged_reveal(parameters.round_number, parameters.key)


@ENDPOINTS.add_endpoint("POST", "/internal/v1/commit-checks", Outcome, caller="storage")
async def check_commit(
    coordinator: Coordinator, parameters: _CommitQuery, message: Signed[Commit]
) -> Outcome:
    """Check a commit without logging it."""
    return await coordinator.submissions.check_upload(message, parameters.arrival_ms)


@ENDPOINTS.add_endpoint("POST", "/internal/v1/commits", Signed[Receipt], caller="storage")
async def log_commit(coordinator: Coordinator, message: CommitEntry) -> Signed[Receipt]:
    """Log a commit whose declarations are durable. A repetition returns the same receipt."""
    return await coordinator.submissions.submit_worker_entry(message)


@ENDPOINTS.add_endpoint("POST", "/internal/v1/sum-checks", Outcome, caller="storage")
async def check_sum(coordinator: Coordinator, message: Signed[SumClaim]) -> Outcome:
    """Check a sum claim without logging it."""
    return await coordinator.submissions.check_upload(message)


@ENDPOINTS.add_endpoint(
    "GET", "/internal/v1/rounds/{round_number}/mean-inputs", MeanInputs, caller="storage"
)
async def get_mean_inputs(coordinator: Coordinator, parameters: _MeanInputsQuery) -> MeanInputs:
    """Wait up to `wait_ms` for the sums of the open round's mean to differ from `known_version`."""
    replica, number = coordinator.replica, parameters.round_number

    def has_changed() -> bool:
        if replica.is_round_over(number):
            raise RefusedError(ErrorCode.NOT_FOUND, f"round {number} is over")
        return replica.machine.get_mean_inputs(number).version != parameters.known_version

    timeout_s = parameters.wait_ms / 1000
    await coordinator.reader.wait_until(has_changed, replica.waiters, "applied", timeout_s)
    return replica.machine.get_mean_inputs(number)


@ENDPOINTS.add_endpoint(
    "PUT", "/internal/v1/held-out/{digest}", Accepted, needs_verified_replica=False
)
async def upload_held_out(
    coordinator: Coordinator, parameters: _FileQuery, request: web.Request
) -> Accepted:
    """Store a held-out file on this coordinator."""
    await coordinator.held_out.store_file(parameters.digest, request.content)
    return Accepted()


@ENDPOINTS.add_endpoint(
    "GET", "/internal/v1/held-out/{digest}", bytes, needs_verified_replica=False
)
async def download_held_out(coordinator: Coordinator, parameters: _FileQuery) -> web.FileResponse:
    """Download a held-out file from this coordinator."""
    path = coordinator.held_out.directory / parameters.digest
    if not path.is_file():
        raise RefusedError(ErrorCode.NOT_FOUND, f"held-out file {parameters.digest} is not here")
    return web.FileResponse(path)


@ENDPOINTS.add_endpoint("GET", HELD_OUT_DIGESTS_PATH, set[Digest], needs_verified_replica=False)
async def list_held_out_digests(coordinator: Coordinator) -> set[Digest]:
    """List the held-out files that this coordinator has."""
    segments = coordinator.replica.machine.pool.list_all_segments()
    return coordinator.held_out.list_intact_digests(segments)


@ENDPOINTS.add_endpoint("POST", "/internal/v1/proposals", Accepted, max_size=MAX_RECORD_SIZE)
async def forward_proposals(coordinator: Coordinator, message: list[Proposal[Entry]]) -> Accepted:
    """Queue a peer's proposals. The peer reads their outcomes from the log."""
    for proposal in message:
        coordinator.writer.enqueue_proposal(proposal)
    return Accepted()


@ENDPOINTS.add_endpoint("GET", "/internal/v1/durable-index", int, needs_verified_replica=False)
async def get_durable_index(coordinator: Coordinator) -> int:
    """Get the log index up to which this coordinator's database is fsynced."""
    is_in_quorum = coordinator.reader.failure is None  # otherwise, the index may be of another log
    return coordinator.replica.database.durable_index if is_in_quorum else 0


@ENDPOINTS.add_endpoint("GET", "/internal/v1/snapshot", bytes, needs_verified_replica=False)
async def get_snapshot(coordinator: Coordinator, parameters: _SnapshotQuery) -> web.Response:
    """Get this coordinator's checkpoint, later log records and payout addresses as MessagePack."""
    if not coordinator.reader.is_replica_verified and coordinator.replica.position != LOG_START:
        coordinator.reader.require_available()
    snapshot = await coordinator.replica.database.read_snapshot(parameters.after_index)
    return web.Response(body=msgspec.msgpack.encode(snapshot))


@ENDPOINTS.add_endpoint("GET", "/internal/v1/next-record", RoundRecord)
async def get_next_record(
    coordinator: Coordinator, parameters: _NextRecordQuery
) -> AsyncIterator[bytes]:
    """Get the first record in this coordinator's database after round `after_round`."""
    database = coordinator.replica.database
    number = await database.run_query(round_tables.read_next_round_number, parameters.after_round)
    if not number:
        raise RefusedError(ErrorCode.NOT_FOUND, f"no round follows {parameters.after_round} here")
    return database.stream_chunks(await database.run_query(round_tables.list_record_chunks, number))
