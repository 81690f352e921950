"""Public writes: the signed messages of workers and validators."""

from hearthline.client.coordinator import Accepted
from hearthline.coordinator.components import Coordinator
from hearthline.coordinator.endpoints import EndpointTable
from hearthline.coordinator.writer import MAX_PROPOSAL_SIZE
from hearthline.protocol.crypto import Signed
from hearthline.protocol.messages import Commit, LeaveRequest, PayoutAddress, Receipt, Report

MAX_REPORT_SIZE = MAX_PROPOSAL_SIZE // 2

ENDPOINTS = EndpointTable()


@ENDPOINTS.add_endpoint("POST", "/v1/commits", Signed[Receipt], caller="committer")
async def submit_commit(coordinator: Coordinator, message: Signed[Commit]) -> Signed[Receipt]:
    """Commit to an update. An identical retry returns the same receipt."""
    return await coordinator.intake.submit_commit(message)


@ENDPOINTS.add_endpoint(
    "POST", "/v1/reports", Accepted, max_size=MAX_REPORT_SIZE, caller="validator"
)
async def submit_report(coordinator: Coordinator, message: Signed[Report]) -> Accepted:
    """Answer a score, step or evaluation task."""
    await coordinator.intake.submit_report(message)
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
