"""Seeded schedules of reordered, repeated, missing and hostile entries.

With fewer than a third of the validators hostile, every result is right. With any number, and with
any scheduler entries, `apply_batch` does not raise and replicas agree.
"""

import random
from collections import Counter

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.checks import find_violations
from devtools.simulation.invariants import apply_checked_batch
from devtools.simulation.storage import build_storage_entries
from devtools.simulation.validator import ScriptedValidators
from hearthline.bench.coalition.strategies import HONEST, Action
from hearthline.protocol import entries
from hearthline.protocol.committees.entries import (
    AddAssignees,
    AvoidValidators,
    CloseWave,
    ReissueTask,
    RestartAttempt,
)
from hearthline.protocol.committees.evidence import find_evidence_problems
from hearthline.protocol.committees.messages import encode_rows
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.messages import Receipt, compute_commitment
from hearthline.protocol.pool_state import decode_state
from hearthline.protocol.records import compute_header_digest
from hearthline.scheduler import Scheduler
from tests.support.simulation import SECRET, build_parameters

SHARD_COUNT = 8
SCHEDULES_PER_SHARD = 125
MAX_BATCH_COUNT = 3000
HOSTILE_BATCH_COUNT = 150  # a round with many hostile validators need not end
WORKERS = world.build_keys("worker", 5)
HOSTILE_ACTIONS = [Action(error) for error in (0.1, 0.9, 1.1, -50, 50, 90)] + [
    Action(is_guess=True),
    Action(skips_row_checks=True),
    Action(fails_row_checks=True),
]
PARAMETERS = build_parameters(
    commit_window_ms=1500,
    reveal_window_ms=2000,
    task_timeout_ms=700,
    seats_per_validator=3,
    merge_fan_in=2,
    step_candidates=(1000,),
)


