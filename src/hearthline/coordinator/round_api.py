"""Public reads of what rounds have disclosed.

Every `not_found` follows a read barrier. An immutable fact needs none.
"""

from collections.abc import AsyncIterator, Callable
from typing import Annotated, Any, NamedTuple, TypeVar

import msgspec
from msgspec import Meta, Raw

from hearthline.client.wire import MAX_PAGE_SIZE, BatchPurpose
from hearthline.compat import v5, views
from hearthline.coordinator import round_tables
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.ledger_tables import read_entries
from hearthline.coordinator.round_tables import ResultKind, RoundMetadata
from hearthline.protocol.committees.records import AuditResult, DisputeRecord, ValidatorResult
from hearthline.protocol.crypto import Count, PublicKey, Signature
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.records import (
    BatchId,
    DisclosedBatches,
    HeldOutBatch,
    RoundChallenge,
    RoundDiagnostics,
    RoundHeader,
    RoundOpening,
    RoundRecord,
    UpdateResult,
)
from hearthline.protocol.scoring.absences import Absence, explain_absence
from hearthline.protocol.scoring.explanations import explain_result

T = TypeVar("T")
PageSize = Annotated[int, Meta(ge=1, le=MAX_PAGE_SIZE)]

ENDPOINTS = EndpointTable()
_ROUND = "/v1/rounds/{round_number}"


class RoundSummary(msgspec.Struct, frozen=True):
    """A final round without its lists of participants."""

    header: RoundHeader
    juries: list[DisputeRecord]
    zero_reason_counts: dict[str, int]
    signature: Signature | None = None  # absent in rounds of protocol version 1
    diagnostics: RoundDiagnostics | None = None


class _HeadersQuery(msgspec.Struct):
    first: Count = 1
    limit: PageSize = MAX_PAGE_SIZE


class RoundQuery(msgspec.Struct):
    """The path parameter of a round's endpoints."""

    round_number: Count


class _OpeningQuery(RoundQuery):
    validators: Annotated[bool, Meta(description="If false, `validators` is empty.")] = True


class _BatchQuery(RoundQuery):
    purpose: BatchPurpose
    index: Count = 0


class _KeyQuery(RoundQuery):
    key: PublicKey


class _PageQuery(RoundQuery):
    after: PublicKey | None = None
    limit: PageSize = MAX_PAGE_SIZE


class _AdmissionFacts(msgspec.Struct):
    """Fields of an opening and of diagnostics, of any protocol version."""

    capacity: int | None = None
    was_full: bool | None = None


class _Disclosure(NamedTuple):
    """What an open or final round has made public."""

    opening: RoundOpening | Raw
    challenge: RoundChallenge | Raw | None
    batches: DisclosedBatches


@ENDPOINTS.add_endpoint("GET", "/v1/rounds", list[RoundHeader])
async def list_headers(coordinator: Coordinator, parameters: _HeadersQuery) -> list[Raw]:
    """List the headers of final rounds in order, from round `first` on."""
    await coordinator.reader.wait_for_barrier()
    database = coordinator.replica.database
    return await database.run_query(round_tables.read_headers, parameters.first, parameters.limit)


@ENDPOINTS.add_endpoint("GET", f"{_ROUND}/opening", RoundOpening, is_immutable=True)
async def get_opening(coordinator: Coordinator, parameters: _OpeningQuery) -> object:
    """Get what was fixed when a round opened."""
    number = parameters.round_number
    opening: RoundOpening | Raw = await _get_disclosed(
        coordinator, number, "opening", lambda item: item.opening
    )
    if parameters.validators:
        return opening
    if isinstance(opening, Raw):
        return {**msgspec.json.decode(opening, type=dict[str, Raw]), "validators": ()}
    return msgspec.structs.replace(opening, validators=())


@ENDPOINTS.add_endpoint(
    "GET", f"{_ROUND}/challenge", RoundChallenge, caller="validator", is_immutable=True
)
async def get_challenge(coordinator: Coordinator, parameters: RoundQuery) -> object:
    """Get the seed and scoring rules that a round discloses when its commits close."""
    number = parameters.round_number
    return await _get_disclosed(coordinator, number, "challenge", lambda item: item.challenge)


