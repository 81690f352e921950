"""Worker results that are built ahead of finality."""

from hearthline.bench.simulation import world
from hearthline.protocol import machine as machine_module
from hearthline.protocol.records import compute_body_digest
from hearthline.protocol.rounds import finality
from tests.support.simulation import create_pool


def test_results_built_during_the_step_search_give_the_same_record(monkeypatch):
    records, late_build_counts = [], []
    build_worker_results = finality.build_worker_results

    def record_late_build(round_):
        late_build_counts[-1] += 1
        return build_worker_results(round_)

    monkeypatch.setattr(finality, "build_worker_results", record_late_build)
    for dispatch_ms in (0, 10**9):
        monkeypatch.setattr(machine_module, "STEP_DISPATCH_MS", dispatch_ms)
        late_build_counts.append(0)
        pool = create_pool(7)
        pool.start_round(world.build_keys("worker", 8))
        records.append(pool.run_until_final())
    assert late_build_counts == [0, 1]
    assert records[0] == records[1] and records[0].header.accepted_count
    assert compute_body_digest(records[0].body) == records[0].header.body_digest
