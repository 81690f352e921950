"""The stored records and checkpoints of version 5, which every later release must open."""

import msgspec
import pytest

from devtools.pay_study import HONEST_WORK
from devtools.recorded_logs import read_fixture
from devtools.simulation import world
from hearthline.compat import views
from hearthline.operations.record_checks import StoredRecord
from tests.compat.test_v4_records import LogDigests
from tests.support.stored_histories import (
    HISTORIES,
    continue_history,
    list_history_problems,
    read_history,
)


def test_stored_rounds_cover_the_rare_paths():
    histories = (read_history(*item) for item in HISTORIES if item[0] == 5)
    records = [views.decode_record(data) for history in histories for data in history.records]
    amounts = ["vested", "forfeited", "refunded", "deferred", "released"]
    fields = ["jury_count", "abandon_reason", "fallback_reason"]
    for field in fields + [f"{name}_amount" for name in amounts]:
        assert any(getattr(record.header, field) for record in records), field
    assert {record.header.job_number for record in records} == {1, 2}
    assert any(result.slashed for record in records for result in record.body.validators)


@pytest.mark.parametrize("name", [name for version, name in HISTORIES if version == 5])
def test_stored_rounds_are_those_of_the_recorded_logs(name):
    digests = read_fixture(f"logs-5/{name}", LogDigests).digests
    records = map(StoredRecord, read_history(5, name).records)
    assert [record.header_digest for record in records] == [item[0] for item in digests]


@pytest.mark.parametrize("name", ["collusion", "ledger"])
def test_checkpoint_continues_until_its_pending_pay_is_audited(name):
    history = read_history(5, name)
    study = continue_history(history)
    assert study.pool.machine.get_status().pending_amount
    study.run_round(dict.fromkeys(world.build_keys("later", 4), HONEST_WORK))
    study.run_remaining_audits()
    headers = [views.decode_record(data).header for data in history.records]
    headers += [record.header for record in study.records]
    status = study.pool.machine.get_status()
    assert status.pending_amount == status.deferred_amount == 0
    assert status.spent_amount == sum(
        item.vested_amount + item.validator_reward for item in headers
    )
    encoded = [*history.records, *map(msgspec.json.encode, study.records)]
    assert list_history_problems(history.genesis_json, encoded, history.jobs) == []
