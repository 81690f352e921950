"""Consistent records that the holder of the pool key has forged, and honest ones like them."""

import itertools
import random
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import asdict, replace

from devtools.pay_study import FALSE_WORK, HONEST_WORK
from devtools.simulation import world
from devtools.simulation.histories import list_problems
from hearthline.compat.v4.transfer_checks import PendingAmounts as FrozenAmounts
from hearthline.operations.transfer_checks import PendingAmounts, recompute_rewards
from hearthline.operations.verify import RoundVerifier
from hearthline.protocol import entries
from hearthline.protocol.committees.audit_draws import list_auditor_order
from hearthline.protocol.committees.pay import PayCounter
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger.transfers import TransferReason
from hearthline.protocol.records import Extension, ExtensionCause, Phase, compute_header_digest
from hearthline.protocol.rounds.established import WorkerStanding
from hearthline.protocol.scoring.credit import compute_credit
from tests.protocol.test_evidence import change_value
from tests.protocol.test_pay import create_study
from tests.protocol.test_reference_limits import apply_aliases
from tests.support.committees import run_hostile_round
from tests.support.operations import sign_record
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 30)
WORKS = dict.fromkeys(WORKERS, HONEST_WORK) | dict.fromkeys(WORKERS[1::5], FALSE_WORK)


@pytest.fixture(scope="module")
def study():
    """Four diluted rounds with passed and failed audits, then their audits and refunds."""
    study = create_study(13, total_budget=10**12, replays_per_validator=6)
    for _ in range(4):
        study.run_round(WORKS)
    study.run_remaining_audits()
    return study


def recompute_pay(record):
    """Return the body of `record` with the credits and rewards that its other fields give."""
    body, header, rules = record.body, record.header, record.body.challenge.rules
    units = PayCounter(world.SPEC, body.opening).count_pay(rules, body.evidence)[1]
    results = [
        replace(item, pay_units=0 if item.suspension_reason else units[item.key])
        for item in body.validators
    ]

    def score_update(update):
        credit = compute_credit(
            rules,
            update.measurement,
            update.commit.body.sequence_count,
            has_false_row=update.has_false_row,
            has_accused_row=update.has_accused_row,
            standing=update.standing,
            verdict=update.replay,
            is_certified=header.fallback_reason is None,
            reference_limits=header.reference_limits,
        )
        return replace(update, **asdict(credit))

    updates = [score_update(item) if item.measurement else item for item in body.updates]
    workers, rewards = recompute_rewards(replace(body, updates=updates, validators=results))
    rows = zip(updates, workers.pending, workers.deferred, strict=True)
    return replace(
        body,
        updates=[replace(item, reward=x, deferred_reward=y) for item, x, y in rows],
        validators=[replace(item, reward=x) for item, x in zip(results, rewards, strict=True)],
    )


def adapt_record(pool, record, *, adapts_pay=True):
    """Return `record` with matching pay and totals, and the pool's signature."""
    body = recompute_pay(record) if adapts_pay else record.body
    totals = {
        f"{name}_amount": sum(getattr(item, name) for item in body.transfers)
        for name in ("vested", "forfeited", "refunded", "released")
    }
    header = replace(
        record.header,
        commit_count=len(body.updates),
        reveal_count=sum(item.reveal is not None for item in body.updates),
        accepted_count=sum(item.weight > 0 for item in body.updates),
        paid_count=sum(item.reward > 0 for item in body.updates),
        deferred_count=sum(item.deferral_reason is not None for item in body.updates),
        deferred_amount=sum(item.deferred_reward for item in body.updates),
        worker_reward=sum(item.reward for item in body.updates),
        validator_reward=sum(item.reward for item in body.validators),
        passed_audit_count=sum(audit.is_passed for audit in body.audits),
        failed_audit_count=sum(not audit.is_passed for audit in body.audits),
        **totals,
    )
    record = replace(record, header=header, body=body)
    return sign_record(record, pool.secret, pool.machine.pool_id)


def forge_record(study, record, *changes):
    """Return the problems of the history up to `record`, with its pay and totals adapted."""
    for path, change in changes:
        record = change_value(record, path, change)
    records = [*study.records[: record.header.round_number - 1], adapt_record(study.pool, record)]
    return " ".join(list_problems(study.pool.genesis_json, records))


