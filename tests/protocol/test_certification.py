"""Which updates a round merges: standings, samples, and each reason for a fallback."""

from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.checks import find_violations
from devtools.simulation.pool import start_hostile_round
from hearthline.protocol import entries
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.committees.pay import PayCounter
from hearthline.protocol.committees.sample_rules import judge_sample, plan_samples
from hearthline.protocol.committees.votes import split_sketches
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.decisions import (
    DeferralReason,
    FallbackReason,
    NoWeightReason,
    ReplayVerdict,
    Standing,
)
from hearthline.protocol.training.procedure import TrainingConfig
from tests.support.certification import (
    WORKERS,
    CertifyingPool,
    get_results,
    list_unreplayed_weights,
)
from tests.support.committees import (
    finish_round,
    get_finality_ms,
    hold_entries,
    hold_replays,
    list_events,
    release_entries,
    run_round,
    run_until,
)
from tests.support.simulation import create_pool, create_vetted_pool

TRUE_ROW, FALSE_ROW, OTHER_ROW = (world.compute_true_replay(number, "") for number in range(3))
GUESSED_ROW = TRUE_ROW[: len(TRUE_ROW) // 2] + FALSE_ROW[len(TRUE_ROW) // 2 :]


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ([TRUE_ROW] * 4, ReplayVerdict.CONFIRMED),
        ([TRUE_ROW] * 3, ReplayVerdict.CONFIRMED),
        ([TRUE_ROW] * 3 + [GUESSED_ROW], ReplayVerdict.CONFIRMED),
        ([TRUE_ROW] * 2 + [GUESSED_ROW] * 2, ReplayVerdict.UNDECIDED),
        ([TRUE_ROW] * 2, ReplayVerdict.UNDECIDED),
        ([], ReplayVerdict.UNDECIDED),
        ([TRUE_ROW] * 3 + [FALSE_ROW], ReplayVerdict.DISPUTED),
        ([FALSE_ROW], ReplayVerdict.DISPUTED),
        ([FALSE_ROW] * 3, ReplayVerdict.DISPUTED),
        ([FALSE_ROW] * 3 + [OTHER_ROW], ReplayVerdict.DISPUTED),
        ([FALSE_ROW] * 4, ReplayVerdict.REFUTED),
    ],
)
def test_verdict_of_four_auditors(rows, expected):
    assert judge_sample(0.002, 4, rows, split_sketches(TRUE_ROW)[0]) is expected


@pytest.mark.parametrize(
    ("validator_count", "expected"), [(1, (43, 1)), (3, (45, 2)), (12, (54, 2)), (400, (98, 4))]
)
def test_sample_has_more_auditors_than_colluders_up_to_four(validator_count, expected):
    assert plan_samples(Parameters(), validator_count) == expected


def test_keys_that_always_cheat_get_no_weight_while_honest_keys_are_vetted():
    pool, cheaters = create_pool(12), set(world.build_keys("worker", 100)[::10])
    records = [run_round(pool, 100, contents=dict.fromkeys(cheaters, "poison")) for _ in range(8)]
    updates = [item for record in records for item in record.body.updates]
    assert not any(item.weight for item in updates if item.commit.key in cheaters)
    assert {item.standing for item in updates if item.commit.key in cheaters} == {Standing.UNVETTED}
    assert not any(record.header.fallback_reason for record in records)
    assert records[0].header.accepted_count <= 10 and list_unreplayed_weights(records[-1])


def test_large_pool_merges_no_false_update():
    copiers = world.build_keys("worker", 200)[::10]
    record = run_round(create_pool(12), 200, contents=dict.fromkeys(copiers, "copy"))
    assert record.header.accepted_count
    assert not any(update.weight for update in record.body.updates if update.commit.key in copiers)


