"""Checks of what clients sent and got back, against each other and against the final records."""

import bisect
import itertools
from collections import defaultdict

from benchmarks.independent.recorder import RETRYABLE_STATUSES
from benchmarks.independent.wire import PHASES, is_signed_by

RECOVERY_S = 30  # from the restart of all servers until they have a quorum


def get_position(status):
    return [status["round_number"], PHASES.index(status["phase"])]


def build_floor(observations):
    """Return a function from a time to the largest (end time, value) value before it, if any."""
    times, values = zip(*sorted(observations), strict=True)
    maxima = [None, *itertools.accumulate(values, max)]
    return lambda time_s: maxima[bisect.bisect_left(times, time_s)]


def check_order(history):
    check, statuses = history.check_promise, history.list_successes("/v1/status")

    def get_progress(status):
        return [
            *get_position(status),
            status["version"],
            status["commit_count"],
            status["reveal_count"],
        ]

    get_floor = build_floor((item["end_s"], get_progress(item["response"])) for item in statuses)
    final_reads = []
    for event in statuses:
        status, floor = event["response"], get_floor(event["start_s"]) or []
        check("P4", get_progress(status) >= floor, "statuses are linearizable", floor, event)
        number = history.get_final_round(status)
        final_reads.append((event, number))
        header, model = history.records.get(number, {}).get("header"), None
        if header and header["job_number"] == status["job_number"]:
            model = header["model"]
        model = model or history.jobs[status["job_number"]]["initial_model"]
        is_latest = status["model"]["digest"] == model["digest"]
        check("P4", is_latest, "a status names its job's last final model", event)
        if status["phase"] != "final" and status["now_ms"] > status["reveal_deadline_ms"]:
            header = history.records[status["round_number"]]["header"]
            deadline_ms = header["deadlines"]["reveal_deadline_ms"]
            extension_ms = header["extension_ms"]
            is_recorded = 0 <= deadline_ms - status["reveal_deadline_ms"] <= extension_ms
            check("deadlines", is_recorded, "a deadline moves only by recorded extensions", status)
            check(
                "deadlines",
                deadline_ms == status["reveal_deadline_ms"]
                or status["phase"] in ("commit", "reveal"),
                "no deadline moves after the seal",
                deadline_ms,
                status,
            )
    accounts = history.list_successes(r"/v1/accounts/\w+")
    final_reads += [(event, event["response"]["last_round"]) for event in accounts]
    get_floor = build_floor((event["end_s"], number) for event, number in final_reads)
    for event, number in final_reads:
        check(
            "P4", number >= (get_floor(event["start_s"]) or 0), "a final round stays final", event
        )


def check_moved_deadlines(history):
    """A round that moved a passed deadline must overlap an injected outage, or its recovery."""
    statuses = defaultdict(list)
    for event in history.list_successes("/v1/status") if history.outages is not None else ():
        if event["response"]["phase"] != "final":
            statuses[event["response"]["round_number"]].append(event)
    for number, events in statuses.items():
        end_s = max(event["end_s"] for event in events)
        for event in events:
            status = event["response"]
            for name in ("commit_deadline_ms", "reveal_deadline_ms"):
                if status["now_ms"] <= status[name]:
                    continue
                is_kept = status[name] == history.records[number]["header"]["deadlines"][name]
                is_kept = is_kept or any(
                    outage["start_s"] < end_s and event["start_s"] < outage["end_s"] + RECOVERY_S
                    for outage in history.outages
                )
                description = "only an outage moves a passed deadline"
                history.check_promise("deadlines", is_kept, description, name, status)


def check_immutability(history):
    first_responses = {}
    pattern = (
        r"/v1/(rounds/\d+(/(opening|record|audits|challenge|batches/.*))?|(settlements|jobs)/\d+)"
    )
    for event in history.list_successes(pattern):
        if (response := event["response"]) is not None:
            is_equal = first_responses.setdefault(event["path"], response) == response
            history.check_promise("P2", is_equal, "a published fact never changes", event)
    for event in history.list_successes(r"/v1/blobs/\w+"):
        history.check_promise(
            "P2", event["path"].endswith(event["response"]), "a blob has its digest", event
        )


