"""Public writes: the signed messages of workers and validators."""

import random
from http import HTTPStatus
from typing import Annotated

from aiohttp import web
from msgspec import Meta

from hearthline.client.wire import MAX_REPORTS_PER_REQUEST, Accepted
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.writer import MAX_PROPOSAL_SIZE
from hearthline.protocol.committees.messages import Report
from hearthline.protocol.crypto import Signed
from hearthline.protocol.entries import ReservationEntry
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, RefusedError
from hearthline.protocol.messages import (
    LeaveRequest,
    PayoutAddress,
    Receipt,
    Reservation,
    Slot,
)

MAX_REPORT_SIZE = MAX_PROPOSAL_SIZE // 2
Reports = Annotated[list[Signed[Report]], Meta(min_length=1, max_length=MAX_REPORTS_PER_REQUEST)]

ENDPOINTS = EndpointTable()


@ENDPOINTS.add_endpoint("POST", "/v1/reservations", Signed[Slot])
async def submit_reservation(
    coordinator: Coordinator, message: Signed[Reservation]
) -> Signed[Slot]:
    """Ask for a slot. While `shard_seed` is null, repeat the request after the draw."""
    return await coordinator.submissions.submit_worker_entry(ReservationEntry(message))


@ENDPOINTS.add_endpoint("POST", "/v1/commits", Signed[Receipt])
async def submit_commit(coordinator: Coordinator) -> web.Response:
    """Commit to an update at a storage node. A coordinator answers with a 307 to one."""
    await coordinator.wait_for_storage_nodes()
    nodes = coordinator.replica.machine.pool.storage_nodes
    down_names = coordinator.replica.get_status().down_storage_nodes
    node = random.choice([node for node in nodes if node.name not in down_names] or nodes)
    headers = {"Location": f"{node.url.rstrip('/')}/v1/commits"}
    return web.Response(status=HTTPStatus.TEMPORARY_REDIRECT, headers=headers)


@ENDPOINTS.add_endpoint(
    "POST", "/v1/reports", Accepted, max_size=MAX_REPORT_SIZE, caller="validator"
)
async def submit_reports(coordinator: Coordinator, message: Reports) -> Accepted:
    """Answer tasks. Each valid report is logged, whatever the others are.

    A report for a closed or already answered task is ignored, so a retry can repeat the request.
    """
    refusals = await coordinator.submissions.submit_reports(message)
    if errors := [item for item in refusals if item.code not in OBSOLETE_ANSWER_CODES]:
        raise RefusedError.from_refusal(max(errors, key=lambda item: item.code.is_retryable))
    return Accepted()


@ENDPOINTS.add_endpoint("POST", "/v1/payout-addresses", Accepted)
async def submit_payout_address(
    coordinator: Coordinator, message: Signed[PayoutAddress]
) -> Accepted:
    """Set the address to which a key's rewards are settled."""
    await coordinator.submissions.submit_payout_address(message)
    return Accepted()


@ENDPOINTS.add_endpoint("POST", "/v1/leave-requests", Accepted)
async def submit_leave(coordinator: Coordinator, message: Signed[LeaveRequest]) -> Accepted:
    """Retire a validator after the latest round."""
    await coordinator.submissions.submit_leave(message)
    return Accepted()