def test_checker_fails_on_an_unscreened_update_of_an_unvetted_key():
    record = run_round(create_pool(7), 60)
    update = record.body.updates[0]
    measurement = update.measurement._replace(divergence=0)
    record.body.updates[0] = replace(update, is_screened=False, measurement=measurement)
    expected = ["an update of an unvetted or reference key is not screened"]
    assert find_violations(record, frozenset()) == expected


def test_checker_fails_on_weight_for_a_false_update_of_an_unvetted_key():
    record = run_round(create_pool(7), 60, contents={world.build_keys("worker", 60)[0]: "poison"})
    record.body.updates[0] = replace(record.body.updates[0], weight=1)
    problems = find_violations(record, frozenset())
    assert "a false update of a key that is not eligible has weight" in problems


def test_certified_round_merges_only_eligible_reference_and_replayed_updates():
    reference, late, withholding, *others = WORKERS
    newcomers = world.build_keys("newcomer", 30)
    pool = CertifyingPool(reference_workers=(reference,))
    pool.reserve_slots(WORKERS)
    pool.submit_updates(WORKERS, unrevealed=[withholding])
    pool.finish_round()
    pool.reserve_slots([reference, withholding, *others, *newcomers], late_workers=[late])
    pool.submit_updates(WORKERS + newcomers)
    record = pool.finish_round()
    results = get_results(record)
    assert [results[key].standing for key in (reference, late, withholding)] == [
        Standing.REFERENCE,
        Standing.LATE,
        Standing.UNDELIVERED,
    ]
    for update in record.body.updates:
        may_merge = update.standing in (Standing.REFERENCE, Standing.ELIGIBLE) or update.replay
        assert bool(update.weight) == bool(may_merge and update.measurement.gain > 0)
        assert may_merge or update.no_weight_reason == update.standing.value
        assert update.reward or update.deferral_reason is DeferralReason.NO_GAIN
    assert {results[key].no_weight_reason for key in newcomers} == {NoWeightReason.UNVETTED}
    results = get_results(pool.run_round())
    assert results[late].standing is results[withholding].standing is Standing.ELIGIBLE


def test_reservation_without_a_commitment_costs_the_next_rounds_weight():
    pool = CertifyingPool()
    pool.reserve_slots(WORKERS)
    pool.submit_updates(WORKERS[1:])
    pool.finish_round()
    assert get_results(pool.run_round())[WORKERS[0]].standing is Standing.UNDELIVERED


def test_audit_of_a_partial_shard_vets_no_key():
    pool, keys = create_pool(7), WORKERS[:2]
    pool.reserve_slots(keys)
    pool.submit_updates(keys, sequence_counts={keys[0]: 32})
    assert finish_round(pool).header.passed_audit_count == 2
    assert pool.machine.pool.established.list_vetted_keys() == {keys[1]}


def test_failed_audit_ends_the_standing_without_a_fallback():
    pool = CertifyingPool()
    key = pool.reserve_and_split()[1][0]
    pool.submit_updates(WORKERS, {key: "poison"})
    assert get_results(pool.finish_round())[key].weight
    while key in pool.machine.pool.established.list_vetted_keys():
        pool.run_round([])
    record = pool.run_round()
    assert get_results(record)[key].standing is Standing.UNVETTED
    assert record.header.fallback_reason is None


def test_samples_are_announced_at_the_cutoff_and_requested_when_the_commits_close():
    pool = CertifyingPool()
    sampled_keys, _ = pool.reserve_and_split()
    announced = list_events(pool, tasks.ReplayAnnounced)
    assert len(announced) == 2 * len(sampled_keys) and not list_events(pool, tasks.AuditTask)
    counts = Counter(key for key, _ in announced).values()
    assert max(counts) - min(counts) <= 1
    pool.submit_updates(sorted(set(WORKERS) - {sampled_keys[0]}))
    requested = {(key, task.shard) for key, task in list_events(pool, tasks.AuditTask)}
    assert requested == {(k, e.shard) for k, e in announced if e.shard.worker != sampled_keys[0]}
    assert len(list_events(pool, tasks.AnnouncementsEnded)) == len(pool.validator_keys)


