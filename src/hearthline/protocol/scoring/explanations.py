"""The sentences with which workers and operators are told a decision."""

from msgspec.structs import replace

from hearthline.protocol.records import Phase, RoundHeader, Status, UpdateResult
from hearthline.protocol.scoring.credit import (
    NOISE_RATIO,
    compute_max_paid_divergence,
    compute_min_excess,
)
from hearthline.protocol.scoring.decisions import DeferralReason, FallbackReason, NoWeightReason
from hearthline.protocol.scoring.measurements import LOSS_SCALE, ScoringRules, ZeroReason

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
    ZeroReason.DUPLICATE: (
        "Another key's update has the same values, and open training pays only one of them: "
        "normally the one that was committed first."
    ),
}
_DEFERRALS = {
    DeferralReason.FALSE_ROW: "The committee computed another gain than a row declares.",
    DeferralReason.HARMFUL: _HARMFUL,
    DeferralReason.NOT_FROM_SHARD: "The update helps its shard's rows no more than other text.",
    DeferralReason.NO_GAIN: _NO_GAIN,
    DeferralReason.UNTESTED: "The key is not vetted, and the round's shard test was off.",
    DeferralReason.ACCUSED_ROW: (
        "The key is not vetted, and a validator's failed row check was not repeated in time."
    ),
    DeferralReason.DISPUTED: "A validator that replayed the shard reported another result.",
}
_NO_WEIGHTS = {
    NoWeightReason.UNVETTED: "The key has not passed the audit of a full shard yet.",
    NoWeightReason.LATE: "The key reserved its slot after the round's sample was drawn.",
    NoWeightReason.UNDELIVERED: "The key revealed no update for its previous reservation.",
    NoWeightReason.UNCONFIRMED: "The update was drawn for a replay, which did not confirm it.",
    NoWeightReason.FALLBACK: "The round merged only its replayed and its reference updates.",
    NoWeightReason.PARTIAL_SHARD: (
        "The update covers part of its shard, which this round merged only after a replay."
    ),
    NoWeightReason.LOW_EXCESS: (
        "The update's excess gain on its shard is under about half of the reference updates'."
    ),
    NoWeightReason.HIGH_DIVERGENCE: (
        "The update's divergence is above the limit. It is paid because the reference updates' is "
        "as high."
    ),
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


def explain_deferral(reason: DeferralReason, detail: str = "") -> str:
    """Return why an update's pay is deferred, with the measured `detail`, and what releases it."""
    release = "It is paid once an audit of the key's deferred updates passes."
    return " ".join(filter(None, (_DEFERRALS[reason], detail, release)))


def explain_no_weight(reason: NoWeightReason) -> str:
    """Return why an update was not merged."""
    return _NO_WEIGHTS[reason]


def explain_fallback(reason: FallbackReason) -> str:
    """Return why a round merges only its replayed and its reference updates."""
    return _FALLBACKS[reason]


def describe_fallback(header: RoundHeader) -> str | None:
    """Return why the round of `header` fell back, with the operator's remedy if there is one."""
    if (reason := header.fallback_reason) is None:
        return None
    text = f"Round {header.round_number} merged only replayed and reference updates. "
    text += explain_fallback(reason)
    if reason is FallbackReason.TOO_FEW_CONFIRMED:
        text += (
            " If this repeats, lower shard_sequence_count, raise sequence_replay_us or "
            "commit_window_ms, or add or restart validators."
        )
    return text


def describe_limit(result: UpdateResult, header: RoundHeader | None, rules: ScoringRules) -> str:
    """Return the measured value that zeroed or deferred `result`, beside its limit, if any."""
    reason, measurement = result.zero_reason or result.deferral_reason, result.measurement
    if reason is None or measurement is None:
        return ""
    limits = header.reference_limits if header else None
    pay_limits = limits.pay_limits if limits else None
    if measurement.norm == 0:
        return "The update is all zeros: training did not change the adapter."
    if measurement.norm > rules.max_update_norm:
        return f"Measured norm: {measurement.norm} (maximum {rules.max_update_norm})."
    if reason is ZeroReason.HARMFUL or reason is DeferralReason.HARMFUL:
        maximum = rules.max_divergence
        if pay_limits:
            maximum = compute_max_paid_divergence(rules, pay_limits, measurement.gain)
        maximum = maximum if measurement.divergence > maximum else rules.max_divergence
        value, limit = measurement.divergence / LOSS_SCALE, maximum / LOSS_SCALE
        return f"Measured divergence: {value:g} (maximum {limit:g})."
    if reason is ZeroReason.NO_GAIN or reason is DeferralReason.NO_GAIN:
        value, limit = measurement.gain / LOSS_SCALE, -rules.gain_margin / LOSS_SCALE
        if value <= limit:
            return f"Measured gain: {value:g} (needs over {limit:g})."
        row_gain = (measurement.gain + measurement.excess) / LOSS_SCALE
        limit = rules.reference_credit / NOISE_RATIO / LOSS_SCALE
        return f"Measured gain on the shard: {row_gain:g} (minimum {limit:g})."
    if limits and rules.min_excess is None:
        rules = replace(rules, min_excess=limits.min_excess)
    minimum = compute_min_excess(rules, measurement, result.commit.body.sequence_count)
    is_shard_test = reason is ZeroReason.NOT_FROM_SHARD or reason is DeferralReason.NOT_FROM_SHARD
    if is_shard_test and minimum is not None and measurement.excess < minimum:
        value, limit = measurement.excess / LOSS_SCALE, minimum / LOSS_SCALE
        return f"Measured excess gain on the shard: {value:g} (minimum {limit:g})."
    return ""


def explain_result(result: UpdateResult, header: RoundHeader, rules: ScoringRules | None) -> str:
    """Return why `result` is a zero, is deferred or has no weight; else an empty text.

    With `rules`, the text has the measured value and its limit.
    """
    detail = describe_limit(result, header, rules) if rules else ""
    if result.zero_reason:
        return f"{explain_zero(result.zero_reason)} {detail}".strip()
    sentences = []
    if result.deferral_reason:
        sentences.append(f"Pay is deferred: {explain_deferral(result.deferral_reason, detail)}")
    if result.no_weight_reason:
        sentences.append(f"Not merged: {explain_no_weight(result.no_weight_reason)}")
    if result.no_weight_reason is NoWeightReason.FALLBACK and header.fallback_reason:
        sentences.append(explain_fallback(header.fallback_reason))
    return " ".join(sentences)


def describe_absent_workers(header: RoundHeader, status: Status) -> str | None:
    """Return a warning if no worker has revealed since before the final round of `header`."""
    has_reveals = header.reveal_count or (status.phase is not Phase.FINAL and status.reveal_count)
    if has_reveals or status.stop_reason:
        return None
    return (
        f"No worker revealed an update in round {header.round_number}, so the model does not "
        "learn. Start one with `hearthline worker`."
    )
