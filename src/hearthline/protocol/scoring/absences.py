"""Why a final round has no commitment of a key."""

from enum import StrEnum

import msgspec


class AbsenceReason(StrEnum):
    """The first of these that applies is the reason."""

    NO_TRAINING = "no_training"
    LATE_COMMIT = "late_commit"
    POOL_FULL = "pool_full"
    BEFORE_FIRST_ROUND = "before_first_round"
    NO_RESERVATION = "no_reservation"
    UNRECORDED = "unrecorded"


_EXPLANATIONS = {
    AbsenceReason.NO_TRAINING: "The pool had stopped training, so the round only audited.",
    AbsenceReason.LATE_COMMIT: "The key had a slot, but no commit arrived by the deadline.",
    AbsenceReason.POOL_FULL: "The key had no slot, and the pool was full.",
    AbsenceReason.BEFORE_FIRST_ROUND: "This was before the key's first round.",
    AbsenceReason.NO_RESERVATION: "Slots were free, but the key reserved none in time.",
    AbsenceReason.UNRECORDED: "The release that ran this round did not record why.",
}


class Absence(msgspec.Struct, frozen=True):
    """A missed round's reason, and a sentence that states it."""

    reason: AbsenceReason
    explanation: str


def explain_absence(
    *, capacity: int | None, has_slot: bool, was_full: bool | None, has_earlier_round: bool
) -> Absence:
    """Return why a key has no commitment. None stands for what the record does not say."""
    conditions = (capacity == 0, has_slot, was_full, not has_earlier_round, was_full is False, True)
    reason = next(item for item, applies in zip(AbsenceReason, conditions, strict=True) if applies)
    return Absence(reason, _EXPLANATIONS[reason])
