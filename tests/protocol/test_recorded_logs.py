"""A log determines its rounds. Once a version is released, its recorded logs fix its rules."""

from devtools.recorded_logs import SCENARIOS, RecordedLog, replay_log


def test_replay_of_a_log_gives_its_last_header():
    pool = SCENARIOS["operations"]()
    records, digests = replay_log(RecordedLog(pool.genesis_json, pool.secret, pool.log))
    assert [record.header.round_number for record in records] == [1, 2, 5]
    assert digests[-1][0] == pool.machine.pool.previous_digest
