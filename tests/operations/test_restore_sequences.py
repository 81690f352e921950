"""Without a log archive, no sequence of backup, restore, upgrade and settle pays twice or brings
back a secret.
"""

import asyncio
import contextlib
import random
import shutil
from collections import Counter

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.client.accounts import retire_validator
from hearthline.coordinator.archive import Archive
from hearthline.coordinator.database import DATABASE_FILE_NAME, Database
from hearthline.coordinator.formats import Checkpoint
from hearthline.coordinator.replication.log import LOG_START
from hearthline.coordinator.restore import HeldOutPolicy, LostHistory, rebase_database
from hearthline.operations import backup
from hearthline.operations.administration import apply_assignments, register_validator
from hearthline.operations.connection import connect_operator
from hearthline.operations.restore import RestoreOptions, restore_pool
from hearthline.operations.settlement import settle_vested_rewards
from hearthline.operations.storage_tokens import rotate_storage_token
from hearthline.operations.transfer_checks import PendingAmounts
from hearthline.operations.upgrade import upgrade_pool
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.segments import (
    SegmentRecord,
    find_segment_record,
    mark_lost_withdrawals,
    stamp_data_source,
    write_segment_record,
)
from hearthline.pool.settlement_files import find_last_settlement_file, read_settlement_files
from hearthline.protocol import entries
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.operator_entries import process_operator_entry
from hearthline.protocol.scoring.measurements import ScoringConfig
from hearthline.protocol.version import PROTOCOL_VERSION
from tests.coordinator.test_settlements import set_addresses
from tests.support.operations import invoke_json
from tests.support.simulation import create_pool
from tests.support.synthetic_pool import (
    SECRET,
    TEST_PARAMETERS,
    build_submission,
    create_synthetic_pool,
    derive_key,
    run_scripted_validator,
    start_cluster,
)

ROUND_REWARD = 10**9
PARAMETERS = replace(
    TEST_PARAMETERS,
    commit_window_ms=500,
    quorum_size=3,
    replays_per_validator=7,  # too few to audit all workers in their round
    round_reward=ROUND_REWARD,
    total_budget=4 * ROUND_REWARD,
    full_reward_worker_count=1,  # every round is diluted, so forfeits are refunded
    scoring=ScoringConfig(gradient_batch_count=1),
)
WORKERS = [derive_key("worker", index) for index in range(8)]
HONEST_COUNT = 4  # the other workers fail every audit


def create_old_pool(path, version, claimed_amount=0):
    """Return a paused pool of `version` with one round, whose pay is pending, and its record."""
    genesis = create_synthetic_pool(path, parameters=PARAMETERS).genesis
    stakes = {get_public_key(derive_key("validator", index)): 10**9 for index in range(4)}
    segment = replace(genesis.data, held_out_batch_count=10**6)
    genesis = replace(genesis, stakes=stakes, data=segment)
    (path / "genesis.json").write_bytes(world.encode_genesis(genesis))
    write_segment_record(path, SegmentRecord(segment, b"", 0, (), ""))
    stamp_data_source(path)
    pool, simulation = PoolDirectory(path), create_pool(4)
    machine = simulation.machine = StateMachine(pool.genesis_json, SECRET)
    simulation.secret = SECRET
    windows = {"commit_window_ms": 12_000, "reveal_window_ms": 12_000}  # in simulated time
    parameters = replace(PARAMETERS, replays_per_validator=2, **windows)  # most pay stays pending
    simulation.propose_entry(entries.SetParameters(parameters))
    keys = list(map(get_public_key, WORKERS))
    simulation.start_round(keys, dict.fromkeys(keys[HONEST_COUNT:], "copy"))
    record = simulation.run_until_final()
    changes = [
        entries.SetParameters(PARAMETERS),
        entries.SetStorageNodes(pool.config.storage_nodes),
    ]
    machine.apply_batch(entries.Batch(0, [entries.SetPaused(True), *changes]))
    machine.pool.progress.claimed_amount += claimed_amount
    machine.pool.protocol_version = version  # as after the conversion of an earlier checkpoint
    (directory := pool.get_node_directory("coordinator-0")).mkdir(parents=True)
    with contextlib.closing(Database(directory / DATABASE_FILE_NAME, pool.pool_id)) as database:
        Archive(database).add_round(record)
        database.set_checkpoint(Checkpoint(LOG_START, 1, machine.get_checkpoint(), {}))
        database.flush_changes()
    return pool, record