def find_transfer(study, reason, first_round=2):
    """Return the first record from `first_round` on with a transfer of `reason`, and its index."""
    return next(
        (record, index)
        for record in study.records[first_round - 1 :]
        for index, transfer in enumerate(record.body.transfers)
        if transfer.reason is reason
    )


def remove_items(path, is_removed):
    return path, lambda items: type(items)(itertools.filterfalse(is_removed, items))


def omit_failed_audit(study, *, keeps_replays):
    record, index = find_transfer(study, TransferReason.AUDIT_FAILED)
    key = record.body.transfers[index].key
    return forge_record(
        study,
        record,
        remove_items("body.transfers", lambda item: item.key == key),
        remove_items("body.audits", lambda item: item.target.shard.worker == key),
        remove_items(
            "body.evidence.audits", lambda item: item.shard.worker == key and not keeps_replays
        ),
    )


def test_unchanged_records_verify(study):
    assert forge_record(study, study.records[-1]) == ""


def test_failed_audit_cannot_be_omitted_while_its_replays_are_paid(study):
    assert "no result" in omit_failed_audit(study, keeps_replays=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="k17-omissions-and-outages")
def test_failed_audit_cannot_be_omitted_with_its_replays(study):
    assert omit_failed_audit(study, keeps_replays=False)


@pytest.mark.parametrize("is_carried", [False, True])
@pytest.mark.parametrize("is_passed", [False, True])
def test_audit_needs_its_drawn_auditors(is_passed, is_carried):
    study = create_study(40, replays_per_validator=4)
    study.run_round(WORKS)
    if is_carried:
        study.pool.offline = set(study.pool.validator_keys)
        study.run_round({})
        study.pool.offline = set()
    body = (record := study.run_round({})).body
    assert forge_record(study, record) == ""
    shard = next(item.target.shard for item in body.audits if item.is_passed == is_passed)
    index = [audit.shard for audit in body.evidence.audits].index(shard)
    reports = body.evidence.audits[index].reports
    other_keys = sorted(set(body.opening.validators) - {report.key for report in reports})
    for kept_count in (0, 4):
        forged = reports[:kept_count] + tuple(
            world.sign_body(study.pool.machine.pool_id, key, report.body)
            for key, report in zip(other_keys, reports[kept_count:], strict=False)
        )
        change = (f"body.evidence.audits.{index}.reports", lambda _, forged=forged: forged)
        assert f"the audit of {shard.worker}" in forge_record(study, record, change)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="k17-undrawn-auditors")
def test_operator_cannot_choose_the_offset_of_an_audit():
    study = create_study(40, replays_per_validator=4)
    study.run_round(WORKS)
    body = (record := study.run_round({})).body
    audit = body.evidence.audits[0]
    offset = (audit.draw.offset + 20) % 40
    colluder_keys = list_auditor_order(body.seed, body.opening.validators, offset)
    reports = tuple(
        world.sign_body(study.pool.machine.pool_id, key, report.body)
        for key, report in zip(colluder_keys, audit.reports, strict=False)
    )
    forged = replace(audit, draw=replace(audit.draw, offset=offset), reports=reports)
    assert forge_record(study, record, ("body.evidence.audits.0", lambda _: forged))


