"""Promises about balances, settlements and stakes."""

from collections import Counter

from wire import compute_merkle_root, encode_tagged


def _sum_rewards(history, last_round):
    balances = Counter()
    for number in range(1, last_round + 1):
        body = history.records[number]["body"]
        balances.update({update["commit"]["key"]: update["reward"] for update in body["updates"]})
        balances.update({result["key"]: result["reward"] for result in body["validators"]})
    return +balances


def check_balances(history):
    balances = [_sum_rewards(history, number) for number in range(max(history.records) + 1)]
    for event in history.select_events(r"/v1/accounts/\w+"):
        account = event["response"]
        if account["last_round"] < len(balances):
            numbers = [entry["round_number"] for entry in account["entries"]]
            is_equal = account["balance"] == balances[account["last_round"]][account["key"]]
            is_kept = is_equal and len(set(numbers)) == len(numbers)
            history.check_promise("P3 a balance is the sum of the records", is_kept, event)
        for change in history.select_events("/v1/payout-addresses"):
            message, address = change["message"], account["payout_address"] or {}
            if message["key"] == account["key"] and change["end_s"] < event["start_s"]:
                is_kept = address.get("sequence_number", 0) >= message["body"]["sequence_number"]
                history.check_promise("an acknowledged payout address is kept", is_kept, event)


def check_settlements(history):
    for event in history.select_events("/v1/settlement.*"):
        settlement = event["response"]
        amounts = {payment["key"]: payment["amount"] for payment in settlement["payments"]}
        is_equal = amounts == _sum_rewards(history, settlement["last_round"])
        history.check_promise("P3 a settlement is the sum of the records", is_equal, event["url"])
        for payment in settlement["payments"]:
            fields = [payment[name] for name in ("key", "address", "amount")]
            leaf = encode_tagged("payment", history.pool_id, 1, settlement["last_round"], *fields)
            root = compute_merkle_root(leaf, payment["index"], len(amounts), payment["proof"])
            is_kept = root == settlement["root"]
            history.check_promise("a payment has a Merkle proof", is_kept, fields)


def check_stakes(history, dishonest_keys):
    deposits, slashed_keys = history.genesis["stakes"], set()
    slash_percent = history.genesis["parameters"]["slash_percent"]
    for record in history.records.values():
        slashed_keys |= {item["key"] for item in record["body"]["validators"] if item["slashed"]}
    for event in history.select_events("/v1/stakes"):
        for key, stake in event["response"].items():
            # A dishonest validator may be slashed after the last recorded round.
            is_slashed = key in slashed_keys or (key in dishonest_keys and stake["is_ejected"])
            amount = deposits[key] - is_slashed * deposits[key] * slash_percent // 100
            is_kept = (stake["amount"], stake["is_ejected"]) == (amount, is_slashed)
            history.check_promise("a stake is the deposit minus its slash", is_kept, key, stake)