def list_batches(record):
    return {*record.body.score_batches, record.body.step_batch} - {None}


class Operator:
    """Runs the operator's commands, and remembers what all histories of the pool have issued."""

    def __init__(self, cluster, first_record, rng):
        self.cluster, self.client, self.rng = cluster, cluster.client, rng
        self.records, self.backup_paths = [first_record], []
        self.revoked_tokens, self.refusal_count = set(), 0
        self.paid_through_round, self.stakes, self.seen_round_number = 0, {}, 0

    async def run_operation(self, operation, *arguments):
        pool = PoolDirectory(self.cluster.pool.path)
        async with connect_operator(pool, timeout_s=240) as connection:
            return await operation(connection, pool, *arguments)

    async def upgrade_pool(self):
        await self.run_operation(upgrade_pool)

    async def run_round(self, worker_count=0):
        await self.upgrade_pool()
        status = await self.client.get_status()
        if status.stop_reason and not status.pending_amount:
            return
        if worker_count and not status.stop_reason:
            await self.cluster.run_round(worker_count)
        else:
            await self._run_audit_round()
        for header in await self.client.get_headers(status.round_number + 1):
            record = await self.client.get_record(header.round_number)
            assert header.round_number > self.records[-1].header.round_number  # which sets the seed
            last_batch = max(set().union(*map(list_batches, self.records)))
            assert all(batch > last_batch for batch in list_batches(record))
            self.records.append(record)

    async def _run_audit_round(self):
        cluster = self.cluster
        number = (await cluster.open_round(PARAMETERS.commit_window_ms)).round_number
        async with asyncio.TaskGroup() as group:
            for key in cluster.validator_keys:
                group.create_task(run_scripted_validator(self.client, cluster.pool, key, number))
            await cluster.close_commits()
            await cluster.finish_round()

    async def run_audits(self):
        for _ in range(100):
            if not (await self.client.get_status()).pending_amount:
                return
            await self.run_round()
        pytest.fail("pay is still pending after 100 rounds")

    async def create_backup(self):
        path = self.cluster.pool.path.with_name(f"backup-{len(self.backup_paths)}")
        await self.run_operation(backup.create_backup, path)
        self.backup_paths.append(path)

    async def restore_backup(self, index=None, confirms_stakes=True, **options):
        """Lose the coordinator's disk and the current pool.toml, and restore a backup."""
        pool = self.cluster.pool
        path = self.rng.choice(self.backup_paths) if index is None else self.backup_paths[index]
        if (directory := pool.get_node_directory("coordinator-0")).exists():
            self.stakes = await self.client.get_stakes()
            number = (await self.client.get_status()).round_number
            self.seen_round_number = max(self.seen_round_number, number)
            self.cluster.processes.kill_node("coordinator-0")
            shutil.rmtree(directory)
        pool.config_path.unlink(missing_ok=True)
        # An operator who is unsure of the last round gives a higher one.
        last_round = self.records[-1].header.round_number + self.rng.choice([0, 1, 20])
        options = {"last_opened_round": max(last_round, self.seen_round_number)} | options
        result = await restore_pool(pool.path, RestoreOptions(path, **options))
        self.seen_round_number = result.next_round_number
        assert result.next_round_number > self.records[-1].header.round_number
        self.cluster.processes.restart_node("coordinator-0")
        if confirms_stakes:
            keys = tuple(key for key, stake in self.stakes.items() if not stake.release_round)
            await self.client.append_entries([entries.ConfirmStakes(keys)])
        assert self.revoked_tokens.isdisjoint(await self._list_tokens())

    async def rotate_token(self):
        self.revoked_tokens.update(await self._list_tokens())
        await self.run_operation(rotate_storage_token, "storage-0")
        assert self.revoked_tokens.isdisjoint(await self._list_tokens())

    async def _list_tokens(self):
        (node,) = (await self.client.get_pool()).storage_nodes
        return [node.token_version, (await self.client.get_storage_keys()).peer_token]

    def sum_exported_amounts(self):
        """Return what an export of the rounds up to `paid_through_round` has paid each key."""
        amounts = Counter()
        for record in self.records:
            if record.header.round_number <= self.paid_through_round:
                amounts.update({result.key: result.reward for result in record.body.validators})
                for transfer in record.body.transfers:
                    amounts[transfer.key] += transfer.vested
        return amounts

    async def settle_rewards(self):
        pool = self.cluster.pool
        await set_addresses(self.cluster, [*self.cluster.validator_keys, *WORKERS[:HONEST_COUNT]])
        try:
            await self.run_operation(
                settle_vested_rewards, self.paid_through_round, find_last_settlement_file(pool)
            )
        except HearthlineError as error:
            assert "more than total_budget" in str(error)
            self.refusal_count += 1
        paid_amounts = self.sum_exported_amounts()
        for settlement in read_settlement_files(pool, 1):
            if not settlement.is_paid:  # which only bounds what exports of ranges have paid
                paid_amounts.update({item.key: item.amount for item in settlement.payments})
        assert paid_amounts.total() <= PARAMETERS.total_budget
        self.awarded_amount = sum(record.header.worker_reward for record in self.records)
        self.paid_amount = sum(paid_amounts[get_public_key(key)] for key in WORKERS)
        assert self.paid_amount <= self.awarded_amount
        results = [result for record in self.records for result in record.body.validators]
        for key in map(get_public_key, self.cluster.validator_keys):
            assert paid_amounts[key] <= sum(item.reward for item in results if item.key == key)

    async def finish_history(self):
        await self.run_audits()
        await self.settle_rewards()
        pending = PendingAmounts()
        for header in await self.client.get_headers():
            assert pending.add_round(await self.client.get_record(header.round_number)) == []


