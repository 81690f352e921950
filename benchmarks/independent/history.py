"""A recorded history, and the tally of the checks against it."""

import functools
import json
import re
from collections import Counter, defaultdict

OUTAGES_FILE = "outages.jsonl"  # beside the history's directory


class History:
    def __init__(self, directory, dishonest_keys):
        self.directory, self.dishonest_keys = directory, set(dishonest_keys)
        self.events = defaultdict(list)
        for line in (directory / "history.jsonl").read_text().splitlines():
            event = json.loads(line)
            self.events[event["kind"]].append(event)
        path, self.outages = directory.parent / OUTAGES_FILE, None  # unknown on several machines
        if path.exists():
            self.outages = list(map(json.loads, path.read_text().splitlines()))
        pool = self.list_responses(r"/v1/pool\?.*")[0]
        self.pool_id, self.genesis = pool["pool_id"], json.loads(pool["genesis_json"])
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
