"""What happens to a worker's award after its round: it vests, or it is forfeited."""

from enum import StrEnum

import msgspec

from hearthline.protocol.crypto import PublicKey


class TransferReason(StrEnum):
    """Why a pending amount vested or was forfeited."""

    AUDIT_PASSED = "audit_passed"
    AUDIT_FAILED = "audit_failed"
    AUDIT_WAIVED = "audit_waived"  # by the operator's `last_waived_round`
    OPEN_TRAINING = "open_training"  # the round had no procedure to replay


class Transfer(msgspec.Struct, frozen=True, gc=False):
    """The part of `key`'s pending amount that one audit or rule settled."""

    key: PublicKey
    vested: int
    forfeited: int
    reason: TransferReason
    audited_round: int  # the round of the update that was replayed, or else of the award
