"""Stored payout addresses grow only with rewarded work."""

import sqlite3
from contextlib import closing

from hearthline.coordinator.addresses import (
    FREE_ADDRESS_CHANGE_COUNT,
    MAX_UNREWARDED_ADDRESS_COUNT,
    RESERVED_ADDRESS_COUNT,
)
from hearthline.coordinator.database import DATABASE_FILE_NAME
from hearthline.protocol.crypto import get_public_key
from tests.coordinator.test_address_patterns import submit_address
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import derive_key


def store_addresses(cluster, keys):
    """Store one address change for each of `keys`, which the rate limits spread over hours."""
    path = cluster.pool.get_node_directory("coordinator-0") / DATABASE_FILE_NAME
    statement = "INSERT INTO address_changes VALUES (?2, ?1, 'address', 0)"
    with closing(sqlite3.connect(path, timeout=60)) as connection, connection:
        connection.executemany(statement, enumerate(keys))


async def test_anonymous_keys_store_a_bounded_number_of_addresses(cluster):
    store_addresses(cluster, (f"{index:064x}" for index in range(MAX_UNREWARDED_ADDRESS_COUNT - 1)))
    for _ in range(2):  # a repeated request adds no row
        await submit_address(cluster, derive_key("anonymous"), "address")
    await cluster.commit_round(1)  # without a reveal, so the key's ledger entry has no reward
    await cluster.finish_round()
    key = derive_key("worker")
    assert (await cluster.client.get_account(get_public_key(key))).entries
    assert await get_refusal_code(submit_address(cluster, key, "address")) == "pool_full"
    await submit_address(cluster, cluster.validator_keys[0], "address")
    while not (await cluster.client.get_account(get_public_key(key))).vested:
        await cluster.run_round(1)
    await submit_address(cluster, key, "address")


async def test_other_keys_cannot_block_the_correction_of_an_address(cluster):
    key = derive_key("worker")
    await submit_address(cluster, key, "mistyped", 0)
    store_addresses(cluster, (f"{index:064x}" for index in range(MAX_UNREWARDED_ADDRESS_COUNT)))
    for number in range(1, RESERVED_ADDRESS_COUNT):
        await submit_address(cluster, key, f"address-{number}", number)
        account = await cluster.client.get_account(get_public_key(key))
        assert account.payout_address.address == f"address-{number}"
    request = submit_address(cluster, key, "address", RESERVED_ADDRESS_COUNT)
    assert await get_refusal_code(request) == "pool_full"


async def test_further_changes_of_one_key_need_a_reward_each(cluster):
    key = cluster.validator_keys[0]
    store_addresses(cluster, [get_public_key(key)] * (FREE_ADDRESS_CHANGE_COUNT - 1))
    for number in (1000, 2000):
        await submit_address(cluster, key, "address", number)
        assert await get_refusal_code(submit_address(cluster, key, "b", number + 1)) == "pool_full"
        await cluster.run_round()


async def test_round_without_a_reward_frees_no_row(cluster):
    key = derive_key("worker")
    store_addresses(cluster, [get_public_key(key)] * (MAX_UNREWARDED_ADDRESS_COUNT - 1))
    await cluster.commit_round(1)
    await cluster.finish_round()
    assert await get_refusal_code(submit_address(cluster, key, "b", 10**6)) == "pool_full"
    await submit_address(cluster, derive_key("anonymous"), "b")
    other_key = derive_key("anonymous", 1)
    assert await get_refusal_code(submit_address(cluster, other_key, "b")) == "pool_full"