def check_refusals(history):
    check, statuses = history.check_promise, history.list_successes("/v1/status")
    for event in history.events["request"] + history.lost_events:
        check("API", event.get("status") != 500, "no response is an internal error", event)
    for event in history.events["request"]:
        if event.get("must_fail") and not history.is_within_extension(
            event["message"]["body"]["round_number"], event["message"]["key"], event["end_s"]
        ):
            check("P1", event["status"] != 200, "a late or mismatched message is refused", event)
        if "expected_codes" in event and event["status"] not in RETRYABLE_STATUSES:
            is_refused = (
                event["status"] != 200 and event["response"]["code"] in event["expected_codes"]
            )
            check("secrecy", is_refused, "a request without its credential is refused", event)
        if "secret_until" in event:
            is_early = event["status"] == 200 and any(
                item["start_s"] > event["end_s"]
                and get_position(item["response"]) < event["secret_until"]
                for item in statuses
            )
            check("secrecy", not is_early, "nothing is disclosed before its phase", event)


def check_receipts(history):
    check, receipts = history.check_promise, defaultdict(list)
    signer = history.genesis["pool_key"], "receipt", history.pool_id
    for event in history.list_successes(r"/v1/(commits|reveals)(\?.*)?"):
        message = {name: event["message"][name] for name in ("body", "key", "signature")}
        receipt = event["response"]
        subject = message["body"]["round_number"], message["key"]
        result = history.results.get(subject, {})
        is_recorded = message == result.get("commit") or message["body"] == result.get("reveal")
        check("P3", is_recorded, "an acknowledged message is in the record", event)
        previous = receipts[subject, receipt["body"]["kind"]]
        previous.append(receipt)
        check(
            "API",
            receipt == previous[0] and is_signed_by(*signer, receipt),
            "a retry returns the same signed receipt",
            event,
        )
    surviving_digests = {event["digest"] for event in history.events["surviving-blob"]}
    for subject, result in history.results.items():
        if result["reveal"]:
            check(
                "P3",
                result["reveal"]["digest"] in surviving_digests,
                "a reveal survives the faults",
                subject,
            )


def check_admission(history):
    check, seeds = history.check_promise, defaultdict(dict)
    for event in history.events["request"]:
        if event["path"] != "/v1/reservations" or "expected_codes" in event:
            continue
        number, key = event["message"]["body"]["round_number"], event["message"]["key"]
        opening = history.records[number]["body"]["opening"]
        if event["status"] == 200 and (seed := event["response"]["body"]["shard_seed"]):
            check(
                "admission",
                seeds[number].setdefault(key, seed) == seed,
                "a key has one shard",
                event,
            )
        previous = history.results.get((number - 1, key))
        if previous and previous["weight"] and history.behaviors[key] in ("reference", "honest"):
            is_refused = event["response"].get("code") in ("pool_full", "ticket_too_weak")
            check("admission", not is_refused, "a rewarded key keeps its slot", event)
        check(
            "admission", len(seeds[number]) <= opening["capacity"], "slots fit the capacity", number
        )
    for event in history.events["request"]:
        if event["path"] == "/v1/commits" and "expected_codes" not in event:
            check(
                "admission",
                event["response"].get("code") != "no_reservation",
                "an acknowledged slot is kept",
                event,
            )


def check_commands(history):
    for event in history.events["command"]:
        is_successful = event["exit_code"] == 0 or not event.get("must_succeed")
        is_clean = is_successful and "Traceback" not in event["output"]
        history.check_promise("API", is_clean, "commands work during and after the faults", event)


CHECKS = (
    check_commands,
    check_order,
    check_moved_deadlines,
    check_immutability,
    check_refusals,
    check_receipts,
    check_admission,
)