@pytest.mark.parametrize("sequence_count", [None, 8])
def test_refuted_sample_starts_a_fallback_that_ends_after_fallback_rounds(sequence_count):
    pool = CertifyingPool(fallback_rounds=2)
    sampled_keys, other_keys = pool.reserve_and_split()
    cheaters = [sampled_keys[0], *other_keys[:5]]
    counts = dict.fromkeys(cheaters, sequence_count)
    pool.submit_updates(WORKERS, dict.fromkeys(cheaters, "poison"), sequence_counts=counts)
    records = [pool.finish_round()] + [pool.run_round() for _ in range(4)]
    assert [record.header.fallback_reason for record in records] == [
        FallbackReason.REFUTED_SAMPLE,
        FallbackReason.UNSETTLED_REFUTATION,
        *[FallbackReason.FAILED_AUDIT] * 2,
        None,
    ]
    assert [bool(list_unreplayed_weights(record)) for record in records] == [False] * 4 + [True]
    assert all(record.header.step for record in records)
    results = get_results(records[0])
    assert [results[key].no_weight_reason for key in cheaters] == [
        NoWeightReason.UNCONFIRMED,
        *[NoWeightReason.FALLBACK] * 5,
    ]
    assert get_results(records[2])[cheaters[0]].standing is Standing.UNVETTED
    assert not pool.sum_vested(cheaters[:1], last_round=1)


def test_rounds_without_reveals_do_not_shorten_a_fallback():
    pool = CertifyingPool(fallback_rounds=1)
    sampled_keys, _ = pool.reserve_and_split()
    pool.submit_updates(WORKERS, {sampled_keys[0]: "poison"})
    pool.finish_round()
    for _ in range(3):
        pool.run_round([])
    assert pool.run_round().header.fallback_reason is FallbackReason.FAILED_AUDIT


@pytest.mark.parametrize("has_previews", [False, True])
def test_refutation_in_the_last_wave_replaces_finished_sums(has_previews):
    overrides = {"min_preview_update_size": 1} if has_previews else {}
    pool = CertifyingPool(reveal_window_ms=60_000, **overrides)
    sampled_keys, other_keys = pool.reserve_and_split()
    cheaters = [sampled_keys[0], *other_keys[:20]]
    pool.submit_updates(WORKERS, dict.fromkeys(cheaters, "poison"))
    machine, merge = pool.machine, pool.machine.committees.merge
    held = hold_entries(
        pool, lambda item: isinstance(item, entries.RevealEntry) and item.message.key == cheaters[0]
    )
    run_until(pool, lambda: machine.time_ms > machine.get_status().reveal_deadline_ms - 300)
    if not held:
        run_until(pool, lambda: held)
    summed = {
        item.blob.digest for task in merge.levels[0] if task.entry for item in task.task.inputs
    }
    assert summed & {world.compute_update_digest(1, key, "poison") for key in cheaters}
    release_entries(pool, held)
    record = pool.finish_round()
    assert record.header.fallback_reason is FallbackReason.REFUTED_SAMPLE and record.header.step
    assert not list_unreplayed_weights(record)
    assert not any(item.suspension_reason for item in record.body.validators)


@pytest.mark.parametrize("has_previews", [False, True])
def test_round_with_too_few_confirmed_samples_falls_back_alone(has_previews):
    overrides = {"min_preview_update_size": 1} if has_previews else {}
    pool = CertifyingPool(reveal_window_ms=60_000, **overrides)
    sampled_keys, _ = pool.reserve_and_split()
    count = plan_samples(pool.machine.parameters, 12).min_confirmed_count
    pool.submit_updates(WORKERS, unrevealed=sampled_keys[count - 1 :])
    record = pool.finish_round()
    assert record.header.fallback_reason is FallbackReason.TOO_FEW_CONFIRMED and record.header.step
    assert not list_unreplayed_weights(record)
    sampled_keys, _ = pool.reserve_and_split()
    pool.submit_updates(WORKERS, unrevealed=sampled_keys[count:])
    assert pool.finish_round().header.fallback_reason is None