@pytest.fixture
def start_operator(tmp_path, monkeypatch):
    async def list_no_blobs(*_):  # the scripted nodes store no blobs
        return []

    def build_work(pool_id, opening, index, _):
        return build_submission(
            pool_id, opening, index, "update" if index < HONEST_COUNT else "copy"
        )

    monkeypatch.setattr(backup, "_list_required_models", list_no_blobs)
    monkeypatch.setattr(backup, "fetch_missing_data", list_no_blobs)
    monkeypatch.setattr("tests.support.synthetic_pool.build_submission", build_work)

    @contextlib.asynccontextmanager
    async def start_pool(version=PROTOCOL_VERSION, seed=0, claimed_amount=0):
        pool, record = create_old_pool(tmp_path / "pool", version, claimed_amount)
        async with start_cluster(pool) as cluster:
            operator = Operator(cluster, record, random.Random(seed))
            await operator.create_backup()
            yield operator
            await operator.finish_history()

    return start_pool


@pytest.mark.parametrize("seed", range(8))
async def test_random_sequence(start_operator, seed):
    async with start_operator(version=(3, PROTOCOL_VERSION)[seed % 2], seed=seed) as operator:
        weights = {
            (lambda: operator.run_round(len(WORKERS))): 3,
            operator.run_round: 1,
            operator.run_audits: 2,
            operator.settle_rewards: 3,
            operator.create_backup: 2,
            operator.restore_backup: 3,
            operator.upgrade_pool: 1,
            operator.rotate_token: 1,
        }
        for run_step in operator.rng.choices(list(weights), list(weights.values()), k=16):
            await run_step()


@pytest.mark.parametrize("is_settled", [False, True])
async def test_refund_of_a_lost_round_is_paid_exactly_once(start_operator, is_settled):
    async with start_operator() as operator:
        for _ in range(2):
            await operator.run_audits()
            if is_settled:
                await operator.settle_rewards()
            await operator.restore_backup()
    assert any(record.header.refunded_amount for record in operator.records)
    assert 0 <= operator.awarded_amount - operator.paid_amount <= len(WORKERS)  # by rounding


