"""Promises about acknowledgements, refusals and the order of reads."""

from collections import Counter

from recorder import RETRYABLE_STATUSES
from wire import CORRUPTION_MARKER, PHASES, has_signed_url, is_signed_by

REFUSED_REVEALS = {
    "late-reveal": "reveal_late",
    "other-bytes": "reveal_mismatch",
    "other-salt": "reveal_mismatch",
    "stolen-commitment": "reveal_mismatch",
    "mean-swap": "reveal_mismatch",
}
ADMISSION_CODES = ("ticket_too_weak", "pool_full")  # window_checks.py judges these


def _select_blob_reads(history):
    return history.select_events(r"/v1/blobs/\w+")


def check_immutable_reads(history):
    promise, published = "P2 published facts never change", {}
    for number, record in history.records.items():
        prefix, body = f"/v1/rounds/{number}", record["body"]
        published[prefix] = record["header"]
        published |= {f"{prefix}/{name}": body[name] for name in ("opening", "challenge")}
        published |= {f"{prefix}/updates/{item['commit']['key']}": item for item in body["updates"]}
    for event in history.select_events(r"/v1/(rounds/\d+(/(?!feeds|statements).*)?|settlement.*)"):
        if (response := event["response"]) is not None:
            is_equal = published.setdefault(event["path"], response) == response
            history.check_promise(promise, is_equal, event["path"])
    for event in history.select_events(r"/v1/rounds/\d+/statements/\w+"):
        prefix, key = event["path"].split("/statements/")
        if header := event["response"]["header"]:
            expected = published[prefix], published.get(f"{prefix}/updates/{key}")
            history.check_promise(promise, (header, event["response"]["result"]) == expected, event)


def check_responses(history):
    check_promise = history.check_promise
    for event in _select_blob_reads(history):
        is_kept = event["path"].endswith(event["response"])
        is_kept = is_kept or history.read_blob(event["response"]).endswith(CORRUPTION_MARKER)
        check_promise("a blob has its digest, unless a fault corrupted its file", is_kept, event)
    for event in history.select_events("/v1/pool"):
        is_kept = has_signed_url(event["response"], event["url"])
        check_promise("the pool has signed each coordinator's URL", is_kept, event["url"])
    for event in history.events:
        status, response = event["status"], event["response"]
        check_promise("no internal server error", status != 500, event)
        if status >= 400:
            check_promise("an error has a code", response.keys() == {"code", "message"}, event)
        if "expected_codes" in event and status not in RETRYABLE_STATUSES:
            is_kept = status >= 400 and response.get("code") in event["expected_codes"]
            check_promise("an invalid request gets its documented refusal", is_kept, event)
    resumptions = [event for event in history.submissions if event["query"]]
    history.measurements["resumed_upload_statuses"] = Counter(e["status"] for e in resumptions)


def _compute_position_bounds(event):
    """Return the lowest and highest (round, phase) that the response of `event` allows."""
    path, response = event["path"], event["response"]
    if path == "/v1/status":
        return [(response["round_number"], PHASES.index(response["phase"]))] * 2
    if path.startswith("/v1/accounts/"):
        return (response["last_round"], 4), (response["last_round"] + 1, 3)
    number = int(path.split("/")[3])
    if event["status"] == 200 and (response["header"] if "statements" in path else response):
        return (number, 4), (float("inf"), 0)
    return (0, 0), (float("inf"), 0) if "statements" in path else (number, 3)


def _select_disclosures(history):
    """Yield (event, round number) of the responses that are possible only after commits close."""
    for event in history.select_events(r"/v1/rounds/\d+/(challenge|batches/\w+|feeds/\w+)"):
        if event["response"].get("events") != []:
            yield event, int(event["path"].split("/")[3])
    for event in history.select_events("/v1/reveals"):
        yield event, event["message"]["body"]["round_number"]


def _check_monotonicity(history, promise, reads):
    """Check each (event, lower bound, upper bound) against the reads that ended before it."""
    ended, highest = sorted(reads, key=lambda read: -read[0]["end_s"]), None
    for event, _, upper_bound in sorted(reads, key=lambda read: read[0]["start_s"]):
        while ended[-1][0]["end_s"] < event["start_s"]:
            lower_bound = ended.pop()[1]
            highest = lower_bound if highest is None else max(highest, lower_bound)
        history.check_promise(promise, highest is None or highest <= upper_bound, highest, event)


def check_read_order(history):
    events = history.select_events(
        r"/v1/(status|accounts/\w+|rounds/\d+(/(updates|statements)/\w+)?)"
    )
    events += history.select_events(r"/v1/rounds/\d+", 404)
    reads = [(event, *_compute_position_bounds(event)) for event in events]
    _check_monotonicity(history, "P4 reads are linearizable", reads)
    statuses = history.select_events("/v1/status")
    reads = [(event, (0, 0), _compute_position_bounds(event)[1]) for event in statuses]
    reads += [(event, (n, 1), (float("inf"), 0)) for event, n in _select_disclosures(history)]
    _check_monotonicity(history, "nothing is disclosed or revealed before commits close", reads)
    reads = [(event, (0, 0), _compute_position_bounds(event)[1]) for event in statuses]
    reads += [(event, (n, 2), (float("inf"), 0)) for event, n, _ in history.select_means()]
    _check_monotonicity(history, "P1 no mean is disclosed before the seal", reads)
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
    indexes = {
        (number, update["commit"]["key"]): index
        for number, record in history.records.items()
        for index, update in enumerate(record["body"]["updates"])
    }
    for event in history.submissions:
        key, body = event["message"]["key"], event["message"]["body"]
        kind, number = "commit" if event["method"] == "POST" else "reveal", body["round_number"]
        if event["status"] not in (200, 400, 403, 409, 413) or number not in history.records:
            continue
        updates, index = history.records[number]["body"]["updates"], indexes.get((number, key))
        is_recorded = index is not None and body in (
            updates[index]["commit"]["body"],
            updates[index]["reveal"],
        )
        code = event["response"].get("code")
        if kind == "reveal" and event["behavior"] in REFUSED_REVEALS:
            expected_codes = REFUSED_REVEALS[event["behavior"]], "reveal_late"
            check_promise("P1 late or mismatched input is refused", code in expected_codes, event)
        if event["behavior"] in ("late-commit", "mean-commit"):
            check_promise("P1 late or mismatched input is refused", code == "commit_late", event)
        if event["behavior"] in ("honest", "filler"):
            is_kept = code in (None, f"{kind}_late", *ADMISSION_CODES)
            check_promise("valid input is refused only as late or by admission", is_kept, event)
        if code == "wrong_offset":
            continue
        if code:
            check_promise("P1 a refusal is final", not is_recorded, event)
            continue
        check_promise("P3 acknowledged input is in the record", is_recorded, event)
        receipt = event["response"]
        is_valid = is_signed_by(history.genesis["pool_key"], "receipt", history.pool_id, receipt)
        is_valid &= (receipt["body"]["worker"], receipt["body"]["update_index"]) == (key, index)
        is_valid &= receipts.setdefault((kind, number, key), receipt) == receipt
        check_promise("one signed receipt per key, round and kind", is_valid, event)


def check_repair(history):
    """The pool has as many storage nodes as `replica_count`, so each must serve every reveal."""
    copies = {(event["url"], event["response"]) for event in _select_blob_reads(history)}
    for number, record in history.records.items():
        for reveal in filter(None, (update["reveal"] for update in record["body"]["updates"])):
            urls = [url for url in history.storage_urls if (url, reveal["digest"]) not in copies]
            history.check_promise("lost copies are repaired", not urls, number, reveal, urls)
