"""Promises about acknowledgements, refusals and the order of reads."""

from collections import Counter, defaultdict

from wire import PHASES, compute_merkle_root, encode_tagged, is_signed_by

REFUSED_REVEALS = {
    "late-reveal": "reveal_late",
    "other-bytes": "reveal_mismatch",
    "other-salt": "reveal_mismatch",
}


def check_immutable_reads(history):
    first_responses = {}
    for event in history.select_events(r"/v1/(rounds/\d+(/.*)?|settlement.*)"):
        if (response := event["response"]) is not None:
            is_equal = first_responses.setdefault(event["path"], response) == response
            history.check_promise("P2 published facts never change", is_equal, event["path"])
    for number, record in history.records.items():
        for path, value in [("", record["header"]), ("/opening", record["body"]["opening"])]:
            is_equal = first_responses.get(f"/v1/rounds/{number}{path}", value) == value
            history.check_promise("P2 published facts never change", is_equal, number, path)
    for event in history.select_events("/v1/blobs/.*"):
        is_intact = event["path"].endswith(event["response"])
        history.check_promise("a blob has its digest", is_intact, event)
    for event in history.events:
        history.check_promise("no internal server error", event["status"] != 500, event)


def _compute_position_bounds(event):
    """Return the lowest and highest (round, phase) that the response of `event` allows."""
    path, response = event["path"], event["response"]
    if path == "/v1/status":
        return [(response["round_number"], PHASES.index(response["phase"]))] * 2
    if path.startswith("/v1/accounts/"):
        return (response["last_round"], 4), (response["last_round"] + 1, 3)
    number = int(path.rpartition("/")[2])
    if event["status"] == 200 and response is not None:
        return (number, 4), (float("inf"), 0)
    return (0, 0), (number, 3)


def _check_monotonicity(history, promise, reads):
    """Check each (event, lower bound, upper bound) against the reads that ended before it."""
    ended, highest = sorted(reads, key=lambda read: -read[0]["end_s"]), None
    for event, _, upper_bound in sorted(reads, key=lambda read: read[0]["start_s"]):
        while ended[-1][0]["end_s"] < event["start_s"]:
            lower_bound = ended.pop()[1]
            highest = lower_bound if highest is None else max(highest, lower_bound)
        history.check_promise(promise, highest is None or highest <= upper_bound, highest, event)


def check_read_order(history):
    events = history.select_events(r"/v1/(status|accounts/\w+|rounds/\d+)")
    events += history.select_events(r"/v1/rounds/\d+", 404)
    reads = [(event, *_compute_position_bounds(event)) for event in events]
    _check_monotonicity(history, "P4 reads are linearizable", reads)
    statuses = history.select_events("/v1/status")
    reads = [(event, *[event["response"]["version"]] * 2) for event in statuses]
    _check_monotonicity(history, "P4 the status version never decreases", reads)
    statuses = [event for event in statuses if event["response"]["phase"] != "final"]
    for field in ("commit_deadline_ms", "reveal_deadline_ms", "commit_count", "reveal_count"):
        reads = [
            (event, *[(event["response"]["round_number"], event["response"][field])] * 2)
            for event in statuses
        ]
        for event in history.select_events("/v1/commits") if field == "commit_count" else ():
            receipt = event["response"]["body"]
            lower_bound = receipt["round_number"], receipt["update_index"] + 1
            reads.append((event, lower_bound, (float("inf"), 0)))
        _check_monotonicity(history, "deadlines and counts never decrease", reads)


def check_submissions(history):
    check_promise, receipts = history.check_promise, {}
    for event in history.submissions:
        key, body = event["message"]["key"], event["message"]["body"]
        kind, number = "commit" if event["method"] == "POST" else "reveal", body["round_number"]
        if event["status"] not in (200, 400, 403, 409, 413) or number not in history.records:
            continue
        updates = history.records[number]["body"]["updates"]
        index = next((i for i, item in enumerate(updates) if item["commit"]["key"] == key), None)
        is_recorded = index is not None and body in (
            updates[index]["commit"]["body"],
            updates[index]["reveal"],
        )
        code = event["response"].get("code")
        if kind == "reveal" and event["behavior"] in REFUSED_REVEALS:
            expected_codes = REFUSED_REVEALS[event["behavior"]], "reveal_late"
            check_promise("P1 late or mismatched input is refused", code in expected_codes, event)
        if event["behavior"] == "late-commit":
            check_promise("P1 late or mismatched input is refused", code == "commit_late", event)
        if event["behavior"] == "honest":
            check_promise(
                "valid input is refused only as late", code in (None, f"{kind}_late"), event
            )
        if code:
            check_promise("P1 a refusal is final", not is_recorded, event)
            continue
        check_promise("P3 acknowledged input is in the record", is_recorded, event)
        receipt = event["response"]
        is_valid = is_signed_by(history.genesis["pool_key"], "receipt", history.pool_id, receipt)
        is_valid &= (receipt["body"]["worker"], receipt["body"]["update_index"]) == (key, index)
        is_valid &= receipts.setdefault((kind, number, key), receipt) == receipt
        check_promise("one signed receipt per key, round and kind", is_valid, event)


def check_deadlines(history):
    """Input that is first sent after a status shows the final deadline as passed never counts."""
    first_sent_s, passed_s = defaultdict(lambda: float("inf")), {}
    for event in history.submissions:
        scope = event["message"]["signature"]
        first_sent_s[scope] = min(first_sent_s[scope], event["start_s"])
    for kind in ("commit", "reveal"):
        for event in history.select_events("/v1/status"):
            for number, record in history.records.items():
                if (
                    event["response"]["now_ms"]
                    > record["header"]["timeline_ms"][f"{kind}_deadline"]
                ):
                    passed_s.setdefault((kind, number), event["end_s"])
        for event in history.select_events(f"/v1/{kind}s"):
            limit_s = passed_s.get((kind, event["message"]["body"]["round_number"]), float("inf"))
            delay_s = first_sent_s[event["message"]["signature"]] - limit_s
            history.check_promise("P1 deadlines hold", delay_s <= 0, delay_s, event)


def _sum_rewards(history, last_round):
    balances = Counter()
    for number in range(1, last_round + 1):
        body = history.records[number]["body"]
        balances.update({update["commit"]["key"]: update["reward"] for update in body["updates"]})
        balances.update({result["key"]: result["reward"] for result in body["validators"]})
    return +balances


def check_ledger(history):
    balances = [_sum_rewards(history, number) for number in range(max(history.records) + 1)]
    for event in history.select_events(r"/v1/accounts/\w+"):
        account = event["response"]
        if account["last_round"] < len(balances):
            numbers = [entry["round_number"] for entry in account["entries"]]
            is_equal = account["balance"] == balances[account["last_round"]][account["key"]]
            is_kept = is_equal and len(set(numbers)) == len(numbers)
            history.check_promise("P3 a balance is the sum of the records", is_kept, event)
    for event in history.select_events("/v1/settlement.*"):
        settlement = event["response"]
        amounts = {payment["key"]: payment["amount"] for payment in settlement["payments"]}
        is_equal = amounts == balances[settlement["last_round"]]
        history.check_promise("P3 a settlement is the sum of the records", is_equal, event["url"])
        for payment in settlement["payments"]:
            fields = [payment[name] for name in ("key", "address", "amount")]
            leaf = encode_tagged("payment", history.pool_id, 1, settlement["last_round"], *fields)
            root = compute_merkle_root(leaf, payment["index"], len(amounts), payment["proof"])
            history.check_promise(
                "a payment has a Merkle proof", root == settlement["root"], fields
            )
