"""A record's results must be those that the drawn validators signed."""

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.validator import ScriptedValidators
from hearthline.protocol.committees.entries import AddAssignees
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.committees.messages import decode_rows, encode_rows
from hearthline.protocol.committees.records import Evidence
from hearthline.protocol.errors import ErrorCode
from tests.support.committees import (
    finish_round,
    predict_draws,
    run_hostile_round,
    run_round,
    run_until,
)
from tests.support.simulation import create_pool


@pytest.fixture(scope="module")
def signed_round():
    pool = create_pool(30)
    run_round(pool, 30)
    return pool.machine.pool_id, run_hostile_round(pool, "lie_once", 60)


def change_value(value, path, change):
    """Return `value` with `change` applied to the field or item at the dotted `path`."""
    if not path:
        return change(value)
    name, _, rest = path.partition(".")
    if not name.isdigit():
        return replace(value, **{name: change_value(getattr(value, name), rest, change)})
    items = list(value)
    items[int(name)] = change_value(items[int(name)], rest, change)
    return type(value)(items)


def find_problems(signed_round, path, change):
    pool_id, record = signed_round
    return " ".join(find_evidence_problems(pool_id, world.SPEC, change_value(record, path, change)))


LEAF = "body.evidence.leaves.0"
CHANGES = [
    (
        "body.updates.0.measurement",
        lambda item: item._replace(gain=item.gain + 1),
        "signed measurement",
    ),
    ("body.updates.0.scorers", lambda item: item[1:], "the scorers"),
    ("body.updates.0.has_false_row", lambda item: not item, "has_false_row"),
    ("body.updates.0.reveal.digest", lambda _: "0" * 64, "signed other inputs"),
    ("body.seed", lambda _: "0" * 64, "not drawn"),
    ("body.evidence", lambda _: Evidence(), "no committee signed"),
    ("body.evidence.gradient", lambda _: "0" * 64, "signed other inputs"),
    ("body.evidence.gradients.0", lambda item: item[:2], "too few"),
    ("body.evidence.confirmations", lambda _: (), "has_false_row"),
    ("body.evidence.confirmations", lambda item: item * 2, "second repetition"),
    ("body.evidence.confirmations.0.checker", lambda _: None, "not a scorer"),
    ("body.evidence.confirmations.0.answers.reports.0.key", lambda _: "0" * 64, "not drawn"),
    ("body.evidence.leaves", lambda item: item + item[:1], "scored twice"),
    ("body.evidence.sums", lambda item: item + item[:1], "counted twice"),
    (f"{LEAF}.update_indexes", lambda _: (10**6,), "does not exist"),
    (f"{LEAF}.answers.reports", lambda item: item[:3], "expected 4"),
    (f"{LEAF}.answers.reports", lambda item: item[:1] * 4, "two answers"),
    ("body.evidence.steps.0.reports", lambda item: item[:3], "validators signed, expected"),
    (f"{LEAF}.answers.overrides", lambda _: ((0, 99),), "has no result"),
    (f"{LEAF}.answers.reports.0.signature", lambda _: "0" * 128, "invalid signature"),
    (f"{LEAF}.answers.reports.0.body.values", lambda _: b"", "shape"),
    ("body.audits.0.is_passed", lambda item: not item, "signed replays"),
    (
        "body.audits",
        lambda items: [replace(item, target=replace(item.target, sketch=b"")) for item in items],
        "contradicts",
    ),
    ("body.evidence.audits.0.reports", lambda item: item[:1], "only 1 signed"),
    ("body.validators.0.pay_units", lambda item: item + 1, "pay units"),
    ("header.step_losses", lambda item: (*item[:-1], (item[-1][0], 0)), "step losses"),
    ("header.evaluation_loss", lambda _: 1, "evaluation loss"),
    ("header.abandon_reason", lambda _: "forged", "abandoned"),
]


@pytest.mark.parametrize(("path", "change", "expected"), CHANGES)
def test_changed_record_is_rejected(signed_round, path, change, expected):
    assert expected in find_problems(signed_round, path, change)


def test_valid_signatures_of_validators_outside_the_committee_are_rejected(signed_round):
    pool_id, record = signed_round

    def sign_with_others(reports):
        others = sorted(set(record.body.opening.validators) - {item.key for item in reports})
        return tuple(
            world.sign_body(pool_id, key, item.body)
            for key, item in zip(others, reports, strict=False)
        )

    assert "was not drawn" in find_problems(
        signed_round, f"{LEAF}.answers.reports", sign_with_others
    )


def test_quorum_of_late_backups_is_rejected_although_all_validators_were_drawn():
    pool = create_pool(20)
    members = predict_draws(pool, 1).committees[0]
    pool.start_round(world.build_keys("worker", 1))
    leaves = pool.machine.committees.attempt.waves.leaves
    run_until(pool, lambda: leaves and pool.machine.committees.gradient)
    pool.offline = {pool.validator_keys[members[0]]}  # every backup reports during its grace
    pool.propose_entry(AddAssignees(1, leaves[0].task_id, 20))
    record = finish_round(pool)
    late_keys = {pool.validator_keys[item] for item in leaves[0].backups[-7:]}
    assert "7 validators signed, expected 10" in find_problems(
        (pool.machine.pool_id, record),
        f"{LEAF}.answers.reports",
        lambda reports: tuple(item for item in reports if item.key in late_keys),
    )


def test_answer_to_an_invented_task_is_refused_and_suspends_nobody():
    pool = create_pool(4)
    pool.offline = set(pool.validator_keys)
    pool.start_round(world.build_keys("worker", 2))
    answers = ScriptedValidators(pool.machine).answer_tasks()
    assert len({type(entry) for entry in answers}) == 2
    for entry in answers:
        assert pool.machine.check_message(entry.message) is None
        invented = change_value(entry, "message.body.input_digest", lambda _: "0" * 64)
        assert pool.machine.committees.process_entry(invented).code is ErrorCode.MALFORMED
    assert not pool.machine.committees.registry.suspended


@pytest.mark.parametrize(("rows", "size"), [([[1, -(2**31)]], 8), ([[2**31, -(2**53)]], 16)])
def test_rows_use_the_shortest_encoding(rows, size):
    data = encode_rows(rows)
    assert len(data) == size and decode_rows(data, (1, 2)).tolist() == rows


@pytest.mark.parametrize(
    "data", [b"", bytes(12), encode_rows([[0, 2**53 + 1]]), encode_rows([[0, -(2**63)]])]
)
def test_invalid_size_or_magnitude_does_not_decode(data):
    assert decode_rows(data, (1, 2)) is None
