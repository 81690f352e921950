"""The sums after the reveal deadline. `finish_round` checks each model against its updates."""

import random
from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import start_hostile_round
from devtools.simulation.timing import Timing
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.entries import (
    AddAssignees,
    CloseWave,
    ReissueTask,
    ReportEntry,
    SumEntry,
)
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.sums import Sum
from hearthline.protocol.entries import HeartbeatEntry, RevealEntry, StorageStopped
from hearthline.scheduler.hedging import BackupPlanner
from hearthline.scheduler.late_sums import count_assignees
from tests.support.committees import (
    finish_round,
    hold_entries,
    hold_replays,
    list_events,
    release_entries,
    run_round,
    run_until,
)
from tests.support.simulation import (
    MANY_SUMS,
    VettedPool,
    apply_entry,
    build_parameters,
    create_vetted_pool,
)

WORKERS = world.build_keys("worker", 200)


def create_preview_pool(seed=0, timing=None, **overrides):
    parameters = build_parameters(min_preview_update_size=1, reveal_window_ms=30_000, **overrides)
    training = replace(parameters.training, shard_sequence_count=16)
    return VettedPool(20, replace(parameters, training=training), seed, timing)


def start_round_with_silent_node(pool):
    """Return the reveal that storage-0 has received, but not logged, when it stops responding."""
    machine = pool.machine
    pool.start_round(WORKERS[:60], unrevealed=WORKERS[:10])
    pool.is_entry_lost = lambda entry: isinstance(entry, StorageStopped)
    run_until(pool, lambda: machine.time_ms >= machine.get_status().reveal_deadline_ms - 1500)
    pool.down_storage_nodes.add("storage-0")
    opening = machine.get_opening()
    reveals = [world.build_submission(machine.pool_id, opening, key)[1] for key in WORKERS[:10]]
    return max(reveals, key=lambda item: item.message.body.digest)  # it has the largest gain


def test_only_scoring_precedes_the_seal_and_a_timely_straggler_gets_a_leaf():
    pool = create_vetted_pool(20)
    reveal, machine = start_round_with_silent_node(pool), pool.machine
    assert pool.run_until_final(15_000) is None
    assert len(machine.committees.attempt.updates) == 50
    assert machine.get_disclosed_batches().step is None
    assert (machine.get_status().mean, machine.get_mean_inputs(1).total_weight) == (None, 0)
    apply_entry(machine, reveal)
    pool.down_storage_nodes.clear()
    updates = {item.commit.key: item for item in finish_round(pool).body.updates}
    assert updates[reveal.message.key].weight


def test_provisional_sum_is_corrected_if_a_weight_changes_and_nobody_is_penalized():
    """The replays of a false update arrive after the sum of the probable weights."""
    pool = create_vetted_pool(7)
    pool.start_round(WORKERS[:6], {WORKERS[0]: "poison"})
    held = hold_replays(pool)
    merge = pool.machine.committees.merge
    run_until(pool, lambda: any(item.entry for item in merge.levels[0]))
    provisional = merge.levels[0][0]
    assert not pool.machine.committees.is_scored and not merge.inputs.total_weight
    assert merge.mean is None
    release_entries(pool, held)
    body = finish_round(pool).body
    assert not body.updates[0].weight
    assert body.updates[0].reveal.digest in {item.blob.digest for item in provisional.task.inputs}
    inputs = [item for task in merge.levels[0] for item in task.task.inputs]
    weights = [item.weight for item in inputs if item.blob.digest == body.updates[0].reveal.digest]
    assert weights == [weights[0], -weights[0]]
    assert all(result.reward and not result.slashed for result in body.validators)


def test_unchanged_provisional_sums_are_not_repeated():
    pool = create_vetted_pool(20, grace_ms=2000)
    pool.start_round(WORKERS[:30])
    run_until(pool, lambda: pool.machine.committees.gradient)
    pool.offline = set(pool.validator_keys[:1])
    merge, record = pool.machine.committees.merge, finish_round(pool)
    times_ms = record.diagnostics.timeline_ms
    assert times_ms["leaves_summed"] < times_ms["sealed"] + 2000 < times_ms["scored"]
    assert sum(len(item.terms) for item in merge.levels[0]) == record.header.accepted_count


