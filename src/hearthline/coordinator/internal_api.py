"""Endpoints for the operator, storage nodes and peer coordinators."""

from typing import Annotated

import msgspec
from aiohttp import web

from hearthline.client.coordinator import MAX_ENTRIES_PER_REQUEST, Accepted, Outcome
from hearthline.coordinator import queries
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.formats import Identifier, Proposal
from hearthline.coordinator.replication.log import MAX_RECORD_SIZE
from hearthline.coordinator.writer import MAX_PROPOSAL_SIZE
from hearthline.protocol.crypto import Count, Digest, Signed
from hearthline.protocol.entries import OperatorEntry, StorageEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Reveal, SumClaim
from hearthline.protocol.records import RoundHeader, RoundRecord

Entries = Annotated[
    list[StorageEntry | OperatorEntry], msgspec.Meta(max_length=MAX_ENTRIES_PER_REQUEST)
]
Reveals = Annotated[list[Signed[Reveal]], msgspec.Meta(max_length=MAX_ENTRIES_PER_REQUEST)]

ENDPOINTS = EndpointTable()


class _EntriesQuery(msgspec.Struct):
    idempotency_key: Identifier | None = None


class _FileQuery(msgspec.Struct):
    digest: Digest


class _NextRecordQuery(msgspec.Struct):
    after_round: Count


@ENDPOINTS.add_endpoint("POST", "/internal/v1/entries", list[Outcome], max_size=MAX_PROPOSAL_SIZE)
async def append_entries(
    coordinator: Coordinator, parameters: _EntriesQuery, message: Entries
) -> list[Outcome]:
    """Log entries. A request that repeats an `idempotency_key` only returns the first outcomes."""
    return await coordinator.intake.append_entries(message, parameters.idempotency_key)


@ENDPOINTS.add_endpoint(
    "POST", "/internal/v1/reveal-checks", list[Outcome], max_size=MAX_PROPOSAL_SIZE
)
async def check_reveals(coordinator: Coordinator, message: Reveals) -> list[Outcome]:
    """Check reveals without logging them."""
    return await coordinator.intake.check_uploads(message)


@ENDPOINTS.add_endpoint("POST", "/internal/v1/sum-checks", Outcome)
async def check_sum(coordinator: Coordinator, message: Signed[SumClaim]) -> Outcome:
    """Check a sum claim without logging it."""
    (outcome,) = await coordinator.intake.check_uploads([message])
    return outcome


@ENDPOINTS.add_endpoint("PUT", "/internal/v1/held-out/{digest}", Accepted)
async def upload_held_out(
    coordinator: Coordinator, parameters: _FileQuery, request: web.Request
) -> Accepted:
    """Store a held-out file on this coordinator."""
    await coordinator.held_out.store_file(parameters.digest, request.content)
    return Accepted()


@ENDPOINTS.add_endpoint("GET", "/internal/v1/held-out/{digest}", bytes)
async def download_held_out(coordinator: Coordinator, parameters: _FileQuery) -> web.FileResponse:
    """Download a held-out file from this coordinator."""
    path = coordinator.held_out.directory / parameters.digest
    if not path.is_file():
        raise RefusedError(ErrorCode.NOT_FOUND, f"held-out file {parameters.digest} is not here")
    return web.FileResponse(path)


@ENDPOINTS.add_endpoint("POST", "/internal/v1/proposals", Accepted, max_size=MAX_RECORD_SIZE)
async def forward_proposals(coordinator: Coordinator, message: list[Proposal]) -> Accepted:
    """Queue a peer's proposals. The peer reads their outcomes from the log."""
    for proposal in message:
        coordinator.writer.enqueue_proposal(proposal)
    return Accepted()


@ENDPOINTS.add_endpoint("GET", "/internal/v1/durable-index", int)
async def get_durable_index(coordinator: Coordinator) -> int:
    """Get the log index up to which this coordinator's database is fsynced."""
    return coordinator.replica.database.durable_index


@ENDPOINTS.add_endpoint("GET", "/internal/v1/snapshot", bytes)
async def get_snapshot(coordinator: Coordinator) -> web.Response:
    """Get this coordinator's checkpoint, later log records and payout addresses as MessagePack."""
    snapshot = await coordinator.replica.database.run_query(queries.read_snapshot, is_bulk=True)
    return web.Response(body=msgspec.msgpack.encode(snapshot))


@ENDPOINTS.add_endpoint("GET", "/internal/v1/next-record", RoundRecord, is_bulk=True)
async def get_next_record(coordinator: Coordinator, parameters: _NextRecordQuery) -> bytes:
    """Get the first record in this coordinator's database after round `after_round`."""
    database = coordinator.replica.database
    headers = await database.run_query(queries.read_headers, parameters.after_round + 1, 1)
    if not headers:
        raise RefusedError(ErrorCode.NOT_FOUND, f"no round follows {parameters.after_round} here")
    number = msgspec.json.decode(headers[0], type=RoundHeader).round_number
    return await database.run_query(queries.read_record, number, is_bulk=True)