async def test_settlement_file_of_a_second_restore_takes_no_later_pay(start_operator, tmp_path):
    async with start_operator() as operator:
        directory = operator.cluster.pool.path / "settlements"
        await operator.run_audits()
        await operator.create_backup()
        await operator.run_round(HONEST_COUNT)
        await operator.run_audits()
        await operator.settle_rewards()
        directory.rename(tmp_path / "settlements")
        await operator.restore_backup(1)
        await operator.run_round(HONEST_COUNT)
        await operator.run_audits()
        await operator.create_backup()
        (tmp_path / "settlements").rename(directory)
        await operator.restore_backup(2)
        spent_amount = (await operator.client.get_status()).spent_amount
    paid_amounts = (item.total_amount for item in read_settlement_files(operator.cluster.pool, 1))
    assert spent_amount >= sum(paid_amounts)
    forfeited_amount = sum(record.header.forfeited_amount for record in operator.records)
    refunded_amount = sum(record.header.refunded_amount for record in operator.records)
    assert operator.paid_amount == operator.awarded_amount - forfeited_amount + refunded_amount


async def test_restore_continues_beyond_the_restore_of_an_older_backup(start_operator):
    async with start_operator() as operator:
        await operator.run_audits()  # these rounds use no batch, but a restore skips theirs
        await operator.create_backup()
        for index, options in enumerate([{"last_opened_round": 2000}, {}]):
            await operator.restore_backup(index, **options)
            await operator.run_round(len(WORKERS))


async def test_restore_counts_a_change_after_the_restore_of_an_older_backup(start_operator):
    async with start_operator() as operator:
        await operator.run_round()
        await operator.create_backup()
        await operator.restore_backup(0)
        await operator.run_operation(apply_assignments, ["gradient_batch_count=16"])
        await operator.run_round(len(WORKERS))
        await operator.restore_backup(1)
        await operator.run_round(len(WORKERS))


async def test_two_histories_cannot_both_be_paid_from_one_budget(start_operator):
    async with start_operator() as operator:
        for index in (0, 1):
            while not (await operator.client.get_status()).stop_reason:
                await operator.run_round(HONEST_COUNT if index else 1)
            await operator.run_audits()
            await (operator.settle_rewards() if index else operator.create_backup())
            await operator.restore_backup(index)
    assert operator.refusal_count == 1


async def test_restore_revives_no_token_and_pauses_the_pool(start_operator):
    async with start_operator() as operator:
        await operator.cluster.change_parameters(commit_window_ms=10**6)
        await operator.client.append_entries([entries.SetPaused(False)])
        await operator.create_backup()
        for _ in range(2):
            await operator.rotate_token()
            await operator.restore_backup(1)
            assert (await operator.client.get_status()).is_paused


async def test_restore_keeps_a_later_retirement(start_operator):
    async with start_operator() as operator:
        key = get_public_key(operator.cluster.validator_keys[0])
        await operator.client.append_entries([entries.RetireValidator(key)])
        await operator.restore_backup(confirms_stakes=False)
        stakes = await operator.client.get_stakes()
        assert stakes[key].release_round
        assert not any(stake.amount for stake in stakes.values())
        await operator.client.append_entries([entries.SetPaused(False)])
        assert "confirm-stakes" in (await operator.client.get_status()).waiting_for
        await operator.client.append_entries([entries.SetPaused(True)])

        path, other_keys = operator.cluster.pool.path, stakes.keys() - {key}
        await asyncio.to_thread(invoke_json, "pool", "confirm-stakes", path, *other_keys)
        await operator.run_round()
        assert set(operator.records[-1].body.opening.validators) == other_keys
        await operator.client.append_entries([entries.RetireValidator(key)])
        await operator.create_backup()
        await operator.restore_backup(1)
        assert (await operator.client.get_stakes())[key].amount == 0


async def test_restore_revokes_a_retired_stake_that_the_open_round_can_slash(start_operator):
    async with start_operator() as operator:
        key = get_public_key(operator.cluster.validator_keys[0])
        await operator.cluster.open_round(10**6)
        await operator.client.append_entries([entries.RetireValidator(key)])
        stake = (await operator.client.get_stakes())[key]
        await operator.create_backup()
        await operator.restore_backup(1)
        assert (await operator.client.get_stakes())[key].amount == 0
        await operator.client.append_entries([entries.ConfirmStakes((key,))])
        assert (await operator.client.get_stakes())[key] == stake