@pytest.mark.parametrize(("bytes_per_s", "bundle_counts"), [(10**9, (4, 8)), (10**6, (20, 60))])
def test_each_update_is_announced_on_arrival_to_one_of_as_few_validators_as_the_rate_allows(
    bytes_per_s, bundle_counts
):
    pool = create_preview_pool(validator_bytes_per_s=bytes_per_s)
    pool.start_round(WORKERS)
    run_until(pool, lambda: pool.machine.get_status().reveal_count == len(WORKERS))
    events = [item for item in list_events(pool, tasks.SumInputAnnounced) if not item[1].input.part]
    assert list(Counter(item.input.blob for _, item in events).values()) == [1] * len(WORKERS)
    assert bundle_counts[0] <= len(pool.machine.committees.merge.levels[0]) <= bundle_counts[1]
    assert max(Counter(key for key, _ in events).values()) <= 2 * len(WORKERS) // bundle_counts[0]
    finish_round(pool)


@pytest.mark.parametrize("lead_ms", [5000, 0, None])
def test_updates_of_a_stopped_downloader_are_divided_among_several_validators(lead_ms):
    pool = create_preview_pool(validator_bytes_per_s=10**7)  # so every validator has a bundle
    pool.is_entry_lost = lambda entry: isinstance(entry, CloseWave)
    pool.start_round(WORKERS)
    machine, key = pool.machine, pool.validator_keys[3]
    if lead_ms is None:  # it answers every other task
        run_until(pool, lambda: machine.committees.gradient)
        pool.is_entry_lost = lambda entry: (
            isinstance(entry, CloseWave)
            or (isinstance(entry, SumEntry) and entry.message.key == key)
        )
    else:
        run_until(pool, lambda: machine.time_ms >= machine.get_status().send_by_ms - lead_ms)
        pool.offline = {key}
    run_until(pool, lambda: machine.committees.mean)
    events = list_events(pool, tasks.SumInputAnnounced)
    blobs = {item.input.blob for owner, item in events if owner == key and not item.input.part}
    sums = machine.committees.merge.levels[0]
    counts = [sum(item.blob in blobs for item in task.task.inputs) for task in sums]
    assert sum(counts) >= 6 and 2 * max(counts) <= sum(counts)
    finish_round(pool)


@pytest.mark.parametrize("seed", range(12))
def test_model_is_exact_under_random_scheduler_entries_and_faults(seed):
    rng, timing = random.Random(seed), Timing(hop_ms=150, bytes_per_ms=10_000)
    pool = VettedPool(20, build_parameters(), seed, timing)
    pool = create_preview_pool(seed, timing) if seed % 2 else pool
    strategy = rng.choice(["mixed", "corrupt_model", "stall_selectively", "accuse_workers"])
    start_hostile_round(pool, strategy, worker_count=80, colluding_share=0.15, paused_share=0)
    committees = pool.machine.committees
    end_ms = pool.machine.get_status().reveal_deadline_ms + 8000
    run_until(pool, lambda: committees.gradient)
    while pool.machine.time_ms < end_ms and not committees.mean:
        task_id = rng.choice(committees.attempt.list_sums()).task_id
        entries = [ReissueTask(1, task_id), AddAssignees(1, task_id, rng.randrange(8))]
        pool.propose_entry(rng.choice([*entries, CloseWave(1, rng.randrange(8))]))
        if rng.random() < 0.05:
            pool.offline = {rng.choice(pool.validator_keys)}
        if rng.random() < 0.01:
            pool.down_storage_nodes.add("storage-1")
        assert pool.run_batch() is None
    pool.offline = set()
    record = finish_round(pool)
    assert record.header.step


def test_recomputed_sum_publishes_no_task_of_a_bundle_that_awaits_its_weights():
    pool = create_vetted_pool(20, reveal_window_ms=60_000, **MANY_SUMS)
    pool.start_round(WORKERS)
    machine, attempt = pool.machine, pool.machine.committees.attempt
    run_until(pool, lambda: attempt.merge.inputs.sums)
    held = hold_entries(pool, lambda entry: isinstance(entry, ReportEntry))
    run_until(pool, lambda: attempt.has_all_reveals)
    apply_entry(machine, ReissueTask(1, (task := attempt.merge.outputs[0]).task_id))
    run_until(pool, lambda: not task.is_open)
    assert all(item.inputs for _, item in list_events(pool, tasks.SumTask))
    release_entries(pool, held)
    finish_round(pool)


def test_idle_batches_and_plans_do_not_examine_every_open_leaf(monkeypatch):
    pool = create_vetted_pool(40, grace_ms=60_000)
    pool.start_round(WORKERS)
    run_until(pool, lambda: pool.machine.committees.gradient)
    pool.offline = set(pool.validator_keys[:4])
    run_until(pool, lambda: pool.machine.time_ms > 20_000)
    counts = Counter()
    for owner, name in ((Leaf, "advance_leaf"), (BackupPlanner, "count_backups")):
        monkeypatch.setattr(owner, name, lambda *_, name=name: counts.update([name]))
    assert pool.run_until_final(1000) is None
    unlocked_count = pool.machine.committees.attempt.waves.unlocked_count
    assert unlocked_count >= 20 and counts["advance_leaf"] == 0
    assert counts["count_backups"] <= 3 * unlocked_count  # in 20 plans


