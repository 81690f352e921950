from collections import Counter

from msgspec.structs import replace

from hearthline.protocol.crypto import get_public_key, sign_message
from hearthline.protocol.entries import RegisterValidator
from hearthline.protocol.ledger import is_payment_valid
from hearthline.protocol.messages import PayoutAddress
from tests.support.refusals import get_refusal_code
from tests.support.synthetic_pool import derive_key


async def test_accounts_balances_and_settlement_agree_with_the_records(cluster):
    client, dual_role_key = cluster.client, derive_key("worker", 0)
    cluster.validator_keys.append(dual_role_key)
    await client.append_entries([RegisterValidator(get_public_key(dual_role_key), 10**9, "dual")])
    await cluster.run_round(10)
    last_round = (await cluster.run_round(6)).round_number
    expected, vested = Counter(), Counter()
    for number in range(1, last_round + 1):
        body = (await client.get_record(number)).body
        expected += Counter({update.commit.key: update.reward for update in body.updates})
        expected += Counter({validator.key: validator.reward for validator in body.validators})
        vested += Counter({validator.key: validator.reward for validator in body.validators})
        for transfer in body.transfers:
            vested += Counter({transfer.key: transfer.vested})
    assert len(expected) >= 12

    cluster.processes.restart_node("coordinator-0")  # replaying the log must not pay again
    assert {item.key: item.balance for item in await client.get_balances()} == expected
    for key, balance in expected.items():
        account = await client.get_account(key)
        assert (account.balance, account.last_round) == (balance, last_round)
        assert (account.vested, account.pending) == (vested[key], balance - vested[key])
        assert (
            sum(item.worker_reward + item.validator_reward for item in account.entries) == balance
        )
        assert len({item.round_number for item in account.entries}) == len(account.entries)
    settlement = await client.get_settlement(1, last_round)
    assert {payment.key: payment.amount for payment in settlement.payments} == vested
    assert settlement.total_amount == vested.total()
    assert (await client.get_status()).pending_amount == expected.total() - vested.total()
    for payment in settlement.payments:
        assert is_payment_valid(settlement, payment)
        assert not is_payment_valid(settlement, replace(payment, amount=payment.amount + 1))
        assert not is_payment_valid(settlement, replace(payment, address="other"))
        assert not is_payment_valid(replace(settlement, first_round=2), payment)


async def test_settlement_is_unchanged_by_a_later_payout_address(cluster):
    client, key = cluster.client, cluster.validator_keys[0]

    def submit_address(address, sequence_number):
        body = PayoutAddress(address, sequence_number)
        return client.submit_payout_address(sign_message(key, cluster.pool.pool_id, body))

    assert await get_refusal_code(submit_address("first'; --\u00e9\n", 1)) == "malformed"
    await cluster.change_parameters(payout_address_pattern="(?s).*")
    await submit_address("first'; --\u00e9\n", 1)
    await submit_address("first'; --\u00e9\n", 1)
    first_round = (await cluster.run_round(1)).round_number
    settlement = await client.get_settlement(1, first_round)
    await submit_address("second", 2)
    assert await get_refusal_code(submit_address("third", 2)) == "stale_sequence_number"
    assert await get_refusal_code(submit_address("first", 1)) == "stale_sequence_number"
    second_round = (await cluster.run_round(1)).round_number
    cluster.processes.restart_node("coordinator-0")

    assert await client.get_settlement(1, first_round) == settlement
    later = await client.get_settlement(second_round, second_round)
    assert [item.address for item in settlement.payments if item.address] == ["first'; --\u00e9\n"]
    assert [item.address for item in later.payments if item.address] == ["second"]
    assert await get_refusal_code(client.get_settlement(2, 1)) == "malformed"


async def test_unknown_key_has_an_empty_account(cluster):
    account = await cluster.client.get_account("f" * 64)
    assert (account.balance, account.entries, account.stake) == (0, [], None)


async def test_failed_audit_forfeits_the_pending_rewards(cluster):
    client = cluster.client
    await cluster.change_parameters(replays_per_validator=3)  # too few to audit within the round
    header = await cluster.run_round(10, "copy")
    assert sum(item.pending for item in await client.get_balances()) == header.worker_reward > 0
    await cluster.change_parameters(replays_per_validator=100)
    rewards, last_header = Counter(), header
    while True:
        updates = (await client.get_record(last_header.round_number)).body.updates
        rewards += Counter({update.commit.key: update.reward for update in updates})
        if not (await client.get_status()).pending_amount:
            break
        last_header = await cluster.run_round(1, "copy")

    history = await client.get_settlement_history()
    assert (history.pending_amount, history.forfeited_amount) == (0, rewards.total())
    for key, reward in rewards.items():
        account = await client.get_account(key)
        assert (account.balance, account.vested, account.forfeited) == (0, 0, reward)
        reasons = [transfer.reason for entry in account.entries for transfer in entry.transfers]
        assert "audit_failed" in reasons
    for name, expected in (
        ("final_round_failed_audits", last_header.failed_audit_count),
        ("spent_amount", history.carried_amount),
        ("evaluation_loss_nats", header.evaluation_loss / 1e9),
    ):
        assert await cluster.read_metric(f"hearthline_{name}") == expected > 0


async def test_pages_cover_a_round_and_the_history_of_a_key(cluster):
    client, key = cluster.client, get_public_key(derive_key("worker", 6))
    training = replace(cluster.pool.config.parameters.training, mode="open")
    await cluster.change_parameters(training=training)  # no audit adds an entry in a later round
    numbers = [(await cluster.run_round(count)).round_number for count in (7, 1, 7, 7)]
    entries = []
    while page := await client.get_ledger_entries(
        key, entries[-1].round_number if entries else None, limit=2
    ):
        entries += page
    assert entries == (await client.get_account(key)).entries
    expected_numbers = [numbers[3], numbers[2], numbers[0]]
    assert [
        item.round_number for item in entries if item.round_number in numbers
    ] == expected_numbers
    assert (await client.get_ledger_entries(key, before=numbers[1]))[0].round_number == numbers[0]

    path = f"/v1/rounds/{numbers[0]}"
    record = await client.send_request(f"{path}/record", dict)
    first_page = await client.send_request(f"{path}/updates?limit=4", list)
    rest = await client.send_request(
        f"{path}/updates?after={first_page[-1]['commit']['key']}", list
    )
    updates = record["body"]["updates"]
    assert first_page + rest == sorted(updates, key=lambda update: update["commit"]["key"])
    assert await client.send_request(f"{path}/validators", list) == record["body"]["validators"]
    assert await client.send_request(f"{path}/audits", list) == record["body"]["audits"]
    summary = await client.send_request(f"{path}/summary", dict)
    assert summary["zero_reason_counts"] == Counter(
        filter(None, (u["zero_reason"] for u in updates))
    )
    assert summary["diagnostics"] == record["diagnostics"]
