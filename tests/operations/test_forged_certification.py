"""Forged samples, fallbacks, standings and claims, each signed again with the pool key."""

from unittest.mock import AsyncMock, Mock

import numpy as np
import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.histories import RandomHistory, list_problems
from hearthline.bench.coalition.view import Coalition
from hearthline.operations.verify import RoundVerifier
from hearthline.protocol import entries
from hearthline.protocol.arithmetic.sketch import compute_sketch
from hearthline.protocol.committees.committees import Committees
from hearthline.protocol.committees.records import SampleEvidence
from hearthline.protocol.committees.sample_checks import list_unsigned_facts
from hearthline.protocol.committees.sample_rules import draw_keys
from hearthline.protocol.crypto import derive_round_seed
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.scoring.decisions import FallbackReason, ReplayVerdict, Standing
from hearthline.protocol.scoring.measurements import ScoringConfig, ZeroReason
from tests.protocol.test_evidence import change_value
from tests.support.operations import sign_record
from tests.support.simulation import create_pool

WORKERS = world.build_keys("worker", 44)
LATE_KEY, IDLE_KEY, NEWCOMERS, ELIGIBLE_KEYS = WORKERS[0], WORKERS[1], WORKERS[2:8], WORKERS[8:]
# Indexes into the history.
FIRST, DISPUTED, CLEARED, REFUTED, UNSETTLED, FAILED, LAST_FAILED, RECOVERED, RESTORED = range(9)


def create_sampling_pool(**overrides):
    """Return a pool that samples 4 of its eligible keys, with 3 auditors each."""
    scoring = ScoringConfig(gradient_batch_count=2, evaluation_budget=10)
    defaults = {"replays_per_validator": 6, "certification_size": 2, "fallback_rounds": 2}
    pool = create_pool(14, scoring=scoring, plateau_rounds=0, **defaults | overrides)
    pool.vet_workers([LATE_KEY, IDLE_KEY, *ELIGIBLE_KEYS])
    return pool


def run_round(pool, *, has_false_sample=False, colluders=(), idle_keys=()):
    pool.coalition = Coalition("contradict_samples", frozenset(colluders), frozenset())
    pool.reserve_slots(WORKERS[1:], [LATE_KEY])
    seed = derive_round_seed(pool.secret, "round", 1, pool.machine.get_status().round_number)
    standings = pool.machine.pool.established
    keys = [key for key in WORKERS[1:] if standings.get_standing(key) is Standing.ELIGIBLE]
    contents = dict.fromkeys(draw_keys(seed, "sample", keys, int(has_false_sample)), "copy")
    pool.submit_updates([key for key in WORKERS if key not in idle_keys], contents)
    return pool.run_until_final()


@pytest.fixture(scope="module")
def history():
    pool = create_sampling_pool()
    records = [
        run_round(pool, idle_keys=[IDLE_KEY]),
        run_round(pool, colluders=pool.validator_keys[:2]),
        run_round(pool),
        run_round(pool, has_false_sample=True),
        *(run_round(pool) for _ in range(4)),
    ]
    pool.propose_entry(entries.SkipRounds(11))
    return pool, [*records, *(run_round(pool) for _ in range(4))]


def forge_record(history, index, *changes):
    """Return the problems of the history that ends with the changed record `index`."""
    pool, records = history
    record = records[index]
    for path, change in changes:
        record = change_value(record, path, change if callable(change) else lambda _, x=change: x)
    record = sign_record(record, pool.secret, pool.machine.pool_id)
    return " ".join(list_problems(pool.genesis_json, [*records[:index], record]))


def find_update(history, index, condition):
    """Return the path of the first update of record `index` that meets `condition`."""
    updates = history[1][index].body.updates
    return f"body.updates.{next(i for i, item in enumerate(updates) if condition(item))}"


def find_sample(history, index, verdict):
    """Return the paths of the evidence and of the update of a sample with `verdict`."""
    body = history[1][index].body
    key = next(update.commit.key for update in body.updates if update.replay is verdict)
    sample_index = [sample.worker for sample in body.evidence.samples].index(key)
    update_path = find_update(history, index, lambda item: item.commit.key == key)
    return f"body.evidence.samples.{sample_index}", update_path


def find_item(history, name, condition):
    """Return the first record's index, and the path, of an item of `name` with `condition`."""
    return next(
        (record_index, f"body.{name}.{index}")
        for record_index, record in enumerate(history[1])
        for index, item in enumerate(getattr(record.body, name))
        if condition(item)
    )


