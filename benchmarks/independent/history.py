"""A recorded history, and the tally of the checks that run on it."""

import json
import re
from collections import Counter, defaultdict

import safetensors.numpy
from wire import decode_batch


class History:
    """The events of `history.jsonl` in `directory`, in the order in which they ended."""

    def __init__(self, directory):
        self.directory, self._selections = directory, {}
        with (directory / "history.jsonl").open() as file:
            self.events = [json.loads(line) for line in file]
        self.check_counts, self.violations, self.measurements = Counter(), defaultdict(list), {}
        pool = self.select_events("/v1/pool")[0]["response"]
        self.pool_id, self.genesis = pool["pool_id"], pool["genesis"]
        self.storage_urls = [node["url"] for node in pool["storage_nodes"]]
        self.coordinator_urls, self.spec = pool["coordinator_urls"], pool["genesis"]["model"]
        records = [event["response"] for event in self.select_events(r"/v1/rounds/\d+/record")]
        records.sort(key=lambda record: record["header"]["round_number"])
        self.records = {record["header"]["round_number"]: record for record in records}
        self.submissions = [event for event in self.events if "behavior" in event]
        self._behaviors = {event["message"]["key"]: event["behavior"] for event in self.submissions}

    def select_events(self, path_pattern, status=200):
        if (path_pattern, status) not in self._selections:
            self._selections[path_pattern, status] = [
                event
                for event in self.events
                if event["status"] == status and re.fullmatch(path_pattern, event["path"])
            ]
        return list(self._selections[path_pattern, status])

    def select_means(self):
        """Yield (event, round number, digest) of each response that has or names a mean."""
        for event in self.select_events(r"/v1/means/\d+"):
            yield event, int(event["path"].split("/")[3]), event["response"]
        for event in self.select_events("/v1/status"):
            if mean := event["response"]["mean"]:
                yield event, event["response"]["round_number"], mean["digest"]

    def get_behavior(self, update):
        return self._behaviors.get(update["commit"]["key"], "reference")

    def read_batch(self, number, purpose):
        return decode_batch(
            self.select_events(f"/v1/rounds/{number}/batches/{purpose}")[0]["response"]
        )

    def read_blob(self, digest):
        return (self.directory / "blobs" / digest).read_bytes()

    def read_tensor(self, digest, name):
        return safetensors.numpy.load(self.read_blob(digest))[name]

    def check_promise(self, promise, is_kept, *context):
        self.check_counts[promise] += 1
        if not is_kept:
            self.violations[promise].append(str(context)[:900])
