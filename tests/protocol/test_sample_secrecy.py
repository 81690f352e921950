"""An attacker that learns the sample before its reveals could withhold just the sampled updates."""

import itertools

import pytest
from msgspec.structs import replace

from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.committees.samples import Sample
from hearthline.protocol.errors import ErrorCode
from hearthline.protocol.records import Phase
from hearthline.protocol.scoring.decisions import ReplayVerdict
from tests.support.certification import WORKERS, CertifyingPool, get_results
from tests.support.committees import (
    get_answered_task,
    hold_replays,
    list_events,
    release_entries,
    run_until,
)


def test_task_ids_do_not_show_which_commitments_are_not_sampled():
    """In commit order, two consecutive task IDs would clear all commitments between them."""
    pool, cleared_keys = CertifyingPool(), set()
    sampled_keys, _ = pool.reserve_and_split()
    pool.submit_updates(WORKERS)
    colluders = pool.validator_keys[:2]
    events = (task for key, task in list_events(pool, tasks.AuditTask) if key in colluders)
    indexes = {task.task_id: WORKERS.index(task.shard.worker) for task in events}
    for first_id, second_id in itertools.pairwise(sorted(indexes)):
        if second_id == first_id + 1:
            start, end = sorted((indexes[first_id], indexes[second_id]))
            cleared_keys.update(WORKERS[start + 1 : end])
    sampled_share = len(cleared_keys.intersection(sampled_keys)) / len(cleared_keys)
    assert sampled_share > len(sampled_keys) / len(WORKERS) / 2


def hold_sample_reports(pool):
    """Open a round, and return the reports on its samples, which are not logged yet."""
    sampled_keys, _ = pool.reserve_and_split()
    held = hold_replays(pool)
    pool.submit_updates(WORKERS)
    run_until(pool, lambda: len(held) == 2 * len(sampled_keys))
    assert all(isinstance(get_answered_task(pool, entry), Sample) for entry in held)
    return held


def test_refusal_does_not_show_when_a_sample_of_other_auditors_closes():
    """The sample of a partial shard closes later than the others, by a time that its key sets."""
    pool = CertifyingPool(commit_window_ms=60_000)
    held = hold_sample_reports(pool)
    sample = get_answered_task(pool, held[0])
    outsiders = set(pool.validator_keys).difference(pool.list_auditors(sample.shard.worker))
    probe, committees = replace(held[0].message, key=min(outsiders)), pool.machine.committees
    refusal = committees.check_answer(probe)
    release_entries(pool, held)
    run_until(pool, lambda: not sample.is_open)
    assert committees.check_answer(probe) == refusal
    assert committees.check_answer(held[0].message).code is ErrorCode.TASK_CLOSED


def test_token_counts_are_hidden_until_the_seal():
    """An auditor's count includes the end of a partial shard, whose length identifies its key."""
    pool = CertifyingPool(commit_window_ms=60_000)
    message = hold_sample_reports(pool)[0].message
    report = replace(message, body=replace(message.body, token_count=10**9))
    release_entries(pool, [ReportEntry(report)])
    while pool.machine.get_status().phase is Phase.REVEAL:
        assert set(pool.machine.get_tree_view().token_counts) == {0}
        pool.run_batch()
    assert max(pool.machine.get_tree_view().token_counts) == 10**9


@pytest.mark.parametrize("early_close_ms", [0, 1])
def test_sample_reports_wait_for_the_end_of_any_partial_shard(early_close_ms):
    """The log's length is public, so early reports would show how many partial shards remain."""
    pool = CertifyingPool(commit_window_ms=60_000, early_close_ms=early_close_ms)
    sampled_keys, other_keys = pool.reserve_and_split()
    pool.submit_updates(WORKERS, sequence_counts={other_keys[0]: 63})
    samples = [t for t in pool.machine.committees.registry.open_tasks.values() if type(t) is Sample]
    end_ms = pool.machine.time_ms + pool.machine.parameters.reveal_window_ms // 2
    run_until(pool, lambda: any(sample.answered_ms for sample in samples))
    assert len(samples) == len(sampled_keys) and pool.machine.time_ms >= end_ms
    updates = pool.finish_round().body.updates
    assert sum(item.replay is ReplayVerdict.CONFIRMED for item in updates) == len(sampled_keys)


@pytest.mark.parametrize(("sequence_replay_us", "has_weight"), [(150_000, False), (40_000, True)])
def test_unreplayed_partial_shard_has_weight_only_if_its_report_cannot_be_late(
    sequence_replay_us, has_weight
):
    """The first case has a twentieth of the default times for 12 validators.

    Each has 9 samples, and up to 7 of 64 sequences of each remain: 9.5 s or 2.5 s, with 3 s to
    report. A key that sees late reports can withhold its sampled updates, and reveal the others.
    """
    windows = {"commit_window_ms": 21_000, "reveal_window_ms": 6000}
    pool = CertifyingPool(sequence_replay_us=sequence_replay_us, **windows)
    sampled_keys, other_keys = pool.reserve_and_split()
    honest_key, false_key = sampled_keys[0], other_keys[0]
    counts = dict.fromkeys([honest_key, *other_keys[:10]], 63)
    pool.submit_updates(WORKERS, {false_key: "poison"}, sequence_counts=counts)
    results = get_results(record := pool.finish_round())
    assert record.header.fallback_reason is None
    assert any(results[key].weight for key in other_keys[:10]) == has_weight
    assert all(results[key].credit for key in other_keys[1:10])
    assert any(results[key].reward for key in other_keys[1:10])
    reasons = {results[key].no_weight_reason for key in other_keys[:10]}
    assert ("partial_shard" in reasons) != has_weight
    assert results[honest_key].replay is ReplayVerdict.CONFIRMED
    for key in (honest_key, *other_keys[10:]):
        assert results[key].no_weight_reason in (None, "no_gain")


@pytest.mark.parametrize(("commit_window_ms", "has_weight"), [(64_000, True), (65_000, False)])
def test_partial_shard_needs_a_replay_if_an_exact_commit_window_outgrows_the_checkpoints(
    commit_window_ms, has_weight
):
    """Replays that fill over 32 reveal windows leave over half of one after 64 checkpoints."""
    pool = CertifyingPool(commit_window_ms=commit_window_ms, reveal_window_ms=2000)
    _, other_keys = pool.reserve_and_split()
    pool.submit_updates(WORKERS, sequence_counts=dict.fromkeys(other_keys[:10], 63))
    results = get_results(pool.finish_round())
    assert any(results[key].weight for key in other_keys[:10]) == has_weight
    assert any(results[key].reward for key in other_keys[:10])
