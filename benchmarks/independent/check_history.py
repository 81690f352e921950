"""Checks the output directory of client.py against the promises. Exits with 1 on a violation."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

import ledger_checks
import pay_checks
import request_checks
import round_checks
import window_checks
from history import History
from peft_model import PeftModel

EXAMPLE_COUNT = 5  # per promise, so that many violations of one cannot hide another's


def check_history(history, dishonest_keys):
    request_checks.check_immutable_reads(history)
    request_checks.check_responses(history)
    request_checks.check_read_order(history)
    request_checks.check_submissions(history)
    window_checks.check_deadlines(history)
    window_checks.check_timely_reveals(history)
    window_checks.check_extensions(history)
    window_checks.check_overdue_rounds(history)
    window_checks.check_admission(history)
    round_checks.check_updates(history)
    round_checks.check_validators(history, dishonest_keys)
    # The client reads the stakes after every record and every acknowledged blob.
    urls = {event["url"] for event in history.select_events("/v1/stakes")}
    is_complete = urls == set(history.coordinator_urls)
    history.check_promise("P3 all rounds and blobs are served after the faults", is_complete, urls)
    if is_complete:
        model = PeftModel(history.spec, history.directory / "base")
        request_checks.check_repair(history)
        ledger_checks.check_balances(history)
        ledger_checks.check_settlements(history)
        ledger_checks.check_stakes(history, dishonest_keys)
        round_checks.check_chain(history)
        round_checks.check_means(history)
        round_checks.check_model_bytes(history)
        round_checks.check_batches(history)
        round_checks.check_steps(history, model)
        pay_checks.check_pay(history, model)
    violations = sorted(history.violations.items())
    return history.measurements | {
        "http_statuses": Counter(event["status"] for event in history.events),
        "check_counts": dict(sorted(history.check_counts.items())),
        "check_count": history.check_counts.total(),
        "violation_examples": {promise: items[:EXAMPLE_COUNT] for promise, items in violations},
        "violation_counts": {promise: len(items) for promise, items in violations},
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("dishonest_keys", type=Path, help="POOL/dishonest-keys.json")
    options = parser.parse_args()
    keys = json.loads(options.dishonest_keys.read_text())
    report = check_history(History(options.output_directory), keys)
    print(json.dumps(report, indent=1))
    sys.exit(bool(report["violation_counts"]))
