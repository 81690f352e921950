"""The facts that decide an update's weight and pay, and the reasons that a record gives."""

from enum import StrEnum
from functools import cached_property


class Standing(StrEnum):
    """What the pool knew about a key when it got its slot."""

    UNVETTED = "unvetted"
    LATE = "late"  # vetted, but it reserved after the sample was drawn
    UNDELIVERED = "undelivered"  # vetted, but it revealed nothing for its previous reservation
    ELIGIBLE = "eligible"  # vetted, and in the population from which the sample is drawn
    REFERENCE = "reference"
    UNRECORDED = "unrecorded"  # only in the view of a round before version 5

    @cached_property
    def is_vetted(self) -> bool:
        """Whether the key has passed an audit, or the operator has named it."""
        return self not in (Standing.UNVETTED, Standing.UNRECORDED)


class ReplayVerdict(StrEnum):
    """The result of an update's replays in its own round."""

    PASSED = "passed"  # by a vote, which is an audit
    FAILED = "failed"
    # A sample: most of its auditors match the update, and none differs. An unfinished vote on a
    # vetted key: two thirds of its first draws match.
    CONFIRMED = "confirmed"
    DISPUTED = "disputed"  # a sample: an auditor has another result
    REFUTED = "refuted"  # a sample: all its auditors agree on another result
    UNDECIDED = "undecided"  # too few auditors had answered when the update was scored

    @cached_property
    def is_contradicted(self) -> bool:
        """Whether an audit must settle the sample."""
        return self in (ReplayVerdict.DISPUTED, ReplayVerdict.REFUTED)


class DeferralReason(StrEnum):
    """Why an update is paid only after an audit of its key's deferred updates."""

    FALSE_ROW = "false_row"
    HARMFUL = "harmful"
    NOT_FROM_SHARD = "not_from_shard"
    NO_GAIN = "no_gain"
    UNTESTED = "untested"
    ACCUSED_ROW = "accused_row"
    DISPUTED = "disputed"

    @cached_property
    def is_failed_test(self) -> bool:
        """Whether the update failed a test that honest updates rarely fail."""
        return self not in (self.UNTESTED, self.ACCUSED_ROW, self.DISPUTED)


class NoWeightReason(StrEnum):
    """Why an update that has credit was not merged."""

    UNVETTED = "unvetted"
    LATE = "late"
    UNDELIVERED = "undelivered"
    UNCONFIRMED = "unconfirmed"
    FALLBACK = "fallback"
    PARTIAL_SHARD = "partial_shard"
    LOW_EXCESS = "low_excess"
    HIGH_DIVERGENCE = "high_divergence"
    NO_GAIN = "no_gain"


class FallbackReason(StrEnum):
    """Why a round merges only its replayed and its reference updates."""

    REFUTED_SAMPLE = "refuted_sample"
    TOO_FEW_CONFIRMED = "too_few_confirmed"
    UNSETTLED_REFUTATION = "unsettled_refutation"
    FAILED_AUDIT = "failed_audit"
    RESTORE = "restore"
