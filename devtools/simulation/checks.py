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
from hearthline.protocol.records import RoundRecord, build_model_inputs
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE
from hearthline.protocol.training.schedule import choose_step


def is_captured(
    parameters: Parameters, order: Iterable[int], colluders: set[int], paused: set[int]
) -> bool:
    """Return whether colluders reach a quorum before `order` reaches a working honest validator."""
    drawn = list(itertools.takewhile(lambda item: item in colluders or item in paused, order))
    return any(
        len(colluders.intersection(drawn[:count])) >= compute_quorum(parameters, count)
        for count in range(parameters.committee_size, len(drawn) + 1)
    )


def count_wrong_scores(record: RoundRecord) -> int:
    """Return how many recorded measurements are outside the tolerance of an honest report."""
    body, rules = record.body, record.body.challenge.rules
    wrong_count = 0
    for update in body.updates:
        if update.reveal and update.measurement:
            expected = world.compute_true_measurement(update.reveal.digest)
            columns = zip(update.measurement, expected, rules.tolerance, strict=True)
            wrong_count += any(abs(a - b) > limit + limit // 32 for a, b, limit in columns)
    return wrong_count


def is_honest_target(target: AuditTarget) -> bool:
    """Return whether the update of `target` is the result of training on its shard."""
    digest = world.compute_update_digest(target.round_number, target.shard.worker)
    return target.sketch == world.compute_update_sketch(digest)


def find_violations(record: RoundRecord, colluders: frozenset[PublicKey]) -> list[str]:
    """Return every way in which `record` is wrong."""
    header, body = record.header, record.body
    parameters = body.opening.parameters
    quorum = parameters.quorum_size
    total_reward = header.worker_reward + header.validator_reward
    model, velocity = _compute_expected_outputs(record)
    checks = {
        "a score is outside the tolerance": count_wrong_scores(record) > 0,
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
        "a true row was found false": any(
            update.reveal and update.has_false_row > world.has_false_rows(update.reveal.digest)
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