def test_disputed_false_update_starts_the_fallback_once_its_audit_fails():
    pool = CertifyingPool()
    key = pool.reserve_and_split()[0][0]
    pool.offline = set(pool.list_auditors(key)[:1])
    pool.submit_updates(WORKERS, {key: "poison"})
    result = get_results(record := pool.finish_round())[key]
    assert (result.replay, result.weight, result.reward) == (ReplayVerdict.DISPUTED, 0, 0)
    assert record.header.fallback_reason is None
    pool.offline = set()
    pool.run_round([])
    assert pool.machine.get_status().fallback_round_count == 20
    assert pool.machine.pool.fallback.excluded_auditors == []


def test_sample_that_is_disputed_in_a_lasting_fallback_gets_no_spare_auditors():
    pool, draw_counts = CertifyingPool(jury_size=5, first_audit_size=3), []
    for _ in range(2):
        key = pool.reserve_and_split()[0][0]
        pool.submit_updates(WORKERS, {key: "poison"})
        pool.finish_round()
        pool.start_round([])
        events = list_events(pool, tasks.AuditTask)
        draw_counts.append(sum(event.shard.worker == key for _, event in events))
        assert not all(audit.is_passed for audit in pool.finish_round().body.audits)
    assert draw_counts[0] == 12 > draw_counts[1]


@pytest.mark.parametrize("accuser_count", [1, 2])
def test_false_accusers_are_excluded_and_cost_the_worker_no_pay(accuser_count):
    pool = CertifyingPool()
    key = pool.reserve_and_split()[0][0]
    accusers = pool.list_auditors(key)[:accuser_count]
    with pool.falsify_replays(accusers, key):
        pool.submit_updates(WORKERS)
        first = pool.finish_round()
    result = get_results(first)[key]
    assert (result.deferral_reason, result.weight) == (DeferralReason.DISPUTED, 0)
    expected_reason = FallbackReason.REFUTED_SAMPLE if accuser_count == 2 else None
    assert first.header.fallback_reason is expected_reason
    second = pool.run_round()  # whose audit passes before the commits close
    assert second.header.fallback_reason is None
    assert [item.vested for item in second.body.transfers if item.key == key and item.released] == [
        result.deferred_reward
    ]
    assert pool.machine.pool.fallback.excluded_auditors == sorted(accusers)
    pool.reserve_slots(WORKERS)
    auditors = {auditor for auditor, _ in list_events(pool, tasks.ReplayAnnounced)}
    assert auditors == set(pool.validator_keys) - set(accusers)


def test_replay_is_paid_although_the_other_auditor_of_its_sample_is_absent():
    pool = CertifyingPool()
    pool.offline = {pool.validator_keys[0]}
    body = pool.run_round().body
    samples, rules = body.evidence.samples, body.challenge.rules
    assert {len(sample.reports) for sample in samples} == {1, 2}
    other_evidence = replace(body.evidence, samples=())
    _, other_units = PayCounter(world.SPEC, body.opening).count_pay(rules, other_evidence)
    replay_units = count_replay_tokens(world.SPEC, rules.shard_sequence_count)
    for result in body.validators:
        count = sum(item.key == result.key for sample in samples for item in sample.reports)
        assert result.pay_units == other_units[result.key] + count * replay_units


def test_refutation_keeps_the_fallback_until_its_audit_passes():
    pool = CertifyingPool()
    key = pool.reserve_and_split()[0][0]
    with pool.falsify_replays(pool.list_auditors(key), key):
        pool.submit_updates(WORKERS)
        pool.finish_round()
    pool.drop_earlier_replays()
    assert pool.run_round().header.fallback_reason is FallbackReason.UNSETTLED_REFUTATION
    pool.is_entry_lost = lambda entry: False
    reasons = [pool.run_round().header.fallback_reason for _ in range(3)]  # it was postponed
    assert reasons == [FallbackReason.UNSETTLED_REFUTATION] * 2 + [None]


