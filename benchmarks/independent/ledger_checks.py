"""Recomputes the ledger from the records, and checks vesting, accounts and settlements."""

import copy
import itertools
from collections import Counter, defaultdict

from benchmarks.independent import wire
from benchmarks.independent.behaviors import BEHAVIORS, HONEST
from benchmarks.independent.pay_checks import find_full_credit, price_updates

SUMMARY_FIELDS = ("number", "first_round", "last_round", "total_amount", "payment_count")
SUMMARY_FIELDS += ("carried_amount", "is_paid", "root")
NEGLIGIBLE_SHARE = 0.02  # of the awards; smaller losses are not refunded


def check_ledger(history):
    totals = replay_ledger(history)
    paid_amounts = check_settlements(history, totals)
    for account in history.list_responses(r"/v1/accounts/\w+"):
        expected = totals[account["last_round"]][account["key"]]
        is_equal = all(
            account[name] == expected[name] for name in ("pending", "vested", "forfeited")
        )
        history.check_promise(
            "P3", is_equal, "an account is the sum of the records", expected, account
        )
        check_entries(history, account)
        is_settled = account["paid"] in paid_amounts[account["key"]]
        history.check_promise(
            "settlements",
            is_settled and account["paid"] <= account["vested"],
            "paid is the sum of the first settlements",
            account,
        )
    sums = {number: sum(accounts.values(), Counter()) for number, accounts in totals.items()}
    for status in history.list_responses("/v1/status"):
        total = sums[history.get_final_round(status)]
        expected = total["pending"], total["pending"] + total["vested"]
        history.check_promise(
            "P3",
            (status["pending_amount"], status["spent_amount"]) == expected,
            "spending is the sum of the records",
            expected,
            status,
        )


def check_entries(history, account):
    rewards, expected, key = {}, {}, account["key"]
    for entry in account["entries"]:
        number, transfers = entry["round_number"], entry["transfers"]
        added_amount = sum(item["refunded"] + item["released"] for item in transfers)
        rewards[number] = entry["worker_reward"] - added_amount
        expected[number] = history.results.get((number, key), {}).get("reward", 0)
    is_equal = len(rewards) == len(account["entries"]) and rewards == expected
    history.check_promise("P3", is_equal, "a round has one entry, with its reward", account)


def replay_ledger(history):
    """Return each key's totals after each round."""
    check, totals = history.check_promise, {0: defaultdict(Counter)}
    refundable_amount = 0
    for number, record in history.records.items():
        body = record["body"]
        accounts = totals[number] = copy.deepcopy(totals[history.get_previous_round(number)])
        payout = sum(item["reward"] for item in body["updates"] + body["validators"])
        payout += sum(item["deferred_reward"] for item in body["updates"])
        check(
            "vesting", payout <= body["opening"]["reward_budget"], "rewards fit the budget", number
        )
        for update in (item for item in body["updates"] if item["reward"]):
            accounts[update["commit"]["key"]]["pending"] += update["reward"]
        for result in body["validators"]:
            accounts[result["key"]]["vested"] += result["reward"]
        audits = {
            (item["target"][0], item["target"][1][0], item["is_passed"]) for item in body["audits"]
        }
        for transfer in body["transfers"]:
            key, vested, forfeited = transfer["key"], transfer["vested"], transfer["forfeited"]
            accounts[key].update(pending=-vested - forfeited, vested=vested, forfeited=forfeited)
            accounts[key]["pending"] += transfer["refunded"] + transfer["released"]
            refundable_amount += forfeited + transfer["dropped"] - transfer["refunded"]
            check("vesting", refundable_amount >= 0, "only losses are refunded", number, transfer)
            if transfer.get("refunded"):
                has_award = sum(accounts[key].values()) > transfer["refunded"]
                check("vesting", has_award, "only a rewarded key gets a refund", number, transfer)
            for is_passed in [True] * bool(vested or transfer["released"]) + [False] * bool(
                forfeited
            ):
                check(
                    "vesting",
                    (transfer["audited_round"], key, is_passed) in audits,
                    "a transfer has its audit",
                    number,
                    transfer,
                )
            check(
                "vesting",
                accounts[key]["pending"] >= 0,
                "only pending pay is transferred",
                number,
                transfer,
            )
        for _, key, is_passed in audits:
            check(
                "vesting",
                is_passed or not accounts[key]["pending"],
                "a failure forfeits all pending pay",
                number,
                key,
            )
    for key, account in accounts.items():
        check("vesting", not account["pending"], "a stopped pool has audited all pay", key)
    return totals