async def test_leave_before_the_confirmation_takes_effect(start_operator):
    async with start_operator() as operator:
        await operator.restore_backup(confirms_stakes=False)
        client, signing_key = operator.client, operator.cluster.validator_keys[0]
        key = (await retire_validator(client, signing_key, False)).key
        await client.append_entries([entries.ConfirmStakes(tuple(await client.get_stakes()))])
        stake = (await client.get_stakes())[key]
        assert stake.release_round and stake.amount == operator.stakes[key].amount


async def test_unconfirmed_stakes_count_toward_the_quorum_of_a_newcomer(start_operator):
    async with start_operator() as operator:
        await operator.restore_backup(confirms_stakes=False)
        await operator.cluster.change_parameters(quorum_size=2)
        with pytest.raises(HearthlineError, match="majority of 5 validators"):
            await operator.run_operation(
                lambda connection, _: register_validator(connection, 64 * "d")
            )
        await operator.client.append_entries([entries.ConfirmStakes(tuple(operator.stakes))])


async def test_deposit_id_of_another_staked_key_is_refused(start_operator):
    async with start_operator() as operator:
        first_key, second_key, *_ = await operator.client.get_stakes()
        command = ("pool", "register-validator", operator.cluster.pool.path, "--deposit-id=1")
        await asyncio.to_thread(invoke_json, *command, first_key)
        with pytest.raises(HearthlineError, match=f"another key, {first_key}"):
            await asyncio.to_thread(invoke_json, *command, second_key)


async def test_restore_without_the_record_of_changes_reuses_no_batch(start_operator):
    async with start_operator() as operator:
        pool = operator.cluster.pool
        await operator.cluster.change_parameters(scoring=ScoringConfig(gradient_batch_count=16))
        await operator.run_round(len(WORKERS))
        with pytest.raises(HearthlineError, match="--last-opened-round"):
            await operator.restore_backup(0, last_opened_round=None)
        await operator.restore_backup(0)
        await operator.client.append_entries([entries.WithdrawData(0)])
        segment = replace(pool.genesis.data, held_out_root="1" * 64)
        await operator.client.append_entries([entries.AddData(segment)])
        await operator.run_round(len(WORKERS))
        assert operator.records[-1].body.score_batches[0] >= (1, 17)  # a lost round may have had it


async def test_restore_with_an_outdated_record_of_changes_reuses_no_batch(start_operator):
    async with start_operator() as operator:
        path = operator.cluster.pool.path / "usage-limits.json"  # as release 0.4.0 wrote it
        outdated = b'[{"round_number":1,"commit_window_ms":500,"gradient_batch_count":1}]'
        await operator.cluster.change_parameters(scoring=ScoringConfig(gradient_batch_count=16))
        await operator.run_round(len(WORKERS))
        path.write_bytes(outdated)
        await operator.restore_backup(0)
        await operator.run_round(len(WORKERS))


@pytest.mark.parametrize("is_refunded_again", [False, True])
async def test_refund_in_an_export_of_lost_rounds_is_not_paid_again(
    start_operator, is_refunded_again
):
    async with start_operator(version=3) as operator:
        await operator.run_audits()
        assert any(record.header.refunded_amount for record in operator.records)
        lost_count, paid_round = len(operator.records), operator.records[-1].header.round_number
        await operator.restore_backup(0)
        await operator.cluster.change_parameters(replays_per_validator=2)  # two audits per round
        await (operator.run_audits() if is_refunded_again else operator.run_round())
        new_records = operator.records[lost_count:]
        assert any(record.header.refunded_amount for record in new_records) == is_refunded_again
        operator.paid_through_round = paid_round
        # Each lost audit round counts as a `round_reward`. The original budget is still asserted.
        budget = PARAMETERS.total_budget + lost_count * ROUND_REWARD
        await operator.cluster.change_parameters(total_budget=budget)
        await operator.settle_rewards()
    _, *settlements = read_settlement_files(operator.cluster.pool, 1)
    paid_keys = {payment.key for settlement in settlements for payment in settlement.payments}
    assert paid_keys and paid_keys.isdisjoint(map(get_public_key, WORKERS))


