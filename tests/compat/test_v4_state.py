"""Checkpoints and log records of versions 2 to 4 become the live state."""

from collections import Counter
from contextlib import closing

import msgspec
import pytest

from devtools.pay_study import HONEST_WORK
from devtools.recorded_logs import read_fixture
from devtools.simulation import world
from hearthline.compat.conversion import convert_value, remove_dropped_settings
from hearthline.compat.replay import load_state
from hearthline.compat.v4 import parameters as frozen_parameters
from hearthline.compat.v4.records import decode_record
from hearthline.coordinator.database import Database
from hearthline.coordinator.formats import Checkpoint, FrozenBatch, Proposal, Snapshot
from hearthline.coordinator.replica import OutdatedRoundError, Replica
from hearthline.coordinator.replication.log import LOG_START, LogPosition, chain_record
from hearthline.protocol.entries import SetPaused, SetProtocolVersion
from hearthline.protocol.genesis import compute_pool_id
from hearthline.protocol.pool_state import decode_state
from hearthline.protocol.version import PROTOCOL_VERSION
from tests.coordinator.test_replica import append_batch
from tests.support.stored_histories import (
    continue_history,
    list_history_problems,
    read_history,
)


class StoredBatch(msgspec.Struct):
    writer_version: int
    time_ms: int
    entries: list[bytes]
    is_stored: bool  # its entry is an accepted payout address or settlement

    def apply_to(self, replay):
        entries = list(map(msgspec.Raw, self.entries))
        return replay.apply_batch(self.writer_version, self.time_ms, entries)


class StoredSequence(msgspec.Struct):
    """Random entries for a paused pool, with their results in the state machine of 0.4.0."""

    checkpoint: bytes
    batches: list[StoredBatch]
    expected_checkpoint: bytes
    resume_batch: StoredBatch
    drawn_keys: tuple[str, ...]  # of the round that `resume_batch` opened, if any


def test_every_checkpoint_position_gives_the_same_state():
    sequences = read_fixture("operator-entries-0.4.0", list[StoredSequence])
    assert 0 < sum(bool(item.drawn_keys) for item in sequences) < len(sequences)
    for sequence in sequences:
        _, replay = load_state(sequence.checkpoint)
        for batch in sequence.batches:
            assert len(batch.apply_to(replay)) == batch.is_stored
        assert replay.pool == load_state(sequence.expected_checkpoint)[0]
        sequence.resume_batch.apply_to(replay)
        assert replay.drawn_keys == sequence.drawn_keys
        assert replay.has_opened_round == bool(sequence.drawn_keys)


@pytest.mark.parametrize(
    ("version", "name"),
    [(2, "collusion"), (3, "collusion"), (3, "ledger"), (4, "collusion"), (4, "ledger")],
)
def test_pending_pay_and_unfinished_audits_continue_and_verify(version, name):
    history = read_history(version, name)
    accounts = load_state(history.checkpoint)[1].state.vesting.accounts.values()
    assert any(item.progress and item.progress.auditors for item in accounts)
    study = continue_history(history)
    workers = world.build_keys("worker", 30 if name == "ledger" else 60)
    false_keys = {*workers[1::5]} if name == "ledger" else {*workers[::5], *workers[1::20]}
    study.run_round({key: HONEST_WORK for key in workers if key not in false_keys})
    machine = study.pool.machine
    assert decode_state(machine.get_checkpoint()) == machine.pool
    study.run_remaining_audits()
    old_records = list(map(decode_record, history.records))
    records, balances = [*old_records, *study.records], Counter()
    for record in records:
        balances.update({item.commit.key: item.reward for item in record.body.updates})
        for item in record.body.transfers:
            released = getattr(item, "released", 0)
            balances[item.key] += item.refunded + released - item.vested - item.forfeited
            assert not item.forfeited or item.key in false_keys
    assert not any(balances.values())
    paid_amount = sum(item.header.vested_amount + item.header.validator_reward for item in records)
    assert machine.get_status().spent_amount == paid_amount
    old_batches = {batch for item in old_records for batch in item.body.score_batches}
    old_batches |= {item.body.step_batch for item in old_records}
    first = study.records[0].body
    assert old_batches.isdisjoint([*first.score_batches, first.step_batch])
    encoded = [*history.records, *map(msgspec.json.encode, study.records)]
    assert list_history_problems(history.genesis_json, encoded) == []


def test_keys_that_passed_the_audit_of_a_full_shard_are_vetted():
    history = read_history(4, "collusion")
    vetted_keys = load_state(history.checkpoint)[1].state.established.list_audited_keys()
    study, workers = continue_history(history), world.build_keys("worker", 60)
    updates = study.run_round(dict.fromkeys(workers, HONEST_WORK)).body.updates
    assert {item.commit.key for item in updates if item.standing == "eligible"} == vetted_keys
    assert 0 < len(vetted_keys) < len(updates)
    encoded = [*history.records, *map(msgspec.json.encode, study.records)]
    assert list_history_problems(history.genesis_json, encoded) == []