def test_waiver_of_a_disputed_sample_starts_the_fallback():
    pool = CertifyingPool()
    key = pool.reserve_and_split()[0][0]
    pool.submit_updates(WORKERS, {key: "poison"})
    pool.finish_round()
    pool.drop_earlier_replays()
    pool.propose_entry(entries.SetParameters(replace(pool.machine.parameters, last_waived_round=1)))
    while pool.machine.pool.vesting.list_refuted_targets():  # until its audit has stalled twice
        assert pool.run_round([]).header.round_number < 8
    assert pool.machine.get_status().fallback_round_count == 20 and not pool.sum_vested([key])


def test_restore_starts_a_fallback():
    pool = create_vetted_pool(12, fallback_rounds=2)
    run_round(pool, 100)
    pool.propose_entry(entries.SkipRounds(5))
    records = [run_round(pool, 100) for _ in range(3)]
    assert [item.header.fallback_reason for item in records] == [FallbackReason.RESTORE] * 2 + [
        None
    ]
    assert [bool(list_unreplayed_weights(item)) for item in records] == [False, False, True]


def test_uncovered_round_waits_for_no_replay():
    def run_held_round(**overrides):
        pool = create_vetted_pool(12, reference_workers=tuple(WORKERS[:20]), **overrides)
        hold_replays(pool)
        pool.start_round(WORKERS[:11])
        return finish_round(pool)

    record = run_held_round()
    assert {item.replay for item in record.body.updates} <= {None, ReplayVerdict.UNDECIDED}
    open_record = run_held_round(training=TrainingConfig(mode="open"))
    assert record.header.step and get_finality_ms(record) <= get_finality_ms(open_record) + 100


def test_round_without_any_answer_to_its_samples_keeps_its_model_and_pays():
    pool = CertifyingPool()
    hold_replays(pool)
    header = pool.run_round().header
    assert (header.fallback_reason, header.step) == (FallbackReason.TOO_FEW_CONFIRMED, 0)
    assert header.paid_count + header.deferred_count == len(WORKERS)


@pytest.mark.parametrize("strategy", ["contradict_samples", "refute_samples", "ignore_samples"])
def test_colluders_alone_cause_no_lasting_fallback(strategy):
    pool, reasons = create_pool(20, seed=1), []
    for _ in range(5):
        shares = {"colluding_share": 0.15, "paused_share": 0.05}
        start_hostile_round(
            pool, strategy, worker_count=150, has_workers=False, are_vetted=True, **shares
        )
        reasons.append(finish_round(pool).header.fallback_reason)
    excluded = set(pool.machine.pool.fallback.excluded_auditors)
    assert reasons == [None] * 5
    assert excluded == (pool.coalition.validator_keys if "contradict" in strategy else set())


def test_screening_takes_all_newcomers_and_a_quota_of_vetted_keys_with_flagged_ones_first():
    pool, newcomers = create_pool(7), world.build_keys("newcomer", 50)
    pool.vet_workers(WORKERS)
    flagged_keys = set()
    for _ in range(2):
        pool.start_round(WORKERS + newcomers)
        updates = finish_round(pool).body.updates
        screened = {item.commit.key for item in updates if item.is_screened}
        vetted = {item.commit.key for item in updates if item.standing.is_vetted}
        assert len(screened & vetted) == 52 and screened >= set(newcomers) - vetted
        assert flagged_keys <= screened
        assert all(item.is_screened == bool(item.measurement.divergence) for item in updates)
        flagged_keys = {item.commit.key for item in updates if item.deferral_reason}
        assert flagged_keys & vetted
