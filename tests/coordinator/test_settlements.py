"""No reward is paid twice: not by a repeated command, an overlapping export or a restore."""

import shutil
from collections import Counter

import pytest
from msgspec.structs import replace

from hearthline.client.accounts import change_payout_address, fetch_statement
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.coordinator.peers import Peers
from hearthline.coordinator.restore import (
    HeldOutPolicy,
    LostHistory,
    copy_database,
    rebase_database,
)
from hearthline.operations.connection import connect_operator
from hearthline.operations.settlement import settle_vested_rewards
from hearthline.pool.settlement_files import get_settlement_path
from hearthline.protocol.crypto import get_public_key
from hearthline.protocol.entries import VetWorkers
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.ledger import is_payment_valid
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import derive_key


async def settle_rewards(cluster, **options):
    async with connect_operator(cluster.pool, timeout_s=240) as connection:
        return await settle_vested_rewards(connection, cluster.pool, **options)


async def set_addresses(cluster, keys):
    for key in keys:
        await change_payout_address(cluster.client, key, "account")


async def get_vested_amounts(cluster, keys):
    accounts = [await cluster.client.get_account(get_public_key(key)) for key in keys]
    return Counter({account.key: account.vested for account in accounts})


async def back_up_database(cluster, path):
    await cluster.create_client("coordinator-0").get_headers()  # waits for the database
    peers = Peers(cluster.urls, cluster.pool.operator_token, cluster.session)
    await copy_database(cluster.pool, peers, "coordinator-0", path)


def restore_database(cluster, path, lost_number, keep_addresses):
    pool = cluster.pool
    keys = list(map(get_public_key, cluster.validator_keys))
    history = LostHistory(lost_number, keeps_credentials=keep_addresses, operator_keys=keys)
    rebase_database(pool, path, history._replace(held_out_policy=HeldOutPolicy.KEEP))
    for name in cluster.urls:
        cluster.processes.kill_node(name)
        shutil.rmtree(pool.get_node_directory(name))
    for name in cluster.urls:
        pool.get_node_directory(name).mkdir()
        shutil.copy(path, pool.get_node_directory(name) / DATABASE_FILE_NAME)
        cluster.processes.restart_node(name)


def get_amounts(settlement):
    return Counter({item.key: item.amount for item in settlement.payments if item.address})


async def test_settlement_is_repeated_until_a_command_has_reported_it(cluster):
    def interrupt_report(result):
        raise BrokenPipeError

    await cluster.run_round()
    await set_addresses(cluster, cluster.validator_keys[:2])
    with pytest.raises(BrokenPipeError):
        await settle_rewards(cluster, paid_through_round=0, report_result=interrupt_report)
    assert get_settlement_path(cluster.pool, 1).exists()  # a restore needs it
    await set_addresses(cluster, cluster.validator_keys[2:])
    results = [await settle_rewards(cluster) for _ in range(2)]
    assert [(item.settlement.number, item.is_new) for item in results] == [(1, False), (2, True)]
    assert (await settle_rewards(cluster)).settlement is None


async def test_each_vested_amount_is_paid_once_and_waits_for_its_address(cluster, monkeypatch):
    keys = cluster.validator_keys
    await cluster.run_round()
    await set_addresses(cluster, keys[:2])
    with monkeypatch.context() as patch:  # as if an earlier release had created the pool
        patch.setattr(cluster.pool, "genesis", replace(cluster.pool.genesis, format_version=4))
        with pytest.raises(HearthlineError, match="--paid-through-round"):
            await settle_rewards(cluster)
    first = (await settle_rewards(cluster)).settlement
    assert get_amounts(first) == await get_vested_amounts(cluster, keys[:2])
    assert all(is_payment_valid(first, payment) for payment in first.payments)
    assert first.carried_amount > 0
    assert (await settle_rewards(cluster, paid_through_round=0)).settlement is None

    await set_addresses(cluster, keys[2:])
    cluster.processes.restart_node("coordinator-0")
    second = (await settle_rewards(cluster)).settlement
    assert get_amounts(second) == await get_vested_amounts(cluster, keys[2:])
    number = (await cluster.run_round()).round_number
    get_settlement_path(cluster.pool, 2).unlink()  # as if the command had been interrupted
    repeated = await settle_rewards(cluster)
    assert (repeated.settlement, repeated.is_new) == (second, False)
    third = (await settle_rewards(cluster)).settlement
    paid = get_amounts(first) + get_amounts(second) + get_amounts(third)
    assert paid == await get_vested_amounts(cluster, keys)
    assert await get_refusal_code(cluster.client.get_settlement(1, number)) == "wrong_round"


