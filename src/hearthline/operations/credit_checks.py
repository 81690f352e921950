"""Checks each update's credit and weight against its measurement and the round's rules."""

from collections.abc import Iterator

import msgspec

from hearthline.compat import v5
from hearthline.compat.v4.transfer_checks import compare_values
from hearthline.protocol.records import RoundBody, RoundRecord, UpdateResult
from hearthline.protocol.scoring.credit import Credit, compute_credit
from hearthline.protocol.scoring.duplicates import EqualUpdate, choose_original
from hearthline.protocol.scoring.measurements import ZeroReason


def list_equality_claims(body: RoundBody) -> tuple[list[tuple[int, int]], list[int]]:
    """Return the pairs of updates whose values must be equal, and the updates that must differ."""
    pairs = [(index, group[0]) for group in body.evidence.equal_updates for index in group[1:]]
    indexes = [index for index, update in enumerate(body.updates) if update.credit]
    return pairs, indexes if _rejects_duplicates(body) else []


def find_credit_problems(record: RoundRecord) -> Iterator[str]:
    """Yield each difference from the expected credits, given the recorded equal updates."""
    updates, groups = record.body.updates, record.body.evidence.equal_updates
    credits = [_compute_own_credit(record, update) for update in updates]
    if groups and not _rejects_duplicates(record.body):
        yield "the evidence lists equal updates, although the round's rules pay each of them"
    unlisted_indexes = {index for index, result in enumerate(credits) if result.credit}
    for group in groups if record.header.abandon_reason is None else ():
        if len(group) < 2 or list(group) != sorted(unlisted_indexes.intersection(group)):
            yield f"the equal updates {group} are not distinct updates with credit, in order"
            continue
        unlisted_indexes.difference_update(group)
        original = group[choose_original([_build_equal_update(updates[i]) for i in group])]
        for index in set(group) - {original}:
            credits[index] = Credit(ZeroReason.DUPLICATE)
    for index, (update, expected) in enumerate(zip(updates, credits, strict=True)):
        is_measured = update.measurement is not None
        if record.header.abandon_reason is None and (update.reveal is not None) != is_measured:
            yield f"update {index}: it must have a measurement exactly if it has a reveal"
        for name, value in msgspec.structs.asdict(expected).items():
            if getattr(update, name) != value:
                yield from compare_values(f"update {index}: {name}", getattr(update, name), value)


def _rejects_duplicates(body: RoundBody) -> bool:
    return body.opening.procedure.mode == "open" and body.opening.protocol_version > v5.VERSION


def _build_equal_update(update: UpdateResult) -> EqualUpdate:
    assert update.measurement is not None  # it has credit
    return EqualUpdate(update.measurement, update.commit.body.sequence_count, update.standing)


def _compute_own_credit(record: RoundRecord, update: UpdateResult) -> Credit:
    """Return the credit of `update` if no other update equals it."""
    if record.header.abandon_reason is not None:
        return Credit(ZeroReason.ROUND_ABANDONED)
    if update.reveal is None or update.measurement is None:
        return Credit(ZeroReason.NOT_REVEALED)
    return compute_credit(
        record.body.challenge.rules,
        update.measurement,
        update.commit.body.sequence_count,
        has_false_row=update.has_false_row,
        has_accused_row=update.has_accused_row,
        standing=update.standing,
        verdict=update.replay,
        is_certified=record.header.fallback_reason is None,
        reference_limits=record.header.reference_limits,
    )
