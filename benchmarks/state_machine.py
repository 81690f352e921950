"""Record the log of simulated rounds, or replay one and print the state machine's costs.

The figures are of the last round: CPU time by phase and by entry type, and the sizes of the log and
the record. The printed digest shows whether a change of the code has changed a result.
"""

import argparse
import gc
import pickle
import time
import zlib
from collections import Counter
from pathlib import Path

import msgspec

from benchmarks import simulate_rounds
from hearthline.operations.record_checks import LedgerHistory, StoredRecord, find_stored_problems
from hearthline.protocol.crypto import compute_digest
from hearthline.protocol.entries import Batch
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.records import Phase
from hearthline.scheduler import Scheduler

BURST_MS = 30_000
PHASES = ("commit", "reveal", "burst", "after deadline", "after final")
STORM_OPTIONS = "--seats 4 --committee-size 9 --quorum-size 5 --evaluation-ms 100 --link-mb-s 300"


def record_log(path, simulation_arguments):
    options = simulate_rounds.build_parser().parse_args(
        [*STORM_OPTIONS.split(), *simulation_arguments]
    )
    pool, record = simulate_rounds.run_rounds(options, "mixed", options.seeds[0])
    batches = [msgspec.json.encode(batch) for batch in pool.log]
    timeline_ms = record.diagnostics.timeline_ms
    path.write_bytes(pickle.dumps((pool.genesis_json, pool.secret, batches, timeline_ms)))


def get_phase(time_ms, timeline_ms):
    deadline_ms = timeline_ms["reveal_deadline"]
    ends_ms = (timeline_ms["commit_deadline"], deadline_ms - BURST_MS, deadline_ms)
    return PHASES[sum(time_ms > end_ms for end_ms in ends_ms)]


class Replay:
    """Applies a log as its writer does, and adds up CPU seconds by (step, phase)."""

    def __init__(self, path):
        self.genesis_json, secret, self.batches, self.timeline_ms = pickle.loads(path.read_bytes())
        self.machine = StateMachine(self.genesis_json, secret)
        self.seconds, self.counts, self.sizes = Counter(), Counter(), Counter()
        self.seconds_by_time = Counter()
        self.records, self.checkpoint = [], None
        self._phase = None

    def run_step(self, name, function, *arguments):
        start_s = time.thread_time()
        result = function(*arguments)
        duration_s = time.thread_time() - start_s
        if self._phase:
            self.seconds[name, self._phase] += duration_s
            offset_ms = self.machine.time_ms - self.timeline_ms["reveal_deadline"]
            self.seconds_by_time[offset_ms // 1000] += duration_s
        return result

    def apply_batches(self):
        machine, scheduler, decoder = self.machine, Scheduler(), msgspec.json.Decoder(Batch)
        for data in self.batches:
            if machine.time_ms >= self.timeline_ms["opened"]:
                self._phase = get_phase(machine.time_ms, self.timeline_ms)
            batch = self.run_step("decode", decoder.decode, data)
            name = "final batch" if data is self.batches[-1] else "apply"
            if record := self.run_step(name, machine.apply_batch, batch).record:
                self.records.append(record)
            if self._phase is None:
                continue
            status = self.run_step("status", machine.get_status)
            self.run_step("schedule", scheduler.plan_entries, machine)
            if status.phase is Phase.MERGE:
                self.run_step("prepare finality", list, machine.prepare_finality())
            for entry in batch.entries:
                self.counts[type(entry).__name__, self._phase] += 1
                self.sizes[type(entry).__name__] += len(msgspec.json.encode(entry))
        self._phase = PHASES[-1]
        self.checkpoint = self.run_step("checkpoint", machine.get_checkpoint)
        self.run_step("apply", machine.apply_batch, Batch(machine.time_ms, []))  # opens a round

    def time_entries(self):
        """Split the step `apply` by entry type. The timers add about 1 us per entry."""
        process_entry = self.machine._process_entry

        def process_timed_entry(entry, *arguments):
            start_s = time.perf_counter()
            outcome = process_entry(entry, *arguments)
            self.seconds[type(entry).__name__, self._phase] += time.perf_counter() - start_s
            return outcome

        self.machine._process_entry = process_timed_entry


def print_costs(replay):
    def print_row(name, names, suffix=""):
        seconds = (sum(replay.seconds[item, phase] for item in names) for phase in PHASES)
        print(f"{name:20}{''.join(f'{value:15.2f}' for value in seconds)}{suffix}")

    print(f"{'CPU seconds':20}{''.join(f'{phase:>15}' for phase in PHASES)}")
    machine_steps = ("apply", "prepare finality", "final batch")
    print_row("state machine", machine_steps)
    for name in (*machine_steps, "decode", "status", "schedule", "checkpoint"):
        print_row(name, [name])
    for name, size in replay.sizes.most_common(6):
        count = sum(replay.counts[name, phase] for phase in PHASES)
        late_count = replay.counts[name, "after deadline"]
        print_row(f"  {name}", [name], f"  {count} ({late_count} late) of {size // count} B")
    burst_s = max(replay.seconds_by_time[second] for second in range(-BURST_MS // 1000, 0))
    print(f"busiest second of the burst: {burst_s:.2f} s")
    record = replay.records[-1]
    body = msgspec.json.encode(record.body)
    print(
        f"{record.header.reveal_count} reveals; log {replay.sizes.total() / 1e6:.1f} MB; record "
        f"{len(body) / 1e6:.1f} MB, compressed {len(zlib.compress(body, 1)) / 1e6:.1f} MB; "
        f"checkpoint {len(replay.checkpoint) / 1e6:.1f} MB"
    )
    print(f"digest of the state and the record: {compute_digest(replay.checkpoint)}")


def time_verification(replay):
    """Print the time of the checks of `verify --records-only` that need no request."""
    previous, ledger = None, LedgerHistory()
    for data in map(msgspec.json.encode, replay.records):
        start_s, start_cpu_s = time.monotonic(), time.process_time()
        stored = StoredRecord(data)
        problems = [*find_stored_problems(replay.genesis_json, stored, previous)]
        problems += ledger.add_round(stored)
        previous = stored
        print(
            f"verify: {time.monotonic() - start_s:.1f} s, {time.process_time() - start_cpu_s:.1f} "
            f"CPU s, {len(problems)} problems"
        )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("log", type=Path)
    parser.add_argument("--record", action="store_true", help="takes simulate_rounds' options")
    parser.add_argument("--verify", action="store_true", help="also check the records")
    arguments, simulation_arguments = parser.parse_known_args()
    gc.disable()  # as in a coordinator during a round
    if arguments.record:
        record_log(arguments.log, simulation_arguments)
    else:
        replay = Replay(arguments.log)
        replay.time_entries()
        replay.apply_batches()
        print_costs(replay)
        if arguments.verify:
            time_verification(replay)


if __name__ == "__main__":
    main()
