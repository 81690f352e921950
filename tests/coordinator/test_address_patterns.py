"""No payout address can occupy a coordinator."""

import asyncio

import msgspec

from hearthline.client.sessions import read_response
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.messages import PayoutAddress
from tests.support.refusals import get_refusal_code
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