def is_unreplayed(update):
    return update.standing is Standing.ELIGIBLE and update.replay is None and update.reward


def test_true_history_verifies(history):
    pool, records = history
    assert list_problems(pool.genesis_json, records) == []
    assert [record.header.fallback_reason for record in records[: RESTORED + 1]] == [
        *[None] * 3,
        FallbackReason.REFUTED_SAMPLE,
        FallbackReason.UNSETTLED_REFUTATION,
        *[FallbackReason.FAILED_AUDIT] * 2,
        None,
        FallbackReason.RESTORE,
    ]
    assert list_unsigned_facts(records[FIRST].body) == [
        "that 1 vetted keys reserved after the cutoff",
        "that 1 keys reserved without committing",
    ]


@pytest.mark.parametrize("seed", range(4))
def test_random_history_verifies(seed):
    history = RandomHistory(seed)
    history.run_rounds(8)
    assert len(history.records) > 4
    assert list_problems(history.pool.genesis_json, history.records) == []


@pytest.mark.parametrize(
    "change",
    [
        lambda samples: (),
        lambda samples: samples[1:],
        lambda samples: samples[::-1],
        lambda samples: (*samples[:-1], SampleEvidence(NEWCOMERS[0])),
    ],
)
def test_sample_is_the_draw_of_the_seed(history, change):
    assert "that the seed draws" in forge_record(history, FIRST, ("body.evidence.samples", change))


def test_sample_cannot_be_filled_with_invented_reservations(history):
    slots = tuple((key, Standing.ELIGIBLE) for key in world.build_keys("invented", 200))
    seed = history[1][FIRST].body.seed
    keys = draw_keys(seed, "sample", [IDLE_KEY, *ELIGIBLE_KEYS, *dict(slots)], 4)
    samples = tuple(map(SampleEvidence, keys))
    problems = forge_record(
        history, FIRST, ("body.idle_slots", slots), ("body.evidence.samples", samples)
    )
    assert "that the seed draws" not in problems and "is eligible, expected unvetted" in problems


@pytest.mark.parametrize(
    ("path", "change", "problem"),
    [
        ("reports", lambda reports: reports[:1], "give undecided, not confirmed"),
        ("reports", lambda reports: reports[:1] * 3, "two answers"),
        ("reports.0.signature", "0" * 128, "the replay by"),
        ("reports.0.body.input_digest", "0" * 64, "signed other inputs"),
        ("reports.0.body.values", b"", "shape"),
        ("sequence_count", 8, "another shard"),
        ("sketch", None, "must have a sketch"),
        ("sketch", world.compute_update_sketch("0" * 64), "give refuted, not confirmed"),
    ],
)
def test_verdict_needs_its_signed_replays(history, path, change, problem):
    sample_path, _ = find_sample(history, FIRST, ReplayVerdict.CONFIRMED)
    assert problem in forge_record(history, FIRST, (f"{sample_path}.{path}", change))


def test_replays_of_other_validators_do_not_count(history):
    pool = history[0]

    def sign_with_others(reports):
        others = sorted(set(pool.validator_keys) - {report.key for report in reports})
        return tuple(world.sign_body(pool.machine.pool_id, key, reports[0].body) for key in others)

    path, _ = find_sample(history, FIRST, ReplayVerdict.CONFIRMED)
    assert "was not drawn" in forge_record(history, FIRST, (f"{path}.reports", sign_with_others))


@pytest.mark.parametrize(
    ("index", "verdict"), [(DISPUTED, ReplayVerdict.DISPUTED), (REFUTED, ReplayVerdict.REFUTED)]
)
def test_contradicted_sample_cannot_be_confirmed(history, index, verdict):
    _, path = find_sample(history, index, verdict)
    problems = forge_record(history, index, (f"{path}.replay", ReplayVerdict.CONFIRMED))
    assert f"give {verdict}, not confirmed" in problems


async def test_sample_is_judged_by_the_sketch_of_the_stored_update(history):
    record, storage = change_value(history[1][FIRST], "body.audits", lambda _: []), AsyncMock()
    values = np.ones(world.SPEC.value_count, np.int16)
    storage.fetch_final_update.return_value = bytes(8) + values.tobytes()
    verifier = RoundVerifier(Mock(first_job=history[0].machine.job), None, storage)
    with pytest.raises(HearthlineError, match="another sketch than its update"):
        await verifier._check_audit_targets(record)
    sketch = compute_sketch(record.body.challenge.seed, values)
    samples = tuple(replace(item, sketch=sketch) for item in record.body.evidence.samples)
    record = change_value(record, "body.evidence.samples", lambda _: samples)
    assert await verifier._check_audit_targets(record) == 0


