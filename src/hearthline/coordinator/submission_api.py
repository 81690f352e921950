"""Public writes: the signed messages of workers and validators."""

from typing import Annotated

from msgspec import Meta

from hearthline.client.wire import MAX_REPORTS_PER_REQUEST, Accepted
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.writer import MAX_PROPOSAL_SIZE
from hearthline.protocol.committees.messages import Report
from hearthline.protocol.crypto import Signed
from hearthline.protocol.entries import CommitEntry, ReservationEntry
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, RefusedError
from hearthline.protocol.messages import (
    Commit,
    LeaveRequest,
    PayoutAddress,
    Receipt,
    Reservation,
    Slot,
)

MAX_REPORT_SIZE = MAX_PROPOSAL_SIZE // 2
Reports = Annotated[list[Signed[Report]], Meta(min_length=1, max_length=MAX_REPORTS_PER_REQUEST)]

ENDPOINTS = EndpointTable()


@ENDPOINTS.add_endpoint("POST", "/v1/reservations", Signed[Slot], caller="worker")
async def submit_reservation(
    coordinator: Coordinator, message: Signed[Reservation]
) -> Signed[Slot]:
    """Ask for a slot. While `shard_seed` is null, repeat the request after the draw."""
    return await coordinator.submissions.submit_worker_entry(ReservationEntry(message))


@ENDPOINTS.add_endpoint("POST", "/v1/commits", Signed[Receipt], caller="worker")
async def submit_commit(coordinator: Coordinator, message: Signed[Commit]) -> Signed[Receipt]:
    """Commit to an update. An identical retry returns the same receipt."""
    return await coordinator.submissions.submit_worker_entry(CommitEntry(message))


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


@ENDPOINTS.add_endpoint("POST", "/v1/payout-addresses", Accepted, is_version_1=True)
async def submit_payout_address(
    coordinator: Coordinator, message: Signed[PayoutAddress]
) -> Accepted:
    """Set the address to which a key's rewards are settled."""
    await coordinator.submissions.submit_payout_address(message)
    return Accepted()


@ENDPOINTS.add_endpoint("POST", "/v1/leave-requests", Accepted, is_version_1=True)
async def submit_leave(coordinator: Coordinator, message: Signed[LeaveRequest]) -> Accepted:
    """Retire a validator after the latest round."""
    await coordinator.submissions.submit_leave(message)
    return Accepted()
