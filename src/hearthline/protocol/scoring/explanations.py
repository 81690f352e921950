"""The sentences with which workers and operators are told a decision."""

from hearthline.protocol.scoring.decisions import DeferralReason, FallbackReason, NoWeightReason
from hearthline.protocol.scoring.measurements import ZeroReason

_HARMFUL = (
    "The update changes the model's predictions on held-out text far more than the reference "
    "workers' updates do, or makes them non-finite."
)
_NO_GAIN = (
    "The update raises the loss on the round's held-out batches, or lowers it no more than "
    "noise does. This happens to a few honest updates near a plateau."
)
_ZEROS = {
    ZeroReason.NOT_REVEALED: "No reveal that matches the commitment arrived before the deadline.",
    ZeroReason.ROUND_ABANDONED: "The operator abandoned the round, which paid nobody.",
    ZeroReason.INVALID: (
        "The reveal is not a canonical update file for this pool's model and the committed "
        "sequence_count, that count is outside the round's limits, or the norm exceeds "
        "max_update_norm."
    ),
    ZeroReason.NOT_FROM_SHARD: (
        "The update does not result from training on this key's shard: a replay gave another "
        "result or, under open training, it helps the shard's rows no more than other text or "
        "declares a false row gain."
    ),
    ZeroReason.HARMFUL: _HARMFUL,
    ZeroReason.NO_GAIN: _NO_GAIN,
}
_DEFERRALS = {
    DeferralReason.FALSE_ROW: "The committee computed another gain than a row declares.",
    DeferralReason.HARMFUL: _HARMFUL,
    DeferralReason.NOT_FROM_SHARD: "The update helps its shard's rows no more than other text.",
    DeferralReason.NO_GAIN: _NO_GAIN,
    DeferralReason.UNTESTED: "The key is not vetted, and the round's shard test was off.",
    DeferralReason.DISPUTED: "A validator that replayed the shard reported another result.",
}
_NO_WEIGHTS = {
    NoWeightReason.UNVETTED: "The key has not passed the audit of a full shard yet.",
    NoWeightReason.LATE: "The key reserved its slot after the round's sample was drawn.",
    NoWeightReason.UNDELIVERED: "The key revealed no update for its previous reservation.",
    NoWeightReason.UNCONFIRMED: "The update was drawn for a replay, which did not confirm it.",
    NoWeightReason.FALLBACK: "The round merged only its replayed and its reference updates.",
    NoWeightReason.NO_GAIN: "The update does not lower the loss on the round's held-out batches.",
}
_FALLBACKS = {
    FallbackReason.REFUTED_SAMPLE: "The replays of a sampled update gave another result.",
    FallbackReason.TOO_FEW_CONFIRMED: (
        "Too few sampled updates were confirmed: validators did not finish their replays in "
        "time, or sampled keys revealed nothing."
    ),
    FallbackReason.UNSETTLED_REFUTATION: "An earlier round's refuted sample awaits its audit.",
    FallbackReason.FAILED_AUDIT: "A sampled update failed its audit within fallback_rounds.",
    FallbackReason.RESTORE: "The pool was restored within fallback_rounds.",
}


def explain_zero(reason: ZeroReason) -> str:
    """Return why an update earned nothing."""
    return _ZEROS[reason]


def explain_deferral(reason: DeferralReason) -> str:
    """Return why an update's pay is deferred, and what releases it."""
    return f"{_DEFERRALS[reason]} It is paid once an audit of the key's deferred updates passes."


def explain_no_weight(reason: NoWeightReason) -> str:
    """Return why an update was not merged."""
    return _NO_WEIGHTS[reason]


def explain_fallback(reason: FallbackReason) -> str:
    """Return why a round merges only its replayed and its reference updates."""
    return _FALLBACKS[reason]