@pytest.mark.parametrize("verdict", list(ReplayVerdict))
def test_unreplayed_update_has_no_verdict(history, verdict):
    path = find_update(history, FIRST, is_unreplayed)
    assert f"is {verdict}, expected None" in forge_record(
        history, FIRST, (f"{path}.replay", verdict)
    )


def test_answer_to_a_sample_justifies_no_penalty(history):
    body = history[1][FIRST].body
    report = body.evidence.samples[0].reports[0]
    path = f"body.validators.{body.opening.validators.index(report.key)}.suspension_reason"
    changes = [(path, "forged"), ("body.evidence.penalized_reports", (report,))]
    assert "without a wrong answer" in forge_record(history, FIRST, *changes)


def test_update_that_is_not_screened_has_no_false_row(history):
    path = find_update(history, FIRST, lambda update: not update.is_screened)
    assert "has_false_row of" in forge_record(history, FIRST, (f"{path}.has_false_row", True))
    assert "has_accused_row of" in forge_record(history, FIRST, (f"{path}.has_accused_row", True))


def test_vote_needs_its_audit(history):
    path = find_update(history, FIRST, lambda item: not (item.standing.is_vetted or item.replay))
    problems = forge_record(history, FIRST, (f"{path}.replay", ReplayVerdict.PASSED))
    assert "is passed, expected None" in problems


@pytest.mark.parametrize(
    ("index", "changes", "problem"),
    [
        (FIRST, {"header.fallback_reason": FallbackReason.TOO_FEW_CONFIRMED}, "expected None"),
        (REFUTED, {"header.fallback_reason": None}, "expected refuted_sample"),
        (UNSETTLED, {"header.fallback_reason": None}, "until an audit clears"),
        (UNSETTLED, {"body.opening.fallback_reason": None}, "expected unsettled_refutation"),
        (FAILED, {"header.fallback_reason": None}, "expected failed_audit"),
        (FAILED, {"body.opening.fallback_round_count": 1}, "fallback_round_count is 1"),
        (FAILED, {"body.opening.fallback_round_count": 0}, "fallback_round_count is 0"),
        (FAILED, {"body.opening.fallback_reason": FallbackReason.RESTORE}, "lasting"),
        (LAST_FAILED, {"body.opening.fallback_round_count": 2}, "fallback_round_count is 2"),
        (RECOVERED, {"body.opening.fallback_reason": FallbackReason.FAILED_AUDIT}, "the opening's"),
        (RESTORED, {"body.opening.fallback_round_count": 0}, "follows a restore"),
        (RESTORED, {"body.opening.model.digest": "a" * 64}, "the opening's model"),
        (CLEARED, {"body.opening.excluded_auditors": (5,)}, "excluded_auditors is (5,)"),
        (REFUTED, {"body.opening.excluded_auditors": ()}, "excluded_auditors is ()"),
        (FIRST, {"body.vetted_keys": lambda keys: keys[:-1]}, "is eligible, expected unvetted"),
        (DISPUTED, {"body.vetted_keys": (LATE_KEY,)}, "already vetted"),
        (FIRST, {"body.idle_slots": lambda slots: slots * 2}, "more than one commitment or slot"),
        (FIRST, {"body.opening.capacity": 44}, "capacity is 44"),
        (FIRST, {"body.opening.newcomer_capacity": 6}, "newcomer_capacity is 6"),
        (FIRST, {"body.opening.reward_budget": 1}, "reward_budget is 1"),
        (FIRST, {"body.evidence.leaves.0.screened_count": 99}, "of its updates are screened"),
        (FIRST, {"header.paid_count": 0}, "paid_count is 0"),
        (FIRST, {"header.deferred_count": 0}, "deferred_count is 0"),
        (FIRST, {"header.deferred_amount": 0}, "deferred_amount is 0"),
        (FIRST, {"header.released_amount": 1}, "released_amount is 1"),
    ],
)
def test_forged_decision_is_rejected(history, index, changes, problem):
    assert problem in forge_record(history, index, *changes.items())