@pytest.mark.parametrize("is_resumed_first", [False, True])
async def test_exports_of_lost_rounds_count_toward_the_budget(start_operator, is_resumed_first):
    async with start_operator(version=3) as operator:
        await operator.run_round()  # pays little, but counts as a `round_reward` once it is lost
        while not (await operator.client.get_status()).stop_reason:
            await operator.run_round(HONEST_COUNT)
        await operator.run_audits()
        operator.paid_through_round = operator.records[-1].header.round_number
        await operator.restore_backup(0)
        await operator.upgrade_pool()
        if is_resumed_first:
            await operator.run_round(HONEST_COUNT)
            await operator.run_audits()
        await operator.settle_rewards()
        assert "total_budget" in (await operator.client.get_status()).stop_reason
        assert operator.refusal_count == is_resumed_first
        await operator.restore_backup(0)
        assert (await operator.client.get_status()).spent_amount >= PARAMETERS.total_budget
    assert [item.is_paid for item in read_settlement_files(operator.cluster.pool, 1)] == [True]


@pytest.mark.parametrize("is_last_round_lost", [False, True])
async def test_newer_backup_does_not_repeat_exported_rounds(start_operator, is_last_round_lost):
    async with start_operator(version=3) as operator:
        await set_addresses(operator.cluster, [*operator.cluster.validator_keys, *WORKERS])
        await operator.run_round(HONEST_COUNT)
        await operator.run_audits()
        await operator.create_backup()
        if is_last_round_lost:
            await operator.run_round(HONEST_COUNT)
        operator.paid_through_round = operator.records[-1].header.round_number
        for index in (0, 1):
            await operator.restore_backup(index)
            await operator.upgrade_pool()
            await operator.cluster.change_parameters(total_budget=0)
            await operator.settle_rewards()
            assert not (await operator.client.get_settlement_history()).payable_amount
    assert [item.is_paid for item in read_settlement_files(operator.cluster.pool, 1)] == [True]


async def test_second_restore_keeps_the_exports_of_lost_rounds(start_operator):
    async with start_operator(version=3) as operator:
        await operator.run_round(HONEST_COUNT)
        operator.paid_through_round = operator.records[-1].header.round_number
        await operator.restore_backup(0)
        backup_amount = (await operator.client.get_status()).spent_amount
        await operator.run_round()
        await operator.settle_rewards()
        await operator.restore_backup(0)
        assert (await operator.client.get_status()).spent_amount >= backup_amount + ROUND_REWARD
    exported_amounts = operator.sum_exported_amounts()
    assert operator.paid_amount == sum(exported_amounts[get_public_key(key)] for key in WORKERS)


async def test_refused_assignment_leaves_the_pool_at_its_version(start_operator):
    async with start_operator(version=3) as operator:
        with pytest.raises(HearthlineError, match="has not opened"):
            await operator.run_operation(upgrade_pool, ["last_waived_round=999"])
        with pytest.raises(HearthlineError, match="exceeds total_budget"):
            await operator.run_operation(upgrade_pool, ["round_reward=71", "total_budget=70"])
        assert (await operator.client.get_status()).protocol_version == 3


async def test_restore_does_not_repeat_a_settlement_reported_after_the_backup(start_operator):
    def interrupt_report(_):
        raise BrokenPipeError

    async with start_operator() as operator:
        await set_addresses(operator.cluster, operator.cluster.validator_keys)
        await operator.run_round(len(WORKERS))
        with pytest.raises(BrokenPipeError):
            await operator.run_operation(settle_vested_rewards, 0, None, interrupt_report)
        await operator.create_backup()
        assert (await operator.run_operation(settle_vested_rewards)).settlement.number == 1
        await operator.restore_backup(1, is_planned_move=True, confirms_stakes=False)
        assert (await operator.run_operation(settle_vested_rewards, None, 1)).settlement is None


