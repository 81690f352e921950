"""A cluster of processes that append to the replicated log and record what they observe."""

import asyncio
import bisect
import itertools
import os
import shutil
import time
from contextlib import suppress
from typing import NamedTuple

import msgspec

from hearthline.coordinator.replication import membership
from hearthline.coordinator.replication.factory import open_configured_log
from hearthline.coordinator.replication.log import LOG_START, LogUnavailableError
from hearthline.local.processes import ProcessGroup
from hearthline.pool.config import build_local_config
from hearthline.service import configure_logging
from tests.support.liveness import wait_until

SECRET = b"s" * 32


class Observation(NamedTuple):
    operation: str
    start_s: float
    end_s: float
    index: int
    digest: str
    leader: str | None


async def run_log_node(config, name, directory, record_size=200):
    configure_logging(name)
    followed = LOG_START
    async with open_configured_log(config, SECRET, name, directory / name) as log:
        with open(directory / f"{name}.jsonl", "ab", buffering=0) as history:

            def write_observation(operation, start_s, position):
                row = (operation, start_s, time.monotonic(), position.index, position.digest)
                history.write(b"\n" + msgspec.json.encode((*row, log.get_leader_name())))

            while True:
                await asyncio.sleep(0.05)
                with suppress(LogUnavailableError):
                    start_s = time.monotonic()
                    head = await log.read_head()
                    write_observation("head", start_s, head)
                    while followed.index < head.index:
                        for record in await log.read_records(followed):
                            followed = record.position
                            write_observation("follow", start_s, followed)
                    if record := await log.append_record(head, os.urandom(record_size)):
                        write_observation("append", start_s, record.position)


async def run_unpromoted_node(**arguments):
    async def report_learner(peers, member_id):
        print("running as a learner", flush=True)

    membership.promote_learner = report_learner
    await run_log_node(**arguments)


class LogCluster(ProcessGroup):
    def __init__(self, directory, member_count):
        super().__init__(directory)
        self.directory = directory
        self.config = build_local_config(member_count)
        self.member_names = [coordinator.name for coordinator in self.config.coordinators]

    def start_members(self, names, config=None):
        for name in names:
            arguments = {"config": config or self.config, "name": name, "directory": self.directory}
            self.start_node(name, f"{__name__}:run_log_node", arguments)

    def kill_members(self, names):
        for name in names:
            self.pause_node(name)
        for name in names:
            self.kill_node(name)

    def copy_disk(self, name):
        self.pause_node(name)
        shutil.copytree(self.directory / name, self.directory / f"{name}.copy")
        self.resume_node(name)

    def erase_disk(self, name):
        shutil.rmtree(self.directory / name)

    def restore_disk(self, name):
        self.erase_disk(name)
        (self.directory / f"{name}.copy").rename(self.directory / name)

    def read_observations(self, name):
        path = self.directory / f"{name}.jsonl"
        lines = path.read_bytes().splitlines() if path.exists() else []
        return [msgspec.json.decode(line, type=Observation) for line in lines if line[-1:] == b"]"]

    def list_appends(self, name, since_s):
        observations = self.read_observations(name)
        return [row for row in observations if row.operation == "append" and row.start_s > since_s]

    def wait_for_appends(self, names, count=3, timeout_s=120):
        since_s = time.monotonic()

        def have_all_appended():
            self.check_exit_codes()
            return all(len(self.list_appends(name, since_s)) >= count for name in names)

        wait_until(have_all_appended, timeout_s)

    def wait_for_message(self, name, text):
        wait_until(lambda: text in self.get_log_path(name).read_text(), 120)

    def sort_leader_first(self):
        leader = self.read_observations(self.member_names[0])[-1].leader
        return sorted(self.member_names, key=lambda name: name != leader)

    def check_history(self):
        """Assert that no index had two digests, and that no head was behind an earlier result."""
        rows = [row for name in self.names for row in self.read_observations(name)]
        digests = {}
        for row in rows:
            assert digests.setdefault(row.index, row.digest) == row.digest
        rows.sort(key=lambda row: row.end_s)
        max_indexes = list(itertools.accumulate((row.index for row in rows), max, initial=0))
        for row in rows:
            earlier_count = bisect.bisect_left(rows, row.start_s, key=lambda row: row.end_s)
            assert row.operation != "head" or row.index >= max_indexes[earlier_count]
