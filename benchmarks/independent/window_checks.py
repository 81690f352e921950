"""Promises about deadlines, their extensions and admission."""

import bisect
from collections import Counter, defaultdict

from request_checks import ADMISSION_CODES
from wire import hash_tagged

RECOMMENDED_MARGIN_MS = (
    5000  # docs/storage.md tells workers to upload this long before the deadline
)
OUTAGE_CAUSES = {"log_outage", "no_write_quorum"}
FAILURE_CAUSES = {"storage_down", "storage_error"}
OVERDUE_TASK_TIMEOUTS = 10


def _find_first_attempts(events):
    """Return the event that started first for each signature."""
    events = sorted(events, key=lambda event: -event["start_s"])
    return {event["message"]["signature"]: event for event in events}


def check_deadlines(history):
    """Input that is first sent after a status shows the final deadline as passed never counts."""
    events = [event for event in history.events if "expected_codes" not in event]
    first_attempts = _find_first_attempts(event for event in events if event["message"])
    passed_s = {}
    for kind in ("commit", "reveal"):
        for event in history.select_events("/v1/status"):
            for number, record in history.records.items():
                deadline_ms = record["header"]["timeline_ms"][f"{kind}_deadline"]
                if event["response"]["now_ms"] > deadline_ms:
                    passed_s.setdefault((kind, number), event["end_s"])
        for event in history.select_events(f"/v1/{kind}s"):
            limit_s = passed_s.get((kind, event["message"]["body"]["round_number"]), float("inf"))
            delay_s = first_attempts[event["message"]["signature"]]["start_s"] - limit_s
            history.check_promise("P1 deadlines hold", delay_s <= 0, delay_s, event)


def check_timely_reveals(history):
    """A valid reveal counts if it is first sent with the recommended margin, and retried."""
    statuses = sorted(history.select_events("/v1/status"), key=lambda event: event["start_s"])
    start_times_s = [event["start_s"] for event in statuses]
    uploads = [event for event in history.submissions if event["method"] == "PUT"]
    for event in _find_first_attempts(uploads).values():
        reveal, index = event["message"]["body"], bisect.bisect(start_times_s, event["start_s"])
        record = history.records.get(reveal["round_number"])
        if not record or event["behavior"] not in ("honest", "filler"):
            continue
        # A status that was requested later bounds the pool time of the attempt from above.
        sent_ms = min(status["response"]["now_ms"] for status in statuses[index : index + 10])
        margin_ms = record["header"]["timeline_ms"]["reveal_deadline"] - sent_ms
        if margin_ms >= RECOMMENDED_MARGIN_MS:
            is_kept = any(update["reveal"] == reveal for update in record["body"]["updates"])
            history.check_promise("a timely reveal counts", is_kept, margin_ms, event)


def _check_grants(history, number, extensions, is_draining):
    """Only a node that fails while it logs its backlog earns more than one `failover_ms`."""
    parameters = history.records[number]["body"]["opening"]["parameters"]
    for phase in ("commit", "reveal"):
        parts = [extension for extension in extensions if extension["phase"] == phase]
        causes, limit_ms = {part["cause"] for part in parts}, parameters["failover_ms"]
        if is_draining and causes & FAILURE_CAUSES:
            limit_ms += parameters["drain_timeout_ms"]
        if not causes & OUTAGE_CAUSES:
            is_kept = sum(part["duration_ms"] for part in parts) <= limit_ms
            history.check_promise("retry grants cost one failover", is_kept, number, parts)


def check_extensions(history):
    for status in (event["response"] for event in history.select_events("/v1/status")):
        base_ms = status["reveal_deadline_ms"] - sum(
            part["duration_ms"] for part in status["extensions"] if part["phase"] == "reveal"
        )
        number, is_draining = status["round_number"], status["now_ms"] > base_ms
        if number in history.records and status["extensions"] and not is_draining:
            _check_grants(history, number, status["extensions"], is_draining)
    for number, record in history.records.items():
        header, parameters = record["header"], record["body"]["opening"]["parameters"]
        timeline, extensions = header["timeline_ms"], header["extensions"]
        windows_ms = parameters["commit_window_ms"] + parameters["reveal_window_ms"]
        extension_ms = timeline["reveal_deadline"] - timeline["opened"] - windows_ms
        parts_ms = sum(extension["duration_ms"] for extension in extensions)
        is_kept = extension_ms == header["extension_ms"] == parts_ms
        history.check_promise("the header explains each extension", is_kept, number, extensions)
        _check_grants(history, number, extensions, is_draining=True)
        if header["abandon_reason"]:
            overdue_ms = windows_ms + OVERDUE_TASK_TIMEOUTS * parameters["task_timeout_ms"]
            is_kept = timeline["final"] - timeline["opened"] >= overdue_ms
            history.check_promise("only an overdue round is abandoned", is_kept, number, timeline)


def check_overdue_rounds(history):
    """A status is overdue only after the windows, and long after the last visible progress."""
    statuses = [event["response"] for event in history.select_events("/v1/status")]
    for status in (status for status in statuses if status["is_overdue"]):
        if (record := history.records.get(status["round_number"])) is None:
            continue
        parameters = record["body"]["opening"]["parameters"]
        since_ms = status["now_ms"] - OVERDUE_TASK_TIMEOUTS * parameters["task_timeout_ms"]
        is_kept = status["phase"] not in ("commit", "final") and not any(
            other["round_number"] == status["round_number"]
            and since_ms < other["now_ms"] <= status["now_ms"]
            and other["phase"] != "final"  # its counts are zero
            and (
                other["reveal_count"] < status["reveal_count"]
                or (other["phase"], status["phase"]) == ("score", "merge")
                or (other["phase"] == "merge" and not other["mean"] and status["mean"])
            )
            for other in statuses
        )
        history.check_promise("a round that makes progress is not overdue", is_kept, status)


def check_admission(history):
    check_promise, paid_keys, refusals = history.check_promise, set(), defaultdict(list)
    for event in history.submissions:
        if event["response"].get("code") in ADMISSION_CODES:
            refusals[event["message"]["body"]["round_number"]].append(event)
    for number, record in history.records.items():
        opening, updates = record["body"]["opening"], record["body"]["updates"]
        parameters = opening["parameters"]
        check_promise("commits fit max_workers", len(updates) <= parameters["max_workers"], number)
        reserved_keys = paid_keys | set(parameters["reference_workers"])
        for event in refusals[number]:
            is_kept = event["message"]["key"] not in reserved_keys
            check_promise("a key that was paid has a reserved slot", is_kept, event)
        slot_count = parameters["max_workers"] - len(reserved_keys)
        commits = [item["commit"] for item in updates if item["commit"]["key"] not in reserved_keys]
        for index, commit in enumerate(commits):
            ticket = opening["shard_seed"], commit["key"], commit["body"]["ticket_nonce"]
            bit_count = 256 - int(hash_tagged("ticket", *ticket), 16).bit_length()
            min_bit_count = parameters["max_ticket_bits"] * (2 * index - slot_count) // slot_count
            check_promise("tickets get harder", bit_count >= min_bit_count, number, index)
        paid_keys = {update["commit"]["key"] for update in updates if update["reward"]} or paid_keys
    codes = (event["response"].get("code", "acknowledged") for event in history.submissions)
    history.measurements["submission_responses"] = Counter(codes)