async def test_backup_with_another_settlement_of_a_paid_number_is_refused(start_operator):
    async with start_operator() as operator:
        await set_addresses(operator.cluster, operator.cluster.validator_keys)
        await operator.run_round(len(WORKERS))
        await operator.create_backup()
        await operator.run_round(len(WORKERS))
        last_round = operator.records[-1].header.round_number
        await operator.client.append_entries([entries.RecordSettlement(1, last_round)])
        await operator.create_backup()
        await operator.restore_backup(1, is_planned_move=True, confirms_stakes=False)
        assert (await operator.run_operation(settle_vested_rewards, 0, 0)).is_new
        with pytest.raises(HearthlineError, match="differs from the backup's settlement 1"):
            await operator.restore_backup(2, is_planned_move=True, confirms_stakes=False)
        await operator.restore_backup(1, is_planned_move=True, confirms_stakes=False)
        assert (await operator.run_operation(settle_vested_rewards, None, 1)).settlement is None


@pytest.mark.parametrize("is_rolled_back", [False, True])
async def test_upgrade_after_a_rollback_skips_batches_of_added_segments(tmp_path, is_rolled_back):
    pool, _ = create_old_pool(tmp_path / "pool", 3)
    segment = replace(pool.genesis.data, held_out_root="1" * 64)
    if is_rolled_back:
        (pool.path / "first-upgrade-round").write_text("1\n")
    path = pool.get_node_directory("coordinator-0") / DATABASE_FILE_NAME
    history = LostHistory(11, keeps_credentials=True, held_out_policy=HeldOutPolicy.NO_LATER_DATA)
    state = rebase_database(pool, path, history)
    async with start_cluster(pool) as cluster:
        await cluster.client.append_entries([entries.AddData(segment)])
        before = await cluster.client.count_unused_batches()
        async with connect_operator(pool) as connection:
            await upgrade_pool(connection, pool)
        after = await cluster.client.count_unused_batches()
    assert state.lost_rounds == ((2, 11),)
    assert (before[0] - after[0], before[1] - after[1]) == (0, 650 * is_rolled_back)
    assert int((pool.path / "first-upgrade-round").read_text()) == (1 if is_rolled_back else 11)


@pytest.mark.parametrize("factors", [(0.1,), (3, 0.1)])
def test_lost_exports_count_at_the_highest_round_reward(tmp_path, factors):
    pool, _ = create_old_pool(tmp_path / "pool", PROTOCOL_VERSION)
    path = pool.get_node_directory("coordinator-0") / DATABASE_FILE_NAME
    state = rebase_database(pool, path, LostHistory(11))
    for factor in factors:
        parameters = replace(PARAMETERS, round_reward=int(factor * ROUND_REWARD), total_budget=0)
        assert process_operator_entry(state, entries.SetParameters(parameters)) is None
    spent_amount = state.progress.spent_amount + state.progress.reserved_amount
    assert process_operator_entry(state, entries.RecordSettlement(1, 3, is_paid=True)) is None
    assert state.progress.spent_amount - spent_amount == 2 * max(1, *factors) * ROUND_REWARD


def test_withdrawal_stays_lost_in_a_backup_from_before_its_repetition(tmp_path):
    pool_path, backup_path = tmp_path / "pool", tmp_path / "backup"
    segment = replace(create_pool(3).genesis.data, is_withdrawn=True)
    record = SegmentRecord(segment, b"", 1, (), "file")
    write_segment_record(pool_path, record)
    write_segment_record(backup_path, replace(record, is_withdrawal_lost=True))
    mark_lost_withdrawals(pool_path, backup_path)
    assert find_segment_record(pool_path, segment).excludes_documents


async def test_upgrade_sets_total_budget_before_it_checks_what_is_owed(start_operator):
    async with start_operator(version=3, claimed_amount=4 * ROUND_REWARD) as operator:
        with pytest.raises(HearthlineError, match="set at least"):
            await operator.upgrade_pool()
        await operator.run_operation(upgrade_pool, ["total_budget=0"])
        assert (await operator.client.get_status()).protocol_version == PROTOCOL_VERSION
