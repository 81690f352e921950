"""Public writes: the signed messages of workers and validators."""

from typing import Annotated

from msgspec import Meta

from hearthline.client.coordinator import MAX_REPORTS_PER_REQUEST, Accepted
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.writer import MAX_PROPOSAL_SIZE
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import OBSOLETE_ANSWER_CODES, RefusedError
from hearthline.protocol.messages import Commit, LeaveRequest, PayoutAddress, Receipt, Report

MAX_REPORT_SIZE = MAX_PROPOSAL_SIZE // 2
Reports = Annotated[list[Signed[Report]], Meta(min_length=1, max_length=MAX_REPORTS_PER_REQUEST)]

ENDPOINTS = EndpointTable()


@ENDPOINTS.add_endpoint("POST", "/v1/commits", Signed[Receipt], caller="committer")
async def submit_commit(coordinator: Coordinator, message: Signed[Commit]) -> Signed[Receipt]:
    """Commit to an update. An identical retry returns the same receipt."""
    return await coordinator.intake.submit_commit(message)


@ENDPOINTS.add_endpoint(
    "POST", "/v1/reports", Accepted, max_size=MAX_REPORT_SIZE, caller="validator"
)
async def submit_reports(coordinator: Coordinator, message: Reports) -> Accepted:
    """Answer score, step or evaluation tasks. Each valid report is logged, whatever the others are.

    A report for a closed or already answered task is ignored, so a retry can repeat the request.
    """
    refusals = await coordinator.intake.submit_reports(message)
    if errors := [item for item in refusals if item.code not in OBSOLETE_ANSWER_CODES]:
        raise RefusedError.from_refusal(max(errors, key=lambda item: item.code.is_retryable))
    return Accepted()


@ENDPOINTS.add_endpoint("POST", "/v1/payout-addresses", Accepted)
async def submit_payout_address(
    coordinator: Coordinator, message: Signed[PayoutAddress]
) -> Accepted:
    """Set the address to which a key's rewards are settled."""
    await coordinator.intake.submit_payout_address(message)
    return Accepted()


@ENDPOINTS.add_endpoint("POST", "/v1/leave-requests", Accepted)
async def submit_leave(coordinator: Coordinator, message: Signed[LeaveRequest]) -> Accepted:
    """Retire a validator after the latest round."""
    await coordinator.intake.submit_leave(message)
    return Accepted()
