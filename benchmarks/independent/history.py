"""A recorded history, and the tally of the checks against it."""

import functools
import json
import re
from collections import Counter, defaultdict

OUTAGES_FILE = "outages.jsonl"  # beside the history's directory
OPERATOR_FILE = "operator.jsonl"  # the same


def read_events(path):
    """Return the complete lines of `path`, to which another process may be appending."""
    return list(map(json.loads, path.read_text().split("\n")[:-1])) if path.exists() else []


def find_round_number(event):
    """Return the round that `event` is about, or None."""
    if match := re.match(r"/v1/(?:rounds|means)/(\d+)", event.get("path", "")):
        return int(match[1])
    response = event["response"] if event.get("status") == 200 else None
    if isinstance(response, dict):
        if response.get("publication"):
            return response["publication"]["body"]["status"]["round_number"]
        if event["path"] == "/v1/status" or event["path"].startswith("/v1/accounts/"):
            return response.get("round_number", response.get("last_round"))
    message = event.get("message")
    return (message.get("body", {}) if isinstance(message, dict) else event).get("round_number")


class History:
    """`events` has all but `lost_events`, which are about the rounds that a restore has lost."""

    def __init__(self, directory, dishonest_keys):
        self.directory, self.dishonest_keys = directory, set(dishonest_keys)
        events = list(map(json.loads, (directory / "history.jsonl").read_text().splitlines()))
        events += read_events(directory.parent / OPERATOR_FILE)
        statuses = (item["response"] for item in events if item.get("path") == "/v1/status")
        self.lost_ranges = max((item.get("lost_rounds", []) for item in statuses), default=[])
        self.lost_rounds = {n for first, last in self.lost_ranges for n in range(first, last + 1)}
        self.events, self.lost_events = defaultdict(list), []
        for event in events:
            if (number := find_round_number(event)) in self.lost_rounds:
                self.lost_events.append(event | {"lost_round": number})
            else:
                self.events[event["kind"]].append(event)
        path, self.outages = directory.parent / OUTAGES_FILE, None  # unknown on several machines
        if path.exists():
            self.outages = read_events(path)
        pool = self.list_responses(r"/v1/pool\?.*")[0]
        self.pool_id, self.genesis = pool["pool_id"], json.loads(pool["genesis_json"])
        self.jobs = {1: self.genesis}
        self.jobs |= {job["number"]: job for job in self.list_responses(r"/v1/jobs/\d+")}
        records = self.list_responses(r"/v1/rounds/\d+/record")
        records.sort(key=lambda record: record["header"]["round_number"])
        self.records = {record["header"]["round_number"]: record for record in records}
        self.results = {
            (number, update["commit"]["key"]): update
            for number, record in self.records.items()
            for update in record["body"]["updates"]
        }
        self.behaviors = defaultdict(lambda: "honest")  # the standard worker is not recorded
        self.behaviors |= {event["key"]: event["behavior"] for event in self.events["update"]}
        self.check_counts, self.violations = Counter(), defaultdict(list)

    @functools.cached_property
    def untrained_updates(self):
        """The (round number, key) of each update that is not the procedure's result."""
        events = (event for event in self.events["update"] if not event["is_trained"])
        return {(event["round_number"], event["key"]) for event in events}

    def get_job(self, round_number):
        """Return the `Job` of a final round, or the genesis record, which has the same fields."""
        return self.jobs[self.records[round_number]["body"]["opening"]["job_number"]]

    def get_previous_round(self, round_number):
        """Return the last final round before `round_number`, or 0."""
        return max((number for number in self.records if number < round_number), default=0)

    def get_final_round(self, status):
        return self.get_previous_round(status["round_number"] + (status["phase"] == "final"))

    def is_within_extension(self, round_number, key, end_s=float("inf")):
        """Return whether `key` missed a deadline by `end_s` that an outage then moved."""
        return any(
            event["now_ms"] <= self.records[round_number]["header"]["deadlines"][event["name"]]
            for event in self.events["missed-deadline"]
            if (event["round_number"], event["key"]) == (round_number, key)
            and event["time_s"] <= end_s
        )

    def list_successes(self, path_pattern):
        return [
            event
            for event in self.events["request"]
            if event["status"] == 200 and re.fullmatch(path_pattern, event["path"])
        ]

    def list_responses(self, path_pattern):
        return [event["response"] for event in self.list_successes(path_pattern)]

    def read_blob(self, blob):
        return (self.directory / "blobs" / blob["digest"]).read_bytes()

    def check_promise(self, promise, is_kept, description, *context):
        """Count one check of `promise`. `description` states what is expected."""
        self.check_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(f"{description}: {str(context)[:700]}")
