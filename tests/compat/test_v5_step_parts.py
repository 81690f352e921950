"""Version 5 divided the step batch only so far that no validator was in two votes."""

from hearthline.protocol.committees import step_search
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.committees.pay import iterate_paid_answers
from tests.protocol.test_critical_path import WORKERS, create_vetted_pool
from tests.support.stored_histories import HISTORIES, list_history_problems, read_history


def test_undivided_batch_of_a_large_pool_needs_the_old_rule(monkeypatch):
    monkeypatch.setattr(step_search, "compute_step_part_count", step_search.count_disjoint_parts)
    pool = create_vetted_pool(12, jury_size=5)
    pool.start_round(WORKERS[:10])
    arguments = (pool.machine.pool_id, pool.machine.spec, pool.run_until_final())
    assert "evidence: 3 step votes, expected 12" in find_evidence_problems(*arguments)
    old_rules = (iterate_paid_answers, step_search.count_disjoint_parts)
    assert find_evidence_problems(*arguments, *old_rules) == []


def test_rounds_of_version_5_are_verified_by_the_old_rule(monkeypatch):
    monkeypatch.setattr("hearthline.operations.record_checks.count_disjoint_parts", lambda *_: 8)
    histories = (read_history(version, name) for version, name in HISTORIES if version == 5)
    assert any(
        "step votes, expected" in problem
        for item in histories
        for problem in list_history_problems(item.genesis_json, item.records, item.jobs)
    )