@ENDPOINTS.add_endpoint(
    "GET", _ROUND + "/batches/{purpose}", HeldOutBatch, caller="validator", is_immutable=True
)
async def get_batch(coordinator: Coordinator, parameters: _BatchQuery) -> Raw:
    """Get a disclosed held-out batch with its Merkle proof."""

    def select_batch(disclosure: _Disclosure) -> BatchId | None:
        batches = disclosure.batches
        batch_ids = batches.score if parameters.purpose == "score" else (batches.step,)
        return batch_ids[parameters.index] if parameters.index < len(batch_ids) else None

    description = f"{parameters.purpose} batch {parameters.index}"
    batch_id = await _get_disclosed(coordinator, parameters.round_number, description, select_batch)
    await coordinator.archiver.wait_for_opening(parameters.round_number)
    machine = coordinator.replica.machine
    job = machine.get_round_job(parameters.round_number)
    segment = machine.list_job_progress()[job.number - 1].data[batch_id[0]]
    return await coordinator.held_out.get_batch(job.model, segment, *batch_id)


@ENDPOINTS.add_endpoint("GET", f"{_ROUND}/summary", RoundSummary, is_immutable=True)
async def get_summary(coordinator: Coordinator, parameters: RoundQuery) -> dict[str, Any]:
    """Get a final round's signed header, timeline, disputes and the count of each zero reason."""
    number, database = parameters.round_number, coordinator.replica.database
    metadata = await get_final_metadata(coordinator, number)
    counts = await database.run_query(round_tables.count_zero_reasons, number, is_bulk=True)
    fields = {"header": metadata.header, "juries": metadata.body["juries"]}
    return {**fields, "zero_reason_counts": counts, **metadata.unhashed_fields}


@ENDPOINTS.add_endpoint("GET", f"{_ROUND}/updates", list[UpdateResult], is_immutable=True)
async def list_update_results(coordinator: Coordinator, parameters: _PageQuery) -> list[Raw]:
    """List the results of a final round's workers whose keys sort after `after`."""
    return await _list_results(coordinator, parameters, "updates")


@ENDPOINTS.add_endpoint("GET", _ROUND + "/updates/{key}", UpdateResult, is_immutable=True)
async def get_update_result(coordinator: Coordinator, parameters: _KeyQuery) -> Raw:
    """Get a worker's measurement, reward or reason for a zero in a final round."""
    return await _get_result(coordinator, parameters, "updates")


@ENDPOINTS.add_endpoint("GET", _ROUND + "/updates/{key}/explanation", str, is_immutable=True)
async def get_update_explanation(coordinator: Coordinator, parameters: _KeyQuery) -> str:
    """Get why an update earned zero, is deferred or was not merged; empty if none applies."""
    result = views.decode_update_result(await _get_result(coordinator, parameters, "updates"))
    metadata = await get_final_metadata(coordinator, parameters.round_number)
    header, rules = views.decode_header(metadata.header), None
    if header.protocol_version >= v5.VERSION:  # earlier versions had other limits
        rules = msgspec.json.decode(metadata.body["challenge"], type=RoundChallenge).rules
    return explain_result(result, header, rules)


@ENDPOINTS.add_endpoint("GET", _ROUND + "/updates/{key}/absence", Absence, is_immutable=True)
async def get_absence(coordinator: Coordinator, parameters: _KeyQuery) -> Absence:
    """Get why a final round has no commitment of a key; `not_found` if it has one."""
    replica, number, key = coordinator.replica, parameters.round_number, parameters.key
    metadata = await get_final_metadata(coordinator, number)
    if await replica.archive.find_result(number, "updates", key):
        raise RefusedError(ErrorCode.NOT_FOUND, f"key {key} has committed in round {number}")
    entries = await replica.database.run_query(read_entries, key, number, 1, is_bulk=True)
    diagnostics = msgspec.json.encode(metadata.unhashed_fields.get("diagnostics") or {})
    return explain_absence(
        capacity=msgspec.json.decode(metadata.body["opening"], type=_AdmissionFacts).capacity,
        has_slot=key.encode() in bytes(metadata.body.get("idle_slots", b"")),
        was_full=msgspec.json.decode(diagnostics, type=_AdmissionFacts).was_full,
        has_earlier_round=bool(entries),
    )