def test_sum_is_not_split_before_its_timeout_when_every_validator_has_missed_one():
    pool = create_preview_pool()
    pool.start_round(WORKERS)

    def find_sum():
        tasks = pool.machine.committees.registry.open_tasks.values()
        return next((item for item in tasks if isinstance(item, Sum) and item.is_splittable), None)

    run_until(pool, find_sum)
    task = find_sum()
    task.assigner.mark_unreliable(task.awaited)
    assert count_assignees(task, set(), is_urgent=True)
    task.assigner.mark_unreliable(range(len(pool.validator_keys)))
    assert not count_assignees(task, set(), is_urgent=True)
    finish_round(pool)


def test_slow_links_do_not_multiply_the_sums():
    def count_bytes(bytes_per_ms):
        parameters = build_parameters(reveal_window_ms=60_000)
        pool = VettedPool(40, parameters, timing=Timing(bytes_per_ms=bytes_per_ms))
        run_round(pool, 400)
        return sum(validator.link.unit_count for validator in pool.validators.values())

    assert count_bytes(5000) <= 1.1 * count_bytes(100_000)


@pytest.mark.parametrize("content", ["update", "copy"])
def test_open_audits_delay_no_bundle_sum(content):
    """The replays take until after the first wave's sums. A failed one then changes a weight."""
    pool = create_preview_pool(replays_per_validator=120)  # which covers all workers
    pool.start_round(WORKERS, dict.fromkeys(WORKERS[:10], content))
    machine, held = pool.machine, hold_replays(pool)
    attempt = machine.committees.attempt
    run_until(pool, lambda: attempt.waves.closed_count)
    sums, end_ms = attempt.merge.levels[0][:20], machine.time_ms + 2500
    run_until(pool, lambda: machine.time_ms > end_ms)
    assert all(item.entry or not item.is_open for item in sums)
    assert not attempt.merge.inputs.total_weight and attempt.merge.mean is None
    release_entries(pool, held)
    body = finish_round(pool).body
    assert {
        audit.is_passed for audit in body.audits if audit.target.shard.worker in WORKERS[:10]
    } == {content == "update"}
    assert not any(result.suspension_reason for result in body.validators)


def test_window_that_reopens_after_its_last_wave_discloses_nothing_and_scores_new_reveals():
    pool, withheld = create_vetted_pool(20), []

    def withhold_reveal(entry):
        if isinstance(entry, RevealEntry) and entry.message.key in WORKERS[:10]:
            withheld.append(entry)
        return entry in withheld

    pool.is_entry_lost = withhold_reveal
    pool.start_round(WORKERS[:60])
    machine, deadline_ms = pool.machine, pool.machine.get_status().reveal_deadline_ms
    for name in pool._drain_ms:
        pool._drain_ms[name] += 22_000
    run_until(pool, lambda: machine.time_ms > deadline_ms + 20_000)
    for name in pool._drain_ms:
        pool.propose_entry(HeartbeatEntry(name, 0, has_lost_uploads=True))
    run_until(pool, lambda: machine.get_status().reveal_deadline_ms > deadline_ms)
    assert not machine.committees.attempt.waves.open_update_count
    assert (machine.get_disclosed_batches().step, machine.get_status().mean) == (None, None)
    assert machine.get_mean_inputs(1).total_weight == 0
    reveal = max(withheld, key=lambda item: item.message.body.digest)  # it has the largest gain
    apply_entry(machine, reveal)
    updates = {item.commit.key: item for item in finish_round(pool).body.updates}
    assert updates[reveal.message.key].weight


def test_wave_closes_after_a_task_timeout_although_a_minority_still_drains():
    pool = create_preview_pool()
    pool.start_round(WORKERS, unrevealed=WORKERS[:1])
    pool._drain_ms["storage-0"] += 6000
    timeline_ms = finish_round(pool).diagnostics.timeline_ms
    assert timeline_ms["wave_closed"] < timeline_ms["reveal_deadline"] + 3500
    assert timeline_ms["sealed"] > timeline_ms["reveal_deadline"] + 5500


def test_wave_closes_after_a_task_timeout_although_storage_nodes_still_drain():
    pool = create_preview_pool(timing=Timing(reveal_ms=6000))
    pool.start_round(WORKERS)
    timeline_ms = finish_round(pool).diagnostics.timeline_ms
    assert timeline_ms["wave_closed"] < timeline_ms["reveal_deadline"] + 3500
    assert timeline_ms["last_wave_closed"] > timeline_ms["reveal_deadline"] + 5500
