"""What happens to a worker's award after its round: it vests, is forfeited, or gets a refund."""

from enum import StrEnum

import msgspec

from hearthline.protocol.crypto import PublicKey


class TransferReason(StrEnum):
    """Why a pending amount changed."""

    AUDIT_PASSED = "audit_passed"
    AUDIT_FAILED = "audit_failed"
    AUDIT_WAIVED = "audit_waived"  # by the operator's `last_waived_round`
    OPEN_TRAINING = "open_training"  # the round had no procedure to replay
    REFUND = "refund"  # updates that had diluted the key's awards failed their audits

    @property
    def is_proof(self) -> bool:
        """Whether such a transfer proves its key. A waiver also vests false updates."""
        return self in (self.AUDIT_PASSED, self.OPEN_TRAINING)


class Transfer(msgspec.Struct, frozen=True, gc=False):
    """What one audit or rule did to the pending amount of `key`."""

    key: PublicKey
    vested: int
    forfeited: int
    reason: TransferReason
    audited_round: int  # of the update that was replayed, or else of the award or refund
    refunded: int = 0  # becomes pending
    released: int = 0  # deferred until this audit; what is not `vested` of it becomes pending
    dropped: int = 0  # deferred until this failed audit