def test_too_few_confirmed_samples_need_the_fallback():
    pool = create_sampling_pool()
    pool.coalition = Coalition("ignore_samples", frozenset(pool.validator_keys), frozenset())
    pool.start_round(ELIGIBLE_KEYS)
    history = (pool, [pool.run_until_final()])
    assert forge_record(history, 0) == ""
    assert list_unsigned_facts(history[1][0].body)[0].startswith("that 12 replays")
    assert "expected too_few" in forge_record(history, 0, ("header.fallback_reason", None))


def test_unvetted_keys_stay_within_the_newcomer_capacity(history):
    count = history[1][FIRST].body.opening.newcomer_capacity
    slots = tuple((key, Standing.UNVETTED) for key in world.build_keys("invented", count))
    assert "but its newcomer_capacity" in forge_record(history, FIRST, ("body.idle_slots", slots))


@pytest.mark.parametrize("is_omitted", [False, True])
def test_false_accusers_are_those_that_the_audit_contradicts(history, is_omitted):
    index, path = find_item(history, "audits", lambda audit: audit.false_accusers)
    accusers = () if is_omitted else (history[0].validator_keys[-1],)
    assert "false_accusers" in forge_record(history, index, (f"{path}.false_accusers", accusers))


def test_dispute_needs_the_margin_of_a_penalty(history):
    index, _ = find_item(history, "audits", lambda audit: audit.false_accusers)
    body = history[1][index].body
    shard = next(audit.target.shard for audit in body.audits if audit.false_accusers)
    path = f"body.evidence.audits.{[item.shard for item in body.evidence.audits].index(shard)}"
    problems = forge_record(history, index, (f"{path}.reports", lambda reports: reports[:7]))
    assert "needs a margin of 8" in problems


@pytest.mark.parametrize(
    ("index", "standing", "forged", "problem"),
    [
        (FIRST, Standing.UNVETTED, Standing.ELIGIBLE, "is eligible, expected unvetted"),
        (FIRST, Standing.UNVETTED, Standing.LATE, "is late, expected unvetted"),
        (FIRST, Standing.UNVETTED, Standing.UNRECORDED, "no recorded standing"),
        (FIRST, Standing.UNVETTED, Standing.REFERENCE, "contradicts reference_workers"),
        (DISPUTED, Standing.ELIGIBLE, Standing.UNVETTED, "is unvetted, expected eligible"),
        (DISPUTED, Standing.ELIGIBLE, Standing.UNDELIVERED, "is undelivered, expected eligible"),
        (DISPUTED, Standing.UNDELIVERED, Standing.ELIGIBLE, "is eligible, expected undelivered"),
    ],
)
def test_standing_follows_from_the_earlier_rounds(history, index, standing, forged, problem):
    path = find_update(history, index, lambda update: update.standing is standing)
    assert problem in forge_record(history, index, (f"{path}.standing", forged))


def test_failed_audit_ends_the_standing(history):
    key = history[1][REFUTED].body.evidence.samples[0].worker
    path = find_update(history, FAILED, lambda update: update.commit.key == key)
    assert "expected unvetted" in forge_record(history, FAILED, (f"{path}.standing", Standing.LATE))


@pytest.mark.parametrize("is_vetted", [False, True])
def test_screened_updates_cannot_be_chosen(history, is_vetted):
    screened = find_update(
        history, DISPUTED, lambda item: item.is_screened and item.standing.is_vetted == is_vetted
    )
    other = find_update(history, DISPUTED, lambda item: not item.is_screened)
    changes = [(f"{screened}.is_screened", False), (f"{other}.is_screened", True)]
    assert "is_screened is False, expected True" in forge_record(history, DISPUTED, *changes)


@pytest.mark.parametrize(
    ("index", "condition", "name", "value"),
    [
        (FIRST, lambda item: item.no_weight_reason == "unvetted", "weight", 1),
        (FIRST, lambda item: item.standing is Standing.LATE, "weight", 1),
        (FAILED, is_unreplayed, "weight", 1),
        (FIRST, is_unreplayed, "weight", 0),
        (FAILED, is_unreplayed, "no_weight_reason", None),
        (FIRST, is_unreplayed, "deferred_reward", 1),
        (FIRST, lambda item: item.deferred_reward, "deferral_reason", None),
        (FIRST, lambda item: item.deferred_reward, "deferred_reward", 0),
        (FIRST, lambda item: item.deferred_reward, "reward", 1),
    ],
)
def test_weight_and_pay_follow_from_the_decisions(history, index, condition, name, value):
    path = find_update(history, index, condition)
    assert f"{name} is {value}," in forge_record(history, index, (f"{path}.{name}", value))


