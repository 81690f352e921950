"""No payout address can occupy a coordinator, or be paid against the current pattern."""

import asyncio

import msgspec
from msgspec.structs import replace

from hearthline.client.accounts import change_payout_address
from hearthline.client.sessions import read_response
from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.entries import Batch, PayoutAddressEntry, SetParameters
from hearthline.protocol.messages import PayoutAddress
from tests.coordinator.test_settlements import settle_rewards
from tests.support.operations import invoke_command
from tests.support.refusals import get_refusal_code
from tests.support.simulation import open_machine
from tests.support.synthetic_pool import derive_key


async def submit_address(cluster, key, address, sequence_number=1):
    """Send one request, without retries."""
    message = sign_message(key, cluster.pool.pool_id, PayoutAddress(address, sequence_number))
    url = f"{cluster.urls['coordinator-0']}/v1/payout-addresses"
    async with (
        asyncio.timeout(60),
        cluster.session.post(url, data=msgspec.json.encode(message)) as response,
    ):
        await read_response(response)


async def test_pattern_that_backtracks_refuses_invalid_addresses(cluster):
    await cluster.change_parameters(payout_address_pattern=r"([a-z0-9]+[._-]?)+@[a-z0-9-]+\.[a-z]+")
    key = derive_key("anonymous")
    for address in ("a" * 200, "a" * 200 + "@", "ada@example.org\n", " ada@example.org"):
        assert await get_refusal_code(submit_address(cluster, key, address)) == "malformed"
    await submit_address(cluster, key, "ada@example.org")


async def test_one_key_cannot_use_up_the_address_changes_of_others(cluster):
    key, other_key = cluster.validator_keys[:2]

    async def submit_addresses():
        for number in range(1, 100):
            await submit_address(cluster, key, "address", number)

    assert await get_refusal_code(submit_addresses()) == "overloaded"
    await submit_address(cluster, other_key, "address")


async def test_address_that_a_later_pattern_refuses_is_carried_forward(replicated_cluster):
    cluster, path = replicated_cluster, replicated_cluster.pool.path
    outdated, current = cluster.validator_keys[:2]
    await cluster.run_round()
    await change_payout_address(cluster.client, outdated, "testnet1q")
    await change_payout_address(cluster.client, current, "mainnet1q")
    await cluster.change_parameters(payout_address_pattern="mainnet1[a-z]+")
    account = await cluster.client.get_account(get_public_key(outdated))
    result = await asyncio.to_thread(invoke_command, "settle", path, "--paid-through-round=0")
    assert f"{account.vested:,} of that: they do not match" in " ".join(result.stdout.split())
    for name in cluster.urls:
        settlement = await cluster.create_client(name).get_recorded_settlement(1)
        assert [payment.address for payment in settlement.payments] == ["mainnet1q"]
    assert (await settle_rewards(cluster)).settlement is None
    arguments = ("rewards", cluster.urls["coordinator-0"], "--key", account.key)
    result = await asyncio.to_thread(invoke_command, *arguments)
    assert "does not match the pool's current" in " ".join(result.stdout.split())

    account = await change_payout_address(cluster.client, outdated, "mainnet1z")
    assert not account.is_address_refused
    settlement = (await settle_rewards(cluster)).settlement
    assert settlement.rows == [(account.key, "mainnet1z", account.vested)]


async def test_stored_address_on_which_the_pattern_backtracks_waits_for_another_pattern(cluster):
    slow_key, other_key = cluster.validator_keys[:2]
    await cluster.run_round()
    await change_payout_address(cluster.client, slow_key, "a" * 200 + "!")
    await change_payout_address(cluster.client, other_key, "aa")
    await cluster.change_parameters(payout_address_pattern="(a|aa)+")
    settlement = (await settle_rewards(cluster, paid_through_round=0)).settlement
    assert [payment.key for payment in settlement.payments] == [get_public_key(other_key)]
    await cluster.change_parameters(payout_address_pattern=".*")
    cluster.processes.restart_node("coordinator-0")  # a replay does not apply the new pattern
    assert await cluster.client.get_recorded_settlement(1) == settlement
    settlement = (await settle_rewards(cluster)).settlement
    assert [payment.key for payment in settlement.payments] == [get_public_key(slow_key)]


def test_address_is_checked_again_if_the_pattern_changes_before_its_entry():
    machine = open_machine(3)
    key, pattern = derive_key("worker"), machine.pool.parameters.payout_address_pattern
    message = sign_message(key, machine.pool_id, PayoutAddress("testnet1q", 1))
    entry = PayoutAddressEntry(message, pattern)
    change = SetParameters(replace(machine.pool.parameters, payout_address_pattern="mainnet1.+"))
    before, _, after = machine.apply_batch(Batch(machine.time_ms, [entry, change, entry])).outcomes
    assert before is None and after.code.is_retryable
