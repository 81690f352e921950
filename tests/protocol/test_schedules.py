"""10,000 seeded schedules of reordered, repeated, missing and hostile entries."""

import random

import pytest
from msgspec.structs import replace

from hearthline.bench.simulation import world
from hearthline.bench.simulation.audit import find_violations
from hearthline.protocol import entries
from hearthline.protocol.committees import tasks
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.messages import Receipt, compute_commitment, encode_rows
from hearthline.protocol.records import compute_header_digest
from tests.support.simulation import SECRET, build_parameters

SHARD_COUNT = 20
SCHEDULES_PER_SHARD = 500
MAX_BATCH_COUNT = 3000
WORKERS = world.build_keys("worker", 5)
PARAMETERS = build_parameters(
    commit_window_ms=1500,
    reveal_window_ms=2000,
    task_timeout_ms=1500,
    seats_per_validator=3,
    merge_fan_in=2,
    step_candidates=(1000,),
)
SHORT_PARAMETERS = replace(  # overdue at once
    PARAMETERS, reveal_window_ms=1, task_timeout_ms=1, evaluation_time_ms=1
)


class Schedule:
    """Honest nodes retry their entries; the network reorders, repeats and drops them."""

    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.genesis = world.build_genesis(self.rng.choice([1, 4, 4, 7, 9]), PARAMETERS)
        keys = list(self.genesis.stakes)
        self.colluders = frozenset(self.rng.sample(keys, (len(keys) - 1) // 3))
        self.machine = StateMachine(self.genesis, SECRET)
        self.pending = [entries.SetStorageNodes(world.STORAGE_NODES)]
        self.sent, self.log, self.records = [], [], []
        self.round_number, self.checkpoint = 0, (None, 0)
        self.acknowledged, self.refused = set(), set()
        self.abandon_rate = self.rng.choice([0, 0, 0, 0.3])

    def run_rounds(self, round_count):
        while len(self.records) < round_count:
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
            self.round_number, self.cursors, self.digests = opening.round_number, {}, {}
            for worker in WORKERS:
                submission = world.build_submission(machine.pool_id, opening, worker)
                self.pending += [entry for entry in submission if self.rng.random() < 0.9]
        for key in sorted(machine.pop_notified_validators()):
            events = machine.get_feed(self.round_number, key, self.cursors.get(key, 0)).events
            self.cursors[key] = self.cursors.get(key, 0) + len(events)
            self.pending += filter(None, (self.build_answer(key, event) for event in events))
        if recipe := machine.get_status().recipe:
            self.pending.append(world.build_model(self.round_number, recipe))

    def build_answer(self, key, event):
        number, rules = self.round_number, self.machine.get_challenge().rules
        error = self.rng.choice([0, 0, 0, 0.1, 0.9, 1.1, -50]) if key in self.colluders else 0
        match event:
            case tasks.UpdateRevealed():
                self.digests[event.update_index] = event.blob.digest
            case tasks.SumTask():
                return world.build_sum(key, number, event, int(error))
            case tasks.StepTask():
                loss = world.compute_true_loss(event) + int(error * world.LOSS_TOLERANCE)
                return world.build_report(key, number, event.task_id, [(loss,)])
            case tasks.ScoreTask():
                opening, change, rows = (
                    self.machine.get_opening(),
                    error * rules.tolerance.score,
                    [],
                )
                for index in event.update_indexes:
                    row = world.compute_true_measurement(opening, rules, self.digests[index])
                    row = world.add_rounding_error(row, rules, self.rng)
                    rows.append(row._replace(score=row.score + int(change)))
                return world.build_report(key, number, event.task_id, rows)
        return None

    def draw_batch(self):
        rng = self.rng
        time_ms = max(0, self.machine.time_ms + rng.choice([-50, 0, 100, 400, 600, 900, 900, 2500]))
        drawn = [entry for entry in self.pending if rng.random() < 0.7]
        self.sent += drawn
        if self.sent:
            drawn += [rng.choice(self.sent), self.corrupt_entry(rng.choice(self.sent))]
        drawn += [self.draw_heartbeat(node.name, time_ms) for node in world.STORAGE_NODES]
        drawn += self.draw_operator_entries()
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
        stall = (self.rng.randrange(time_ms + 1), self.rng.randrange(2 * time_ms + 1))
        return entries.HeartbeatEntry(name, time_ms // 2, value < 0.99, (stall,))

    def draw_operator_entries(self):
        """Abandon the open round or a neighbor in any phase, and undo the effects on the pool."""
        if not self.abandon_rate:
            return []
        if self.rng.random() > self.abandon_rate:
            return [entries.SetParameters(PARAMETERS), entries.SetPaused(False)]
        numbers = [self.round_number + self.rng.choice([-1, 0, 0, 1]) for _ in range(2)]
        return [entries.SetParameters(SHORT_PARAMETERS)] + [
            entries.AbandonRound(number, "test") for number in numbers
        ]

    def corrupt_entry(self, entry):
        """Change one field of a message, and sign it with a key that the adversary holds."""
        if not hasattr(entry, "message"):
            return entry
        rng, body = self.rng, entry.message.body
        name = rng.choice(body.__struct_fields__)
        value = {
            int: rng.choice([0, 1, 2, 3, 2**53]),
            str: "f" * 64,
            bytes: encode_rows(
                ((rng.choice([-(2**53), 2**53]),) * rng.randrange(9),) * rng.randrange(3)
            ),
        }[type(getattr(body, name))]
        is_worker = isinstance(entry, entries.CommitEntry | entries.RevealEntry)
        key = rng.choice([WORKERS[0]] if is_worker else ["e" * 64, *sorted(self.colluders)])
        return replace(entry, message=world.wrap_message(key, replace(body, **{name: value})))

    def apply_batch(self, batch):
        result = self.machine.apply_batch(batch)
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
        assert self.machine.get_status().round_number <= len(self.records) + 1

    def check_records(self):
        previous_digest, counted, used_batches = self.machine.pool_id, set(), set()
        for number, record in enumerate(self.records, 1):
            header, model = record.header, record.body.opening.model
            if header.abandon_reason is None:
                assert find_violations(record, self.colluders) == []
            else:
                self.check_abandoned_record(record)
            assert used_batches.isdisjoint(record.body.batches.values())
            used_batches.update(record.body.batches.values())
            assert (header.round_number, header.previous_digest) == (number, previous_digest)
            previous_digest = compute_header_digest(header)
            for update in (update for update in record.body.updates if update.reveal):
                counted.add((number, update.commit.key))
                assert update.commit.body.commitment == compute_commitment(
                    self.machine.pool_id, model.digest, update.commit.key, update.reveal
                )
        assert counted == self.acknowledged
        assert counted.isdisjoint(self.refused)

    def check_abandoned_record(self, record):
        header, body = record.header, record.body
        assert (header.model, header.velocity, header.step) == (body.opening.model, None, 0)
        assert not any(update.weight or update.reward for update in body.updates)
        assert not any(result.reward or result.slashed for result in body.validators)
        duration_ms = header.timeline_ms["final"] - header.timeline_ms["opened"]
        assert duration_ms >= PARAMETERS.commit_window_ms  # the bound that a restore assumes

    def check_replay(self):
        checkpoint, position = self.checkpoint
        replica = StateMachine(self.genesis, SECRET, checkpoint)
        for batch, result in self.log[position:]:
            assert replica.apply_batch(batch) == result
        assert replica.get_checkpoint() == self.machine.get_checkpoint()


@pytest.mark.parametrize("shard", range(SHARD_COUNT))
def test_promises_hold_under_hostile_schedules(shard):
    jury_count = paid_count = abandoned_count = 0
    for seed in range(shard * SCHEDULES_PER_SHARD, (shard + 1) * SCHEDULES_PER_SHARD):
        schedule = Schedule(seed)
        try:
            schedule.run_rounds(2 if seed % 4 == 0 else 1)
            schedule.check_records()
            schedule.check_replay()
        except Exception as error:
            error.add_note(f"schedule seed: {seed}")
            raise
        jury_count += schedule.records[0].header.jury_count
        paid_count += schedule.records[0].header.accepted_count
        abandoned_count += schedule.records[0].header.abandon_reason is not None
    assert jury_count > 50 and paid_count > 500 and abandoned_count > 30