@pytest.mark.parametrize("is_single", [False, True])
@pytest.mark.parametrize(
    "change",
    [
        lambda item: replace(item, released=item.released + 2, vested=item.vested + 1),
        lambda item: replace(item, released=item.released + 1, vested=item.vested + 1),
        lambda item: replace(item, vested=item.vested + 1),
        lambda item: replace(item, vested=item.vested // 2),
        lambda item: replace(item, released=0, vested=0),
    ],
)
def test_audit_releases_exactly_its_claim(history, is_single, change):
    index, path = find_item(
        history, "transfers", lambda x: x.released and (x.released == x.vested) == is_single
    )
    assert "no claim of" in forge_record(history, index, (path, change))


def test_award_releases_nothing(history):
    for index in (FIRST, CLEARED):  # a vote of the same round, and an audit of an earlier one
        transfers = history[1][index].body.transfers
        path = f"body.transfers.{[item.released for item in transfers].index(0)}.released"
        assert "releases 5" in forge_record(history, index, (path, 5))


def test_release_needs_the_replays_of_a_first_audit(history):
    index, path = find_item(history, "transfers", lambda x: x.released > x.vested)
    body = history[1][index].body
    transfer = body.transfers[int(path.rpartition(".")[2])]
    ids = [(item.shard.worker, item.round_number) for item in body.evidence.audits]
    path = f"body.evidence.audits.{ids.index((transfer.key, transfer.audited_round))}.reports"
    assert "replays, expected 6" in forge_record(history, index, (path, lambda items: items[:-1]))


def test_released_pay_lowers_no_later_budget():
    pool = create_sampling_pool(full_reward_worker_count=1, validator_percent=0)
    records, reward = [run_round(pool)], pool.machine.parameters.round_reward
    while not records[-1].header.released_amount:
        assert len(records) < 20
        records.append(run_round(pool))
    index = len(records)
    records.append(run_round(pool))
    assert {item.body.opening.reward_budget for item in records} == {reward}
    assert forge_record((pool, records), index) == ""
    assert "reward_budget is" in forge_record(
        (pool, records), index, ("body.opening.reward_budget", reward - 1)
    )


def test_refuted_sample_is_audited_although_its_update_is_invalid(monkeypatch):
    pool, measure = create_sampling_pool(), world.compute_true_measurement
    copies = {world.compute_update_digest(1, key, "copy") for key in WORKERS}
    monkeypatch.setattr(
        world,
        "compute_true_measurement",
        lambda digest: measure(digest)._replace(norm=-1) if digest in copies else measure(digest),
    )
    records = [run_round(pool, has_false_sample=True), run_round(pool), run_round(pool)]
    refuted = next(item for item in records[0].body.updates if item.replay == "refuted")
    assert refuted.zero_reason is ZeroReason.INVALID
    assert records[2].header.fallback_reason is FallbackReason.FAILED_AUDIT
    assert list_problems(pool.genesis_json, records) == []


def test_mass_suspension_discards_the_audit_that_ended_a_fallback(monkeypatch):
    pool = create_sampling_pool(replays_per_validator=8)
    run_round(pool, has_false_sample=True)
    refuted_targets = pool.machine.pool.vesting.list_refuted_targets()
    monkeypatch.setattr(Committees, "list_passed_targets", lambda _: refuted_targets)
    pool.start_round(ELIGIBLE_KEYS)
    committees = pool.machine.committees
    assert refuted_targets and committees.replays.fallback_reason is None
    for index in range(7):
        committees.registry.suspend_validator(index, "test", is_slashable=True)
    assert pool.run_until_final().header.fallback_reason is FallbackReason.UNSETTLED_REFUTATION


def test_round_without_commitments_has_no_sample():
    pool = create_sampling_pool()
    record = run_round(pool, idle_keys=WORKERS)
    assert list_problems(pool.genesis_json, [record]) == []


def test_move_that_loses_no_round_starts_no_fallback():
    pool = create_sampling_pool()
    records = [run_round(pool)]
    pool.propose_entry(entries.SkipRounds(2))
    records.append(run_round(pool))
    assert records[1].header.round_number == 2 and records[1].header.fallback_reason is None
    assert list_problems(pool.genesis_json, records) == []