async def test_first_settlement_omits_what_was_paid_from_a_range(cluster):
    keys = cluster.validator_keys
    await set_addresses(cluster, keys[:2])
    number = (await cluster.run_round()).round_number
    exported = await cluster.client.get_settlement(1, number)
    await set_addresses(cluster, keys[2:])
    await cluster.run_round()
    settlement = (await settle_rewards(cluster, paid_through_round=number)).settlement
    assert get_amounts(exported) + get_amounts(settlement) == await get_vested_amounts(
        cluster, keys
    )
    assert await cluster.client.get_settlement(1, number) == exported


async def test_restore_repeats_no_payment_and_no_export(replicated_cluster, tmp_path):
    cluster, pool, client = replicated_cluster, replicated_cluster.pool, replicated_cluster.client
    keys, backup_path = cluster.validator_keys, tmp_path / "backup"
    await set_addresses(cluster, keys)
    await cluster.run_round()
    await back_up_database(cluster, backup_path)
    lost_number = (await cluster.run_round()).round_number
    lost_settlement = (await settle_rewards(cluster, paid_through_round=0)).settlement

    restore_database(cluster, backup_path, lost_number, keep_addresses=True)
    assert await client.get_recorded_settlement(1) == lost_settlement
    history = await client.get_settlement_history()
    unpaid_amount = history.carried_amount + history.pending_amount
    assert (await client.get_status()).spent_amount == lost_settlement.total_amount + unpaid_amount
    with pytest.raises(HearthlineError, match="--last-settlement 1"):
        await settle_rewards(cluster)
    with pytest.raises(HearthlineError, match="would repeat the payments of settlement 2"):
        await settle_rewards(cluster, last_settlement=2)
    assert (await settle_rewards(cluster, last_settlement=1)).settlement is None

    header = await cluster.run_round()
    assert await get_refusal_code(client.get_settlement(1, lost_number)) == "round_lost"
    key = get_public_key(keys[0])
    statement = await fetch_statement(client, key, 10, client.get_validator_result)
    assert lost_number in statement.lost_rounds
    cluster.processes.kill_node("coordinator-2")  # it must copy the same amounts from a peer
    shutil.rmtree(pool.get_node_directory("coordinator-2"))
    cluster.processes.restart_node("coordinator-2")
    await cluster.wait_for_health("coordinator-2")
    settlement = (await settle_rewards(cluster, last_settlement=1)).settlement
    assert settlement.total_amount == header.validator_reward > 0
    assert await cluster.create_client("coordinator-2").get_recorded_settlement(2) == settlement
    assert (await settle_rewards(cluster)).settlement is None


async def test_range_that_was_paid_before_a_restore_is_not_paid_again(cluster, tmp_path):
    keys = [*cluster.validator_keys, *(derive_key("worker", index) for index in range(4))]
    await set_addresses(cluster, keys)
    await cluster.change_parameters(replays_per_validator=3)  # too few for four in-round audits
    await cluster.client.append_entries([VetWorkers(tuple(map(get_public_key, keys[-4:])))])
    first_header = await cluster.run_round(4)
    assert first_header.worker_reward > first_header.vested_amount == 0
    await back_up_database(cluster, tmp_path / "backup")
    lost_header = await cluster.run_round(1)
    assert lost_header.vested_amount > lost_header.worker_reward
    restore_database(cluster, tmp_path / "backup", lost_header.round_number, keep_addresses=False)
    header = await cluster.run_round(1)
    assert header.vested_amount > header.worker_reward  # its own award, and the backup's again
    await set_addresses(cluster, keys)

    request = cluster.client.get_settlement(header.round_number, header.round_number)
    assert await get_refusal_code(request) == "wrong_round"
    with pytest.raises(HearthlineError, match="--paid-through-round"):
        await settle_rewards(cluster, last_settlement=0)
    result = await settle_rewards(
        cluster, paid_through_round=lost_header.round_number, last_settlement=0
    )
    assert result.settlement.total_amount == header.validator_reward + header.worker_reward
    assert result.unaddressed_amount > 0
