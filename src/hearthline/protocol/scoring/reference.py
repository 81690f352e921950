"""The moving average of honest updates' measurements, which sets each round's limits."""

from math import isqrt
from statistics import median_high, median_low

from msgspec.structs import replace

from hearthline.protocol.records import RoundBody, RoundOpening, UpdateResult
from hearthline.protocol.scoring.decisions import ReplayVerdict
from hearthline.protocol.scoring.measurements import (
    CEILING_FACTOR,
    NORM_LIMIT_PERCENT,
    Measurement,
    Reference,
)
from hearthline.protocol.training.procedure import TrainingProcedure

Sample = tuple[Measurement, int]  # of an honest update, with its sequence count

_MAX_RELAXATION = 100


def compute_path_length(procedure: TrainingProcedure) -> float:
    """Return the learning rate times the steps of a whole shard."""
    return procedure.learning_rate * procedure.shard_sequence_count / procedure.training_batch_size


def relax_reference(reference: Reference, procedure: TrainingProcedure) -> Reference:
    """Return a reference whose limits admit honest updates of a changed `procedure`.

    A longer path forgets more of each row. A shorter one corrects less of its own overshoot.
    """
    if not reference.path_length:
        return reference
    ratio = compute_path_length(procedure) / reference.path_length
    change = min(_MAX_RELAXATION, max(ratio, 1 / ratio))
    excess, divergence = int(reference.excess / change), int(reference.divergence * change)
    return replace(reference, excess=excess, divergence=divergence)


def has_unmeasured_data(opening: RoundOpening) -> bool:
    """Return whether data was added since the reference's updates were trained."""
    return len(opening.data) - 1 > opening.reference.added_segment_count


def _select_samples(body: RoundBody, updates: list[UpdateResult]) -> list[Sample]:
    return [
        (update.measurement, update.commit.body.sequence_count)
        for update in updates
        if update.is_screened
        and update.measurement is not None
        and 0 < update.measurement.norm <= body.challenge.rules.max_update_norm
        and not update.has_false_row
    ]


def summarize_samples(reference: Reference, samples: list[Sample]) -> Reference:
    """Return `reference` with the typical values of the longer half of `samples`."""
    sequence_count = median_high(count for _, count in samples)
    rows = [row for row, count in samples if count >= sequence_count]
    return replace(
        reference,
        max_update_norm=median_high(row.norm for row in rows) * NORM_LIMIT_PERCENT // 100 + 1,
        gain=max(1, median_high(row.gain for row in rows)),
        divergence=max(1, median_high(row.divergence for row in rows)),
        excess=median_low(row.excess for row in rows),
        spread=max(0, sum(row.spread for row in rows) // len(rows)),
        sequence_count=sequence_count,
        stale_round_count=0,
    )


def compute_next_reference(body: RoundBody) -> Reference:
    """Return the reference for the round after `body`.

    Without reference workers, it follows updates of typical length whose own replay has passed. A
    key that passed an audit of an earlier update can still choose this one freely.
    """
    reference = body.opening.reference
    if not any(update.measurement for update in body.updates):
        return reference
    replayed = [item for item in body.updates if item.replay]
    failed = {item.commit.key for item in replayed if item.replay is ReplayVerdict.FAILED}
    reproduced = [
        item
        for item in replayed
        if item.replay in (ReplayVerdict.PASSED, ReplayVerdict.CONFIRMED)
        and item.commit.body.sequence_count >= body.challenge.rules.reference_sequence_count
    ]
    keys = set(body.opening.parameters.reference_workers) - failed
    references = [item for item in body.updates if item.is_screened and item.commit.key in keys]
    samples = _select_samples(body, references) or _select_samples(body, reproduced)
    if not samples:
        return replace(reference, stale_round_count=reference.stale_round_count + 1)
    latest = summarize_samples(reference, samples)
    gain = min(2 * reference.gain + 2, max(reference.gain // 4, latest.gain))
    divergence = min(latest.divergence, CEILING_FACTOR * body.challenge.rules.max_divergence)
    return replace(
        latest,
        added_segment_count=len(body.opening.data[1:]),
        max_update_norm=max(reference.max_update_norm // 2, latest.max_update_norm),
        path_length=compute_path_length(body.opening.procedure),
        # A geometric mean follows the steep fall of the first rounds.
        gain=isqrt(reference.gain * gain),
        divergence=(reference.divergence + divergence) // 2,
        excess=min(latest.excess, (reference.excess + latest.excess) // 2),
        spread=(reference.spread + latest.spread) // 2,
    )
