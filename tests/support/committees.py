"""Simulated rounds whose records are checked against the right answers and their evidence."""

from devtools.simulation import world
from devtools.simulation.checks import find_violations
from devtools.simulation.pool import start_hostile_round
from hearthline.protocol.committees.audits import Audit
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.committees.samples import Sample
from hearthline.protocol.crypto import derive_seed


def finish_round(pool, timeout_ms=600_000):
    record = pool.run_until_final(timeout_ms)
    assert record is not None, pool.machine.get_status().waiting_for
    assert find_violations(record, pool.coalition.validator_keys) == []
    assert find_evidence_problems(pool.machine.pool_id, pool.machine.spec, record) == []
    return record


def run_round(pool, worker_count, **options):
    pool.start_round(world.build_keys("worker", worker_count), **options)
    return finish_round(pool)


def run_hostile_round(pool, strategy, worker_count=100, **options):
    shares = {"colluding_share": 0.15, "paused_share": 0.05}
    start_hostile_round(pool, strategy, worker_count=worker_count, **shares | options)
    return finish_round(pool)


def run_until(pool, condition, timeout_ms=600_000):
    end_ms = pool.machine.time_ms + timeout_ms
    while not condition():
        assert pool.run_batch() is None and pool.machine.time_ms < end_ms


def hold_entries(pool, is_held):
    """Keep the entries that `is_held` selects out of the log, and collect them."""
    held = []

    def hold_entry(entry):
        held.extend([entry] * bool(is_selected := is_held(entry)))
        return is_selected

    pool.is_entry_lost = hold_entry
    return held


def get_answered_task(pool, entry):
    if isinstance(entry, ReportEntry) and (committees := pool.machine.committees):
        return committees.registry.open_tasks.get(entry.message.body.task_id)
    return None


def hold_replays(pool):
    return hold_entries(
        pool, lambda entry: isinstance(get_answered_task(pool, entry), Audit | Sample)
    )


def release_entries(pool, held):
    pool.is_entry_lost = lambda entry: False
    for entry in held:
        pool.propose_entry(entry)


def predict_draws(pool, commit_count):
    """Return the secret draws of round 1."""
    seed, parameters = derive_seed(pool.secret, "round", 1), pool.machine.parameters
    return Draws(seed, parameters, len(pool.validator_keys), commit_count)


def split_results(pool, record):
    """Return the results of the colluders, and of the honest validators that were online."""
    colluders = pool.coalition.validator_keys
    results = [result for result in record.body.validators if result.key not in pool.offline]
    return (
        [result for result in results if result.key in colluders],
        [result for result in results if result.key not in colluders],
    )


def list_events(pool, event_type):
    """Return (key, event) of the open round's events of `event_type`."""
    committees = pool.machine.committees
    return [
        (key, event)
        for key in pool.validator_keys
        for event in committees.get_feed(key, 0)
        if isinstance(event, event_type)
    ]


def list_entries(pool, entry_type):
    return [entry for batch in pool.log for entry in batch.entries if isinstance(entry, entry_type)]


def get_finality_ms(record):
    timeline_ms = record.diagnostics.timeline_ms
    return timeline_ms["final"] - timeline_ms["reveal_deadline"]