def check_claims(history):
    """Follow each deferred reward until an audit releases it, or its key fails one."""
    check, claims, totals = history.check_promise, defaultdict(dict), {0: Counter()}
    for number, record in history.records.items():
        body, header = record["body"], record["header"]
        is_full = body["opening"]["reward_budget"] == body["opening"]["parameters"]["round_reward"]
        check("vesting", is_full, "released pay lowers no budget", number)
        for transfer in body["transfers"]:
            if transfer["released"]:
                release_claims(history, claims[transfer["key"]], transfer)
        for update in (item for item in body["updates"] if item["deferred_reward"]):
            is_separate = body["refund_inputs"]["has_separate_claims"]
            is_separate |= update["deferral_reason"] == "disputed"
            claims[update["commit"]["key"]][number] = update | {"is_separate": is_separate}
        failed_keys = {item["target"][1][0] for item in body["audits"] if not item["is_passed"]}
        dropped_amounts, expected = Counter(), Counter()
        for transfer in body["transfers"]:
            dropped_amounts[transfer["key"]] += transfer["dropped"]
        for key in failed_keys:
            expected[key] = sum(item["deferred_reward"] for item in claims.pop(key, {}).values())
        description = "exactly the failed audits drop their keys' claims"
        check("vesting", dropped_amounts == expected, description, number, dropped_amounts)
        released_total = sum(transfer["released"] for transfer in body["transfers"])
        deferred_total = sum(update["deferred_reward"] for update in body["updates"])
        is_summed = (header["released_amount"], header["deferred_amount"]) == (
            released_total,
            deferred_total,
        )
        check("vesting", is_summed, "the header sums claims and releases", header)
        totals[number] = Counter(
            {key: sum(i["deferred_reward"] for i in c.values()) for key, c in claims.items()}
        )
        # The check's pools have no `total_budget`, and far fewer than 50,000 claims.
        expired_keys = body["refund_inputs"]["expired_keys"]
        check("P3", not expired_keys, "no claim expires without a flood", number, expired_keys)
    for status in history.list_responses("/v1/status"):
        expected = totals[history.get_final_round(status)].total()
        is_equal = status["deferred_amount"] == expected
        check("P3", is_equal, "deferred pay is the sum of the claims", expected, status)
    for account in history.list_responses(r"/v1/accounts/\w+"):
        expected = totals[account["last_round"]][account["key"]]
        check("P3", account["deferred"] == expected, "an account has its claims", expected, account)
    for key, updates in claims.items():
        if BEHAVIORS[history.behaviors[key]].category == HONEST:
            check("vesting", not updates, "every honest claim is released", key, list(updates))


def check_refunds(history):
    """Bound each refund by the key's shortfall from the full rate."""
    check, shortfalls = history.check_promise, Counter()
    for number, record in history.records.items():
        body, opening = record["body"], record["body"]["opening"]
        reward = opening["parameters"]["round_reward"]
        reward -= reward * opening["parameters"]["validator_percent"] // 100
        full_credit = find_full_credit(body)
        for update in body["updates"]:
            count = update["commit"]["body"]["sequence_count"]
            credit = update["credit"] * max(1, opening["procedure"]["shard_sequence_count"] / count)
            amount = reward * credit / full_credit
            amount -= update["reward"] + update["deferred_reward"]
            shortfalls[update["commit"]["key"]] += amount
        for transfer in (item for item in body["transfers"] if item["refunded"]):
            shortfalls[transfer["key"]] -= transfer["refunded"]
            is_bounded = shortfalls[transfer["key"]] > -1
            check("vesting", is_bounded, "refunds end at the full rate", number, transfer)