class Schedule:
    """Honest nodes retry their entries; the network reorders, repeats and drops them."""

    def __init__(self, seed):
        self.rng = random.Random(seed)
        count, self.is_minority = self.rng.choice([1, 4, 4, 7, 9]), seed % 3 > 0
        self.parameters = replace(
            PARAMETERS,
            quorum_size=min(4, count // 2 + 1),
            replays_per_validator=self.rng.choice([2, 8]),
        )
        genesis = world.build_genesis(count, self.parameters)
        colluder_count = (
            (count - 1) // 3 if self.is_minority else self.rng.randint(count // 3 + 1, count)
        )
        self.colluders = frozenset(self.rng.sample(list(genesis.stakes), colluder_count))
        self.genesis_json = world.encode_genesis(genesis)
        self.machine, self.scheduler = StateMachine(self.genesis_json, SECRET), Scheduler()
        self.validators = ScriptedValidators(self.machine)
        self.validators.choose_action = self.choose_action
        # A retry needs so many lies that over a third of the validators are suspended.
        self.lie_rate = self.rng.choice([0.1, 0.3, 0.6] + ([] if self.is_minority else [0.8, 0.9]))
        self.pending = [entries.SetStorageNodes(world.STORAGE_NODES)]
        self.sent, self.log, self.records = [], [], []
        self.round_number, self.checkpoint = 0, (None, 0)
        self.acknowledged, self.refused = set(), set()
        self.has_retried = False
        self.abandon_rate = self.rng.choice([0, 0, 0, 0.3])

    def run_rounds(self, round_count):
        while len(self.records) < round_count:
            if not self.is_minority and len(self.log) >= HOSTILE_BATCH_COUNT:
                return
            assert len(self.log) < MAX_BATCH_COUNT, self.machine.get_status().waiting_for
            if checkpoint := self.machine.get_checkpoint():
                self.checkpoint = checkpoint, len(self.log)
            self.queue_entries()
            self.apply_batch(self.draw_batch())

    def queue_entries(self):
        machine, opening = self.machine, self.machine.get_opening()
        if opening is None:
            return
        if opening.round_number > self.round_number:
            self.round_number = opening.round_number
            for worker in WORKERS:
                content = self.rng.choice(["update", "update", "copy", "false-row"])
                submission = world.build_submission(machine.pool_id, opening, worker, 0, content)
                self.pending.append(world.build_reservation(machine.pool_id, opening, worker))
                self.pending += [entry for entry in submission if self.rng.random() < 0.9]
        self.pending += self.validators.answer_tasks(sorted(machine.pop_notified_validators()))
        self.pending += self.scheduler.plan_entries(machine)
        self.pending += build_storage_entries(machine)

    def choose_action(self, key, task):
        is_lying = key in self.colluders and self.rng.random() < self.lie_rate
        return self.rng.choice(HOSTILE_ACTIONS) if is_lying else HONEST

    def draw_scheduler_entry(self):
        rng, number = self.rng, self.round_number
        if rng.random() < 0.03:
            return RestartAttempt(number, rng.randrange(2))
        return rng.choice(
            [
                AddAssignees(number, rng.randrange(30), rng.choice([0, 5, 8, 2**53])),
                ReissueTask(number, rng.randrange(30)),
                CloseWave(number, rng.randrange(2)),
                AvoidValidators(number, tuple(rng.sample(range(30), rng.randrange(30)))),
            ]
        )

    def draw_batch(self):
        rng = self.rng
        time_ms = max(0, self.machine.time_ms + rng.choice([-50, 0, 100, 400, 600, 900, 900, 2500]))
        drawn = [entry for entry in self.pending if rng.random() < 0.7]
        self.sent += drawn
        if self.sent:
            drawn += [rng.choice(self.sent), self.corrupt_entry(rng.choice(self.sent))]
        drawn += [self.draw_heartbeat(node.name, time_ms) for node in world.STORAGE_NODES]
        drawn += [*self.draw_operator_entries(), self.draw_scheduler_entry()]
        drawn = [
            replace(entry, arrival_ms=time_ms) if isinstance(entry, entries.RevealEntry) else entry
            for entry in drawn
            if rng.random() < 0.9
        ]
        rng.shuffle(drawn)
        return entries.Batch(time_ms, drawn)

    def draw_heartbeat(self, name, time_ms):
        if (value := self.rng.random()) < 0.98:
            return entries.HeartbeatEntry(name, time_ms)
        return entries.HeartbeatEntry(name, time_ms // 2, value < 0.99)

    def draw_operator_entries(self):
        """Abandon the open round or a neighbor in any phase, and undo the effects on the pool."""
        if not self.abandon_rate:
            return []
        if self.rng.random() > self.abandon_rate:
            return [entries.SetParameters(self.parameters), entries.SetPaused(False)]
        numbers = [self.round_number + self.rng.choice([-1, 0, 0, 1]) for _ in range(2)]
        overdue = replace(
            self.parameters, reveal_window_ms=1, task_timeout_ms=1, evaluation_time_ms=1
        )
        return [entries.SetParameters(overdue)] + [
            entries.AbandonRound(number, "test") for number in numbers
        ]

    def corrupt_entry(self, entry):
        """Change one field of a message, and sign it with a key that the adversary holds."""
        if not hasattr(entry, "message"):
            return entry
        rng, body = self.rng, entry.message.body
        name = rng.choice(body.__struct_fields__)
        value = {
            type(UNSET): 1,
            int: rng.choice([0, 1, 2, 3, 2**53]),
            str: "f" * 64,
            bytes: encode_rows(
                [rng.choices([-(2**53), 0, 2**53], k=rng.choice([0, 1, 2, 5, 7, 14, 21, 32]))]
            ),
        }[type(getattr(body, name))]
        is_worker = isinstance(
            entry, entries.ReservationEntry | entries.CommitEntry | entries.RevealEntry
        )
        key = rng.choice([WORKERS[0]] if is_worker else [WORKERS[0], *sorted(self.colluders)])
        body = replace(body, **{name: value})
        return replace(entry, message=world.sign_body(self.machine.pool_id, key, body))

    def apply_batch(self, batch):
        result = apply_checked_batch(self.machine, batch)
        self.log.append((batch, result))
        for entry, outcome in zip(batch.entries, result.outcomes, strict=True):
            if isinstance(entry, entries.RevealEntry):
                identity = (entry.message.body.round_number, entry.message.key)
                if isinstance(outcome, Receipt):
                    self.acknowledged.add(identity)
                elif outcome.code is ErrorCode.REVEAL_LATE and identity not in self.acknowledged:
                    self.refused.add(identity)
                entry = replace(entry, arrival_ms=0)
            retried_codes = (ErrorCode.UNAVAILABLE, ErrorCode.REVEAL_EARLY)
            is_retried = isinstance(outcome, Refusal) and outcome.code in retried_codes
            if isinstance(outcome, Refusal) and self.machine.get_challenge() is None:
                is_retried |= outcome.code in (ErrorCode.NO_RESERVATION, ErrorCode.NO_COMMITMENT)
            if not is_retried and entry in self.pending:
                self.pending.remove(entry)
        abandoned_numbers = [
            entry.round_number
            for entry, outcome in zip(batch.entries, result.outcomes, strict=True)
            if isinstance(entry, entries.AbandonRound) and outcome is None
        ]
        is_abandoned = result.record and result.record.header.abandon_reason
        assert abandoned_numbers == ([result.record.header.round_number] if is_abandoned else [])
        if result.record:
            self.records.append(result.record)
        status = self.machine.get_status()
        self.has_retried |= "a new attempt" in (status.waiting_for or "")
        assert status.round_number <= len(self.records) + 1

    def check_records(self):
        previous_digest, counted, used_batches = self.machine.pool_id, set(), set()
        for number, record in enumerate(self.records, 1):
            header, model = record.header, record.body.opening.model
            assert find_evidence_problems(self.machine.pool_id, world.SPEC, record) == []
            if header.abandon_reason is not None:
                self.check_abandoned_record(record)
            elif self.is_minority:
                assert find_violations(record, self.colluders) == []
            batches = {*record.body.score_batches, record.body.step_batch} - {None}
            assert used_batches.isdisjoint(batches)
            used_batches.update(batches)
            assert (header.round_number, header.previous_digest) == (number, previous_digest)
            previous_digest = compute_header_digest(header)
            for update in (update for update in record.body.updates if update.reveal):
                counted.add((number, update.commit.key))
                assert update.commit.body.commitment == compute_commitment(
                    self.machine.pool_id, model.digest, update.commit.key, update.reveal
                )
        assert counted == {item for item in self.acknowledged if item[0] <= len(self.records)}
        assert counted.isdisjoint(self.refused)

    def check_abandoned_record(self, record):
        header, body = record.header, record.body
        assert (header.model, header.velocity, header.step) == (body.opening.model, None, 0)
        assert not any(update.weight or update.reward for update in body.updates)
        assert not any(result.reward or result.slashed for result in body.validators)
        duration_ms = (
            record.diagnostics.timeline_ms["final"] - record.diagnostics.timeline_ms["opened"]
        )
        assert duration_ms >= PARAMETERS.commit_window_ms  # the bound that a restore assumes

    def check_replay(self):
        checkpoint, position = self.checkpoint
        replica = StateMachine(self.genesis_json, SECRET, decode_state(checkpoint))
        for batch, result in self.log[position:]:
            assert replica.apply_batch(batch) == result
        assert replica.get_checkpoint() == self.machine.get_checkpoint()


@pytest.mark.parametrize("shard", range(SHARD_COUNT))
def test_promises_hold_under_hostile_schedules(shard):
    counts = Counter()
    for seed in range(shard * SCHEDULES_PER_SHARD, (shard + 1) * SCHEDULES_PER_SHARD):
        schedule = Schedule(seed)
        try:
            schedule.run_rounds(2 if seed % 4 == 0 else 1)
            schedule.check_records()
            schedule.check_replay()
        except Exception as error:
            error.add_note(f"schedule seed: {seed}")
            raise
        counts["retry"] += schedule.has_retried
        for record in schedule.records:
            counts["dispute"] += record.header.jury_count
            counts["accepted"] += record.header.accepted_count
            counts["confirmation"] += len(record.body.evidence.confirmations)
            counts["failed audit"] += record.header.failed_audit_count
            counts["abandoned"] += record.header.abandon_reason is not None
    assert min(counts.values()) >= 5, counts
