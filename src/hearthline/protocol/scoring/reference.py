"""The moving average of honest updates' measurements, which sets each round's limits."""

from collections.abc import Iterable, Iterator
from math import isqrt
from statistics import median_high, median_low

from msgspec.structs import replace

from hearthline.protocol.committees.messages import view_rows
from hearthline.protocol.records import RoundBody, RoundOpening
from hearthline.protocol.scoring.decisions import ReplayVerdict
from hearthline.protocol.scoring.measurements import (
    CEILING_FACTOR,
    DIVERGENCE_COLUMN,
    NORM_LIMIT_PERCENT,
    Measurement,
    Reference,
    RowCheck,
)
from hearthline.protocol.training.procedure import TrainingProcedure

Sample = tuple[Measurement, int]  # of an honest update, with its sequence count

_MAX_RELAXATION = 100
_MAX_DECAY = 2.4  # of the rate in one round: the last halves it, and the step search takes 15%
_MIN_DECLARER_COUNT = 3  # with fewer keys, one of them could set the median


def compute_path_length(procedure: TrainingProcedure) -> float:
    """Return the learning rate times the steps of a whole shard."""
    return procedure.learning_rate * procedure.shard_sequence_count / procedure.training_batch_size


def relax_reference(reference: Reference, procedure: TrainingProcedure) -> Reference:
    """Return a reference whose limits admit honest updates of a changed `procedure`.

    One round of the schedule's decay needs no wider limits, since updates keep their size.
    """
    path_length = compute_path_length(procedure)
    is_decay = path_length < reference.path_length <= _MAX_DECAY * path_length
    is_same_shard = reference.sequence_count <= procedure.shard_sequence_count
    if is_decay and is_same_shard and procedure.update_scale != 1:
        return reference
    return widen_limits(reference, procedure)


def widen_limits(reference: Reference, procedure: TrainingProcedure) -> Reference:
    """Return `reference`, relaxed by the factor by which `procedure` changes its path length.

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


def list_samples(body: RoundBody, indexes: Iterable[int]) -> list[Sample]:
    """Return the samples of the measured updates among `indexes`."""
    updates = map(body.updates.__getitem__, indexes)
    return [
        (item.measurement, item.commit.body.sequence_count) for item in updates if item.measurement
    ]


def _select_longer_half(samples: list[Sample]) -> tuple[list[Measurement], int]:
    sequence_count = median_high(count for _, count in samples)
    return [row for row, count in samples if count >= sequence_count], sequence_count


def summarize_samples(reference: Reference, samples: list[Sample]) -> Reference:
    """Return `reference` with the typical values of the longer half of `samples`."""
    rows, sequence_count = _select_longer_half(samples)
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


def select_reference_updates(body: RoundBody) -> list[int]:
    """Return the indexes of the updates that the reference follows.

    Without reference workers, those are updates of typical length whose own replay has passed. A
    key that passed an audit of an earlier update can still choose this one freely.
    """
    rules, keys = body.challenge.rules, set(body.opening.parameters.reference_workers)
    references, reproduced = [], []
    for index, update in enumerate(body.updates):
        row = update.measurement if update.is_screened and not update.has_false_row else None
        if row is None or not 0 < row.norm <= rules.max_update_norm:
            continue
        if update.commit.key in keys and update.replay is not ReplayVerdict.FAILED:
            references.append(index)
        is_typical = update.commit.body.sequence_count >= rules.reference_sequence_count
        if is_typical and update.replay in (ReplayVerdict.PASSED, ReplayVerdict.CONFIRMED):
            reproduced.append(index)
    return references or reproduced


def _find_contested_updates(body: RoundBody, indexes: set[int]) -> Iterator[int]:
    """Yield those of `indexes` with whose divergence at most half of the scorers agree."""
    tolerance = body.challenge.rules.tolerance.divergence
    for leaf in body.evidence.leaves:
        if indexes.isdisjoint(leaf.update_indexes):
            continue
        shape = (len(leaf.update_indexes), len(Measurement._fields) + len(RowCheck._fields))
        reports = [view_rows(report.body.values, shape) for report in leaf.answers.reports]
        for row_index, index in enumerate(leaf.update_indexes):
            if index in indexes and (agreed := body.updates[index].measurement):
                values = (
                    rows[row_index, DIVERGENCE_COLUMN] for rows in reports if rows is not None
                )
                count = sum(abs(int(value) - agreed.divergence) <= tolerance for value in values)
                if 2 * count <= len(reports):
                    yield index


def compute_next_reference(body: RoundBody, indexes: list[int] | None = None) -> Reference:
    """Return the reference after `body`. `indexes` is a cached `select_reference_updates`."""
    reference = body.opening.reference
    if not (indexes := select_reference_updates(body) if indexes is None else indexes):
        is_scored = any(update.measurement for update in body.updates)
        return replace(reference, stale_round_count=reference.stale_round_count + is_scored)
    latest = summarize_samples(reference, samples := list_samples(body, indexes))
    if body.updates[indexes[0]].commit.key not in body.opening.parameters.reference_workers:
        # A replay covers an update's values, but not the row gains that its worker declares.
        rows, _ = _select_longer_half(samples)
        latest = replace(latest, spread=median_high(row.spread for row in rows))
        if len(rows) < _MIN_DECLARER_COUNT:
            latest = replace(latest, excess=reference.excess, spread=reference.spread)
    divergence = reference.divergence
    if agreed := set(indexes).difference(_find_contested_updates(body, set(indexes))):
        divergence = summarize_samples(reference, list_samples(body, agreed)).divergence
        divergence = min(divergence, CEILING_FACTOR * body.challenge.rules.max_divergence)
    gain = min(2 * reference.gain + 2, max(reference.gain // 4, latest.gain))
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
