"""Compares a simulated round's record with the right answers."""

import itertools
from collections.abc import Iterable

from devtools.simulation import world
from hearthline.protocol.arithmetic.merge import combine_checksums
from hearthline.protocol.committees.lock import compute_quorum
from hearthline.protocol.committees.records import AuditTarget
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundRecord, UpdateResult, build_model_inputs
from hearthline.protocol.scoring.decisions import ReplayVerdict, Standing
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE
from hearthline.protocol.training.schedule import choose_step

MIN_ACCUSER_COUNT = 2  # not imported, so that a lower value in the protocol is a violation


def is_captured(
    parameters: Parameters, order: Iterable[int], colluders: set[int], paused: set[int]
) -> bool:
    """Return whether colluders reach a quorum before `order` reaches a working honest validator."""
    drawn = list(itertools.takewhile(lambda item: item in colluders or item in paused, order))
    return any(
        len(colluders.intersection(drawn[:count])) >= compute_quorum(parameters, count)
        for count in range(parameters.committee_size, len(drawn) + 1)
    )


def count_colluding_scorers(
    record: RoundRecord, update: UpdateResult, colluders: frozenset[PublicKey]
) -> int:
    """Return how many of the counted reports on `update` are from `colluders`."""
    return sum(record.body.opening.validators[index] in colluders for index in update.scorers)


def list_excused_keys(record: RoundRecord, colluders: frozenset[PublicKey]) -> frozenset[PublicKey]:
    """Return the validators that may decide a screening test: none where that takes pay."""
    return frozenset() if record.body.opening.procedure.mode == "open" else colluders


def count_wrong_scores(record: RoundRecord, colluders: frozenset[PublicKey] = frozenset()) -> int:
    """Return how many recorded measurements are outside the tolerance of an honest report.

    A divergence is a lower median: half of the scorers can lower it, and a majority can raise it.
    """
    body, rules = record.body, record.body.challenge.rules
    wrong_count = 0
    for update in body.updates:
        if update.reveal and update.measurement:
            expected = world.compute_true_measurement(update.reveal.digest)
            if not update.is_screened:
                expected = expected._replace(divergence=0)
            else:
                lead = 2 * count_colluding_scorers(record, update, colluders) - len(update.scorers)
                if lead >= int(update.measurement.divergence > expected.divergence):
                    expected = expected._replace(divergence=update.measurement.divergence)
            columns = zip(update.measurement, expected, rules.tolerance, strict=True)
            wrong_count += any(abs(a - b) > limit + limit // 32 for a, b, limit in columns)
    return wrong_count


def is_honest_target(target: AuditTarget) -> bool:
    """Return whether the update of `target` is the result of training on its shard."""
    digest = world.compute_update_digest(target.round_number, target.shard.worker)
    return target.sketch == world.compute_update_sketch(digest)


def is_false_update(record: RoundRecord, update: UpdateResult) -> bool:
    """Return whether `update` was revealed, and is not the result of training on its shard."""
    digest = world.compute_update_digest(record.header.round_number, update.commit.key)
    return update.reveal is not None and update.reveal.digest != digest


def _check_weights(record: RoundRecord, colluders: frozenset[PublicKey]) -> dict[str, bool]:
    """A false update may get weight only if its key is vetted and no honest auditor replayed it."""
    if record.body.opening.procedure.mode == "open":
        return {}
    updates = [item for item in record.body.updates if item.standing is not Standing.REFERENCE]
    unreplayed = [item for item in updates if item.weight and item.replay is None]
    false_keys = {item.commit.key for item in updates if is_false_update(record, item)}
    merged = [item for item in updates if item.weight and item.commit.key in false_keys]
    checked_keys = {
        sample.worker
        for sample in record.body.evidence.samples
        if any(report.key not in colluders for report in sample.reports)
    }
    for vote in record.body.evidence.confirmed_votes:
        checked_keys.update(vote.shard.worker for i in vote.reports if i.key not in colluders)
    has_refutation = any(item.replay is ReplayVerdict.REFUTED for item in updates)
    return {
        "a false update of a key that is not eligible has weight": any(
            item.standing is not Standing.ELIGIBLE for item in merged
        ),
        "a false update has weight despite an honest replay": any(
            item.commit.key in checked_keys or item.replay is ReplayVerdict.PASSED
            for item in merged
        ),
        "an unreplayed update of a key that is not eligible has weight": any(
            item.standing is not Standing.ELIGIBLE for item in unreplayed
        ),
        "an unreplayed update has weight in a fallback": bool(unreplayed)
        and bool(has_refutation or record.header.fallback_reason),
        "an honest update has no credit": any(
            item.measurement and not item.credit and item.commit.key not in false_keys
            for item in updates
        ),
    }


def find_violations(record: RoundRecord, colluders: frozenset[PublicKey]) -> list[str]:
    """Return every way in which `record` is wrong."""
    header, body = record.header, record.body
    parameters = body.opening.parameters
    quorum = parameters.quorum_size
    total_reward = header.worker_reward + header.validator_reward
    excused = list_excused_keys(record, colluders)
    model, velocity = _compute_expected_outputs(record)
    checks = {
        "a score is outside the tolerance": count_wrong_scores(record, excused) > 0,
        "an update of an unvetted or reference key is not screened": any(
            update.measurement and not update.is_screened
            for update in body.updates
            if update.standing in (Standing.UNVETTED, Standing.REFERENCE)
        ),
        "a revealed update lacks a quorum": any(
            update.reveal and len(set(update.scorers)) < quorum for update in body.updates
        ),
        "an unrevealed update was paid": any(
            update.reward and not update.reveal for update in body.updates
        ),
        "a key has two results": len({u.commit.key for u in body.updates}) < len(body.updates),
        "an honest validator was suspended": any(
            result.suspension_reason and result.key not in colluders for result in body.validators
        ),
        "a colluder caused more than two disputes": header.jury_count > 2 * len(colluders),
        "a true row was found false without two colluding scorers": any(
            update.reveal
            and update.has_false_row > world.has_false_rows(update.reveal.digest)
            and count_colluding_scorers(record, update, excused) < MIN_ACCUSER_COUNT
            for update in body.updates
        ),
        "an honest update failed its audit": any(
            not audit.is_passed and is_honest_target(audit.target) for audit in body.audits
        ),
        "rewards exceed round_reward": total_reward > parameters.round_reward,
        "a step loss is outside the tolerance": any(
            abs(loss - world.compute_step_loss(step)) > LOSS_TOLERANCE
            for step, loss in header.step_losses
        ),
        "the model is wrong": header.model.digest != model.digest,
        "the velocity is wrong": header.velocity != velocity,
        **_check_weights(record, colluders),
    }
    return [description for description, is_violated in checks.items() if is_violated]


def _compute_expected_outputs(record: RoundRecord) -> tuple[BlobRef, BlobRef | None]:
    opening = record.body.opening
    terms = [
        (world.get_checksum(update.reveal.digest), update.weight)
        for update in record.body.updates
        if update.reveal and update.weight
    ]
    mean = BlobRef(f"{combine_checksums(terms):064x}", 0)
    steps = (0, *opening.procedure.step_candidates)
    step = choose_step((step, world.compute_step_loss(step)) for step in steps)
    if not terms or not step:
        return opening.model, None
    entry = world.build_model(opening.round_number, build_model_inputs(opening, mean, step))
    return entry.model, entry.velocity