@pytest.mark.parametrize("validator_count", [10, 30])
def test_unfinished_audits_verify_while_validators_change(validator_count):
    study = create_study(validator_count, replays_per_validator=2, quorum_size=2)
    state, keys, rng = study.pool.machine.pool, study.pool.validator_keys, random.Random(0)
    stakes = dict(state.stakes)
    for _ in range(10):
        inactive_keys = rng.sample(keys, validator_count // 5)
        state.stakes = {key: stake for key, stake in stakes.items() if key not in inactive_keys}
        study.pool.offline = set(rng.sample(keys, validator_count // 5))
        study.run_round(WORKS)
    assert any(
        report.body.round_number < record.header.round_number
        for record in study.records
        for audit in record.body.evidence.audits
        for report in audit.reports
    )
    assert list_problems(study.pool.genesis_json, study.records) == []


def extend_reveal_window(duration_ms):
    extension = Extension(Phase.REVEAL, ExtensionCause.LOG_OUTAGE, duration_ms)
    names = ("extension_ms", "deadlines.send_by_ms", "deadlines.reveal_deadline_ms")
    changes = [(f"header.{name}", lambda value: value + duration_ms) for name in names]
    return [*changes, ("header.extensions", lambda _: (extension,))]


def test_extension_must_be_trusted(study):
    """Only the operator's nodes observe an outage."""
    assert forge_record(study, study.records[-1], *extend_reveal_window(1000)) == ""


def test_verify_names_the_extensions_and_abandonment_that_it_trusts(study):
    record = study.records[-1]
    for path, change in [*extend_reveal_window(1000), ("header.abandon_reason", lambda _: "stuck")]:
        record = change_value(record, path, change)
    verifier = RoundVerifier(Mock(), AsyncMock(), None)
    assert verifier._list_skipped_checks(Mock(view=record, frozen=None))[-2:] == [
        "that the cause log_outage extended the reveal window by 1000 ms",
        "that the round was overdue when it was abandoned",
    ]


def test_extension_cannot_shorten_a_window(study):
    assert "shortens" in forge_record(study, study.records[-1], *extend_reveal_window(-1000))


@pytest.mark.parametrize("name", ["draw_deadline_ms", "commit_deadline_ms", "reveal_deadline_ms"])
@pytest.mark.parametrize("parts", [["header"], ["header", "body.opening"]])
def test_deadline_cannot_move_without_an_extension(study, name, parts):
    changes = [(f"{part}.deadlines.{name}", lambda value: value + 1) for part in parts]
    assert "deadline" in forge_record(study, study.records[-1], *changes)


def test_extension_cannot_overlap_the_next_round(study):
    first, second = study.records[:2]
    for path, change in extend_reveal_window(3_600_000):
        first = change_value(first, path, change)
    first = sign_record(first, study.pool.secret, study.pool.machine.pool_id)
    for path in ("header.previous_digest", "body.opening.previous_digest"):
        second = change_value(second, path, lambda _: compute_header_digest(first.header))
    second = sign_record(second, study.pool.secret, study.pool.machine.pool_id)
    problem = list_problems(study.pool.genesis_json, [first, second])[0]
    assert "before the previous round's deadline" in problem


def test_first_audit_needs_first_audit_size_replays(study):
    record, index = find_transfer(study, TransferReason.AUDIT_PASSED)
    workers = [audit.shard.worker for audit in record.body.evidence.audits]
    body, index = record.body, workers.index(record.body.transfers[index].key)
    offset = body.evidence.audits[index].draw.offset
    later_keys = list_auditor_order(body.seed, body.opening.validators, offset)[2:]
    removal = remove_items(
        f"body.evidence.audits.{index}.reports", lambda item: item.key in later_keys
    )
    assert "2 replays, expected 6" in forge_record(study, record, removal)


@pytest.mark.parametrize("change", [lambda _: 0, lambda x: x - 1, lambda x: x + 1])
def test_passed_audit_vests_only_the_amount_of_its_tranche(study, change):
    record, index = find_transfer(study, TransferReason.AUDIT_PASSED, first_round=4)
    problems = forge_record(study, record, (f"body.transfers.{index}.vested", change))
    assert ("can vest" if change(2) else "releases 0 and vests 0") in problems


def test_passed_audit_needs_its_transfer(study):
    record, index = find_transfer(study, TransferReason.AUDIT_PASSED)
    change = remove_items("body.transfers", record.body.transfers[index].__eq__)
    assert "nothing vests" in forge_record(study, record, change)


def test_spending_stays_within_the_budget(study):
    change = ("body.opening.parameters.total_budget", lambda _: 10**9)
    assert "expected 0 to 0" in forge_record(study, study.records[2], change)


def test_refund_cannot_be_withheld_under_a_budget(study):
    record, _ = find_transfer(study, TransferReason.REFUND)
    removal = remove_items("body.transfers", lambda item: item.refunded)
    assert "from its share of the forfeits" in forge_record(study, record, removal)


def test_period_cannot_end_before_its_audits(study):
    change = ("body.refund_inputs.period_indexes", lambda _: (0,))
    assert "refunded periods" in forge_record(study, study.records[0], change)


@pytest.mark.parametrize("slashed", [0, 5 * 10**8])
@pytest.mark.parametrize("has_answers", [False, True])
def test_penalty_needs_a_wrong_answer(study, slashed, has_answers):
    record = study.records[0]
    key, evidence = record.body.validators[0].key, record.body.evidence
    penalty = {"suspension_reason": "forged", "is_slashable": slashed > 0, "slashed": slashed}
    changes = [("body.validators.0", lambda result: replace(result, **penalty))]
    if has_answers:
        tasks = (*(leaf.answers for leaf in evidence.leaves), *evidence.steps)
        reports = tuple(item for task in tasks for item in task.reports if item.key == key)
        assert reports
        changes.append(("body.evidence.penalized_reports", lambda _: reports))
    assert "without a wrong answer" in forge_record(study, record, *changes)


async def test_slash_is_slash_percent_of_the_stake():
    pool, coordinator = create_pool(30), AsyncMock()
    body = run_hostile_round(pool, "lie_always", 60).body
    coordinator.get_stakes.return_value = pool.machine.pool.stakes
    verifier = RoundVerifier(Mock(), coordinator, None)
    await verifier._check_slashes(body)
    results = [replace(result, slashed=2 * result.slashed) for result in body.validators]
    with pytest.raises(HearthlineError, match="not 50% of"):
        await verifier._check_slashes(replace(body, validators=results))


@pytest.mark.parametrize("strategy", ["lie_once", "lie_always", "mixed"])
def test_real_penalties_verify(strategy):
    pool = create_pool(30)
    record = run_hostile_round(pool, strategy, 60)
    assert any(result.slashed for result in record.body.validators)
    assert list_problems(pool.genesis_json, [record]) == []


def test_waivers_and_absent_auditors_verify():
    study = create_study(13, replays_per_validator=3)
    for number in range(1, 13):
        study.pool.offline = set(study.pool.validator_keys[: number % 4])
        if number in (4, 7):
            parameters = replace(study.pool.machine.parameters, last_waived_round=number - 2)
            study.pool.propose_entry(entries.SetParameters(parameters))
        study.run_round(WORKS)
    study.run_remaining_audits()
    assert find_transfer(study, TransferReason.AUDIT_WAIVED)
    assert list_problems(study.pool.genesis_json, study.records) == []


def test_abandoned_round_with_equal_updates_verifies(monkeypatch):
    keys = {world.compute_update_digest(1, key): key for key in WORKERS}
    digests = sorted(keys, key=lambda digest: world.compute_true_measurement(digest).gain)
    aliases = dict.fromkeys(digests, digests[0])
    for name in ("get_checksum", "compute_update_sketch"):
        monkeypatch.setattr(world, name, apply_aliases(getattr(world, name), aliases))
    pool = create_pool(7)
    pool.is_entry_lost = lambda entry: isinstance(entry, entries.ModelEntry)
    pool.start_round([keys[digest] for digest in digests])
    while not pool.machine.get_status().is_overdue:
        pool.run_batch()
    pool.propose_entry(entries.AbandonRound(1, "test"))
    record = pool.run_until_final()
    assert record.header.abandon_reason == "test" and record.body.evidence.leaves
    assert list_problems(pool.genesis_json, [record]) == []


def test_worker_of_version_1_that_returns_after_four_rounds_verifies():
    study, key = create_study(), WORKERS[0]
    first = study.run_round({key: HONEST_WORK})
    assert first.header.vested_amount == first.header.worker_reward  # as in version 1
    study.pool.machine.pool.established.standings = {key: WorkerStanding(4, has_vested=True)}
    for works in ({key: HONEST_WORK}, {}, {}, {}, {}, {key: HONEST_WORK}):
        study.run_round(works)
    assert study.records[-1].body.updates[0].standing.is_vetted
    frozen = FrozenAmounts()
    assert not frozen.add_round(change_value(first, "body.opening.protocol_version", lambda _: 1))
    assert not any(map(PendingAmounts.from_frozen(frozen).add_round, study.records[1:]))