def test_verify_follows_a_pending_amount_across_the_upgrade():
    history = read_history(4, "collusion")
    study = continue_history(history)
    for account in study.pool.machine.pool.vesting.accounts.values():
        account.next_tranche.amount += 1000
        study.pool.machine.pool.vesting.pending_amount += 1000
    study.run_round({})
    encoded = [*history.records, *map(msgspec.json.encode, study.records)]
    assert "is pending" in " ".join(list_history_problems(history.genesis_json, encoded))


def test_waiver_after_an_upgrade_vests_no_later_round_and_finally_everything():
    history = read_history(3, "collusion")
    ledger, covered_amounts = load_state(history.checkpoint)[0].vesting, Counter()
    assert ledger.pending_amount
    for record in map(decode_record, history.records):
        covered_amounts.update({item.commit.key: item.reward for item in record.body.updates})
        for _ in range(3):  # once for each tranche
            ledger.start_audits(list(ledger.accounts))
            for transfer in ledger.waive_audits(record.header.round_number):
                covered_amounts[transfer.key] -= transfer.vested
        assert min(covered_amounts.values()) >= 0
    assert not ledger.pending_amount


@pytest.fixture(params=[2, 3, 4, 5])
def replica(request, tmp_path):
    """A replica at the last checkpoint of an earlier release, whose pool is not paused."""
    history = read_history(request.param, "collusion")
    with closing(Database(tmp_path / "database", compute_pool_id(history.genesis_json))) as db:
        replica = Replica(history.genesis_json, history.secret, db)
        checkpoint = Checkpoint(LogPosition(9, LOG_START.digest), 4, history.checkpoint, {})
        replica.apply_snapshot(Snapshot(checkpoint, [], []))
        yield replica


def append_frozen_batch(replica, *entries, final_round_number=4):
    state = replica.machine.pool
    batch = FrozenBatch(
        format_version=2,
        protocol_version=state.protocol_version,
        time_ms=state.time_ms + 1,
        writer="peer",
        origin=None,
        final_round_number=final_round_number,
        header_digest=state.previous_digest,
        proposals=[Proposal("id", entries)],
    )
    replica.apply_records([chain_record(replica.position, msgspec.json.encode(batch))])


def test_paused_pool_opens_a_round_only_after_its_upgrade(replica):
    previous_digest = replica.machine.pool.previous_digest
    append_frozen_batch(replica, SetPaused(True))
    append_batch(replica, proposals=[Proposal("id", [SetPaused(False)])])
    assert "pool upgrade" in replica.get_status().waiting_for
    upgrade = [SetProtocolVersion(PROTOCOL_VERSION), SetPaused(False)]
    append_batch(replica, proposals=[Proposal("id", upgrade)])
    opening = replica.machine.get_opening()
    assert (opening.round_number, opening.previous_digest) == (5, previous_digest)


def test_round_of_an_earlier_release_is_never_continued(replica):
    message = rf"round 5 was opened by release 0\.{replica.machine.pool.protocol_version}\.0"
    for append in (append_frozen_batch, append_frozen_batch, append_batch):
        with pytest.raises(OutdatedRoundError, match=message):
            append(replica)
    assert replica.position.index == 9


def test_restore_skips_an_open_round_with_its_batches_but_no_final_round(replica):
    replica.skips_outdated_round = True
    round_count = replica.machine.pool.remaining_round_count
    for _ in range(2):
        append_frozen_batch(replica)
    state = replica.machine.pool
    assert (state.next_round_number, state.remaining_round_count) == (6, round_count - 1)
    with pytest.raises(OutdatedRoundError):
        append_frozen_batch(replica, final_round_number=5)


def test_conversion_ignores_dropped_fields_and_uses_the_defaults_of_new_ones():
    class Row(msgspec.Struct):
        gain: int
        added: int = 7

    class Config(msgspec.Struct, forbid_unknown_fields=True):
        mode: str

    assert convert_value([frozen_parameters.Measurement(1, 2)], tuple[Row, ...]) == (Row(2, 7),)
    assert convert_value(frozen_parameters.ScoringConfig(revision=2), Config) == Config("bounded")


def test_only_settings_of_earlier_releases_are_dropped():
    table = {"momentum": 1, "typo": 2, "scoring": {"revision": 2, "mode": "exact"}}
    assert remove_dropped_settings(table) == ["scoring.revision"]
    assert table == {"momentum": 1, "typo": 2, "scoring": {"mode": "exact"}}