@ENDPOINTS.add_endpoint("GET", f"{_ROUND}/validators", list[ValidatorResult], is_immutable=True)
async def list_validator_results(coordinator: Coordinator, parameters: _PageQuery) -> list[Raw]:
    """List the statements of a final round's validators whose keys sort after `after`."""
    return await _list_results(coordinator, parameters, "validators")


@ENDPOINTS.add_endpoint("GET", _ROUND + "/validators/{key}", ValidatorResult, is_immutable=True)
async def get_validator_result(coordinator: Coordinator, parameters: _KeyQuery) -> Raw:
    """Get a validator's statement for a final round."""
    return await _get_result(coordinator, parameters, "validators")


@ENDPOINTS.add_endpoint("GET", f"{_ROUND}/audits", list[AuditResult], is_immutable=True)
async def list_audits(coordinator: Coordinator, parameters: RoundQuery) -> AsyncIterator[bytes]:
    """List the audits that ended in a final round."""
    number, database = parameters.round_number, coordinator.replica.database
    await get_final_metadata(coordinator, number)
    chunks = await database.run_query(round_tables.list_document_chunks, f"rounds/{number}/audits")
    return database.stream_chunks(chunks or [b"[]"])


@ENDPOINTS.add_endpoint("GET", f"{_ROUND}/record", RoundRecord, is_immutable=True)
async def get_record(coordinator: Coordinator, parameters: RoundQuery) -> AsyncIterator[bytes]:
    """Get everything from which a final round can be recomputed, in the bytes that were hashed."""
    number, database = parameters.round_number, coordinator.replica.database
    await get_final_metadata(coordinator, number)
    return database.stream_chunks(await database.run_query(round_tables.list_record_chunks, number))


async def get_final_metadata(coordinator: Coordinator, round_number: int) -> RoundMetadata:
    """Return the small parts of a final round, or refuse with `not_found`."""
    if not coordinator.replica.is_round_over(round_number):
        await coordinator.reader.wait_for_barrier()
    if not (round_number and coordinator.replica.is_round_over(round_number)):
        raise RefusedError(ErrorCode.NOT_FOUND, f"round {round_number} is not final")
    return await coordinator.replica.archive.get_metadata(round_number)


async def _list_results(coordinator: Coordinator, query: _PageQuery, kind: ResultKind) -> list[Raw]:
    await get_final_metadata(coordinator, query.round_number)
    return await coordinator.replica.database.run_query(
        round_tables.read_results, query.round_number, kind, query.after or "", query.limit
    )


async def _get_result(coordinator: Coordinator, query: _KeyQuery, kind: ResultKind) -> Raw:
    await get_final_metadata(coordinator, query.round_number)
    found = await coordinator.replica.archive.find_result(query.round_number, kind, query.key)
    if found is None:
        raise RefusedError(
            ErrorCode.NOT_FOUND, f"the {kind} of round {query.round_number} have no key {query.key}"
        )
    return found.result


async def _get_disclosed(
    coordinator: Coordinator,
    number: int,
    description: str,
    select: Callable[[_Disclosure], T | None],
) -> T:
    for needs_barrier in (False, True):
        if needs_barrier:
            await coordinator.reader.wait_for_barrier()
        disclosure = await _find_disclosure(coordinator, number)
        if disclosure is not None and (value := select(disclosure)) is not None:
            return value
    raise RefusedError(ErrorCode.NOT_FOUND, f"round {number} has not disclosed its {description}")


async def _find_disclosure(coordinator: Coordinator, round_number: int) -> _Disclosure | None:
    machine = coordinator.replica.machine
    if (opening := machine.get_opening()) and opening.round_number == round_number:
        return _Disclosure(opening, machine.get_challenge(), machine.get_disclosed_batches())
    if not (round_number and coordinator.replica.is_round_over(round_number)):
        return None
    body = (await coordinator.replica.archive.get_metadata(round_number)).body
    if "batches" in body:  # protocol version 1 has at most one batch per purpose
        batches = msgspec.json.decode(body["batches"])
        score, step = [batches["score"]] if "score" in batches else [], batches.get("step")
    else:
        score, step = (msgspec.json.decode(body[name]) for name in ("score_batches", "step_batch"))
    disclosed = msgspec.convert({"score": score, "step": step}, DisclosedBatches)
    return _Disclosure(body["opening"], body["challenge"], disclosed)