def check_repricing(history):
    """After all audits, the remaining keys have what the rounds would have paid them alone."""
    bodies = [record["body"] for record in history.records.values()]
    transfers = [transfer for body in bodies for transfer in body["transfers"]]
    updates = [update for body in bodies for update in body["updates"]]
    open_amounts = Counter()
    for update in updates:
        open_amounts[update["commit"]["key"]] += update["deferred_reward"]
    for transfer in transfers:
        open_amounts[transfer["key"]] -= transfer["released"]
    last_failures = {
        audit["target"][1][0]: index
        for index, body in enumerate(bodies)
        for audit in body["audits"]
        if not audit["is_passed"]
    }
    failed_keys = last_failures.keys()
    has_open_claim = any(amount for key, amount in open_amounts.items() if key not in failed_keys)
    has_open_claim |= any(
        update["deferred_reward"] and last_failures.get(update["commit"]["key"], index) < index
        for index, body in enumerate(bodies)
        for update in body["updates"]
    )
    if has_open_claim:  # a round is repriced only when all its claims have ended
        return
    expected = sum(sum(price_updates(body, failed_keys)) for body in bodies)
    vested = sum(transfer["vested"] for transfer in transfers)  # also of keys that failed later
    # The suspect claims and the other awards can each leave a negligible rest.
    is_repriced = vested >= expected * (1 - 2 * NEGLIGIBLE_SHARE)
    history.check_promise("vesting", is_repriced, "cheaters dilute no pay", vested, expected)


def release_claims(history, updates, transfer):
    """Remove from `updates`, a key's deferred ones by round, those that `transfer` releases.

    A separate claim has its own audit. The others share one, which covers the oldest ones.
    """
    audited = updates.get(transfer["audited_round"])
    numbers = [number for number, item in updates.items() if not item["is_separate"]]
    if audited and audited["is_separate"]:
        numbers = [transfer["audited_round"]]
    sums = list(itertools.accumulate(updates[number]["deferred_reward"] for number in numbers))
    amount = transfer["released"]
    numbers = numbers[: sums.index(amount) + 1] if amount in sums else []
    is_claimed = transfer["audited_round"] in numbers
    history.check_promise("vesting", is_claimed, "a release is a sum of claims", sums, transfer)
    expected = amount if len(numbers) == 1 else amount - amount // 2
    is_vested = transfer["vested"] == expected
    history.check_promise("vesting", is_vested, "one claim vests whole, several half", transfer)
    for number in numbers:
        del updates[number]


def check_settlements(history, totals):
    """Return each key's cumulative payments."""
    check, paid_amounts, last_round = history.check_promise, defaultdict(lambda: [0]), 0
    settlements = {item["number"]: item for item in history.list_responses(r"/v1/settlements/\d+")}
    for number, settlement in sorted(settlements.items()):
        check(
            "settlements",
            settlement["first_round"] == last_round + 1,
            "ranges are consecutive",
            number,
        )
        last_round, payments = settlement["last_round"], settlement["payments"]
        message = settlement | {"body": {name: settlement[name] for name in SUMMARY_FIELDS}}
        is_signed = wire.is_signed_by(
            history.genesis["pool_key"], "settlement", history.pool_id, message
        )
        total = sum(payment["amount"] for payment in payments)
        check(
            "settlements",
            is_signed and total == settlement["total_amount"],
            "the pool signed the total",
            number,
        )
        for payment in payments:
            key, amount = payment["key"], payment["amount"]
            paid_amounts[key].append(paid_amounts[key][-1] + amount)
            check(
                "settlements",
                paid_amounts[key][-1] == totals[last_round][key]["vested"],
                "vested pay is paid exactly once",
                number,
                payment,
            )
            scope = history.pool_id, settlement["first_round"], last_round
            leaf = wire.encode_tagged("payment", *scope, key, f"account-{key[:8]}", amount)
            root = wire.compute_merkle_root(leaf, payment["index"], len(payments), payment["proof"])
            check(
                "settlements",
                root == settlement["root"],
                "a payment to the key's address has a proof",
                number,
                payment,
            )
    for key in {
        event["message"]["key"] for event in history.list_successes("/v1/payout-addresses")
    }:
        check(
            "settlements",
            paid_amounts[key][-1] == totals[max(totals)][key]["vested"],
            "carried pay is settled",
            key,
        )
    files = {
        event["content"]["number"]: event["content"] for event in history.events["settlement-file"]
    }
    for number in files.keys() | settlements.keys():
        check(
            "settlements",
            files.get(number) == settlements.get(number),
            "the operator's files match the ledger",
            number,
        )
    return paid_amounts


CHECKS = (check_ledger, check_claims, check_refunds, check_repricing)
