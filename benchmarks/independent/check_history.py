"""Checks the output directory of client.py against the promises. Exits with 1 on a violation."""

import argparse
import json
import sys
from collections import Counter
from pathlib import Path

import request_checks
import round_checks
from history import History


def check_history(history, dishonest_keys):
    request_checks.check_immutable_reads(history)
    request_checks.check_read_order(history)
    request_checks.check_submissions(history)
    request_checks.check_deadlines(history)
    round_checks.check_updates(history)
    round_checks.check_validators(history, dishonest_keys)
    # The client reads settlements last, after every record and every acknowledged blob.
    urls = {event["url"] for event in history.select_events("/v1/settlement.*")}
    is_complete = urls == set(history.coordinator_urls)
    history.check_promise("P3 all rounds and blobs are served after the faults", is_complete, urls)
    if is_complete:
        request_checks.check_ledger(history)
        round_checks.check_chain(history)
        round_checks.check_model_bytes(history)
        round_checks.check_losses(history)
    return history.measurements | {
        "http_statuses": Counter(event["status"] for event in history.events),
        "check_counts": dict(sorted(history.check_counts.items())),
        "violation_count": len(history.violations),
        "violations": history.violations[:20],
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("dishonest_keys", type=Path, help="POOL/dishonest-keys.json")
    options = parser.parse_args()
    keys = json.loads(options.dishonest_keys.read_text())
    report = check_history(History(options.output_directory), keys)
    print(json.dumps(report, indent=1))
    sys.exit(bool(report["violation_count"]))
