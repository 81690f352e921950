"""A log determines its rounds. Once a version is released, its recorded logs fix its rules."""

import msgspec
import pytest

from devtools.recorded_logs import SCENARIOS, RecordedLog, read_fixture, replay_log
from hearthline.protocol.version import PROTOCOL_VERSION
from tests.support.stored_histories import read_history


def test_replay_of_a_log_gives_its_last_header():
    pool = SCENARIOS["operations"]()
    records, digests = replay_log(RecordedLog(pool.genesis_json, pool.secret, pool.log))
    assert [record.header.round_number for record in records] == [1, 2, 5]
    assert digests[-1][0] == pool.machine.pool.previous_digest


@pytest.mark.parametrize("name", SCENARIOS)
def test_recorded_log_gives_its_recorded_digests_and_records(name):
    log = read_fixture(f"logs-{PROTOCOL_VERSION}/{name}", RecordedLog)
    records, digests = replay_log(log)
    assert digests and digests == log.digests
    assert list(map(msgspec.json.encode, records)) == read_history(PROTOCOL_VERSION, name).records
