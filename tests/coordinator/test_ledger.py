from collections import Counter

from msgspec.structs import replace

from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.entries import RegisterValidator
from hearthline.protocol.ledger.accounts import is_payment_valid
from hearthline.protocol.messages import PayoutAddress
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import derive_key


async def test_accounts_balances_and_settlement_agree_with_the_records(cluster):
    client, dual_role_key = cluster.client, derive_key("worker", 0)
    cluster.validator_keys.append(dual_role_key)
    await client.append_entries([RegisterValidator(get_public_key(dual_role_key), 10**9, "dual")])
    await cluster.run_round(10)
    last_round = (await cluster.run_round(6)).round_number
    expected = Counter()
    for number in range(1, last_round + 1):
        body = (await client.get_record(number)).body
        expected += Counter({update.commit.key: update.reward for update in body.updates})
        expected += Counter({validator.key: validator.reward for validator in body.validators})
    assert len(expected) >= 12

    cluster.processes.restart("coordinator-0")  # replaying the log must not pay again
    assert {item.key: item.balance for item in await client.get_balances()} == expected
    for key, balance in expected.items():
        account = await client.get_account(key)
        assert (account.balance, account.last_round) == (balance, last_round)
        assert (
            sum(item.worker_reward + item.validator_reward for item in account.entries) == balance
        )
        assert len({item.round_number for item in account.entries}) == len(account.entries)
    settlement = await client.get_settlement(1, last_round)
    assert {payment.key: payment.amount for payment in settlement.payments} == expected
    assert settlement.total_amount == expected.total()
    for payment in settlement.payments:
        assert is_payment_valid(settlement, payment)
        assert not is_payment_valid(settlement, replace(payment, amount=payment.amount + 1))
        assert not is_payment_valid(settlement, replace(payment, address="other"))
        assert not is_payment_valid(replace(settlement, first_round=2), payment)


async def test_settlement_is_unchanged_by_a_later_payout_address(cluster):
    client, key = cluster.client, derive_key("worker", 0)

    def submit_address(address, sequence_number):
        body = PayoutAddress(address, sequence_number)
        return client.submit_payout_address(sign_message(key, cluster.pool.pool_id, body))

    await submit_address("first'; --\u00e9\n", 1)
    await submit_address("first'; --\u00e9\n", 1)
    first_round = (await cluster.run_round(1)).round_number
    settlement = await client.get_settlement(1, first_round)
    await submit_address("second", 2)
    assert await get_refusal_code(submit_address("third", 2)) == "stale_sequence_number"
    assert await get_refusal_code(submit_address("first", 1)) == "stale_sequence_number"
    second_round = (await cluster.run_round(1)).round_number
    cluster.processes.restart("coordinator-0")

    assert await client.get_settlement(1, first_round) == settlement
    later = await client.get_settlement(second_round, second_round)
    assert [item.address for item in settlement.payments if item.address] == ["first'; --\u00e9\n"]
    assert [item.address for item in later.payments if item.address] == ["second"]
    assert await get_refusal_code(client.get_settlement(2, 1)) == "malformed"


async def test_unknown_key_has_an_empty_account(cluster):
    account = await cluster.client.get_account("f" * 64)
    assert (account.balance, account.entries, account.stake) == (0, [], None)
