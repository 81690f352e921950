"""Runs rounds of the real state machine against modelled validators, in simulated time."""

import functools
import heapq
import itertools
import random
from collections.abc import Callable
from dataclasses import dataclass, field

from hearthline.bench.coalition.knowledge import Coalition, RoundKnowledge, distort_loss
from hearthline.bench.coalition.strategies import HONEST, Action
from hearthline.bench.simulation import world
from hearthline.protocol import entries, tasks
from hearthline.protocol.assignment import Assignment
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundRecord

LOG_LATENCY_MS = 20
SUM_TIME_MS = 200
BURST_SHARE = 0.7
SPEED_RANGE = (0.5, 1.0)  # a validator's evaluation time relative to `evaluation_time_ms`


@dataclass
class _Validator:
    index: int
    ms_per_token: float
    cursor: int = 0
    busy_until_ms: float = 0
    token_count: int = 0
    updates: dict[int, tuple[tasks.UpdateRevealed, float]] = field(default_factory=dict)
    closed_task_ids: set[int] = field(default_factory=set)

    def run_tokens(self, token_count: int, now_ms: int) -> float:
        """Queue a model pass and return when it ends."""
        self.token_count += token_count
        self.busy_until_ms = max(self.busy_until_ms, now_ms) + token_count * self.ms_per_token
        return self.busy_until_ms


class SimulatedPool:
    """A pool whose validators in `offline` read no events until they are removed from it."""

    def __init__(self, validator_count: int, parameters: Parameters, seed: int = 0) -> None:
        self.genesis = world.build_genesis(validator_count, parameters)
        self.secret = seed.to_bytes(32)
        self.machine = StateMachine(self.genesis, self.secret)
        self.validator_keys = list(self.genesis.stakes)
        self.coalition = Coalition("mixed", frozenset(), frozenset())
        self.offline: set[PublicKey] = set()
        self.log: list[entries.Batch] = []
        self.is_entry_lost: Callable[[entries.Entry], bool] = lambda entry: False
        self._rng = random.Random(seed)
        self._queue: list[tuple[float, int, Callable[[], entries.Entry | None]]] = []
        self._sequence = itertools.count()
        self._validators: dict[PublicKey, _Validator] = {}
        self._unread: set[PublicKey] = set()
        self._first_entries: list[entries.Entry] = [entries.SetStorageNodes(world.STORAGE_NODES)]

    def start_round(self, workers: list[PublicKey]) -> None:
        """Open a round, commit for `workers`, close commits and schedule the reveals."""
        machine = self.machine
        self._apply_entries(self._first_entries, machine.time_ms)
        opening = machine.get_opening()
        assert opening is not None, machine.get_status().waiting_for
        commits = [world.build_submission(machine.pool_id, opening, key)[0] for key in workers]
        self._apply_entries([*commits], machine.time_ms)
        while (challenge := machine.get_challenge()) is None:
            self._apply_entries([], machine.time_ms + machine.get_tick_interval_ms())
        self._opening, self._rules = opening, challenge.rules
        self._assignment = Assignment(world.SPEC, opening, challenge.seed, len(workers), 0)
        self._knowledge = RoundKnowledge(self.coalition, opening, self._assignment)
        ms_per_token = opening.parameters.evaluation_time_ms / world.SPEC.batch_token_count
        self._validators = {
            key: _Validator(index, ms_per_token * self._rng.uniform(*SPEED_RANGE))
            for index, key in enumerate(opening.validators)
        }
        for validator in self._validators.values():
            validator.run_tokens(self._rules.shared_token_count, machine.time_ms)
        self._schedule_reveals(workers)

    def run_until_final(self, timeout_ms: int = 600_000) -> RoundRecord | None:
        """Return the open round's record, or None if `timeout_ms` passes first."""
        machine, end_ms = self.machine, self.machine.time_ms + timeout_ms
        while machine.time_ms < end_ms:
            self._read_feeds()
            due_ms: float = machine.time_ms + machine.get_tick_interval_ms()
            if self._queue:
                due_ms = min(due_ms, self._queue[0][0])
            now_ms = max(int(due_ms) + 1, machine.time_ms + LOG_LATENCY_MS)
            due = []
            while self._queue and self._queue[0][0] <= now_ms:
                due.append(heapq.heappop(self._queue)[2]())
            if record := self._apply_entries([entry for entry in due if entry], now_ms):
                self._queue.clear()
                return record
            if recipe := machine.get_status().recipe:
                build = functools.partial(world.build_model, self._opening.round_number, recipe)
                self._schedule_entry(now_ms + SUM_TIME_MS, build)
        return None

    def get_evaluation_count(self, key: PublicKey) -> float:
        """Return the evaluations of validator `key` in the latest round."""
        return self._validators[key].token_count / world.SPEC.batch_token_count

    def _apply_entries(self, due: list[entries.Entry], now_ms: int) -> RoundRecord | None:
        heartbeats = [entries.HeartbeatEntry(node.name, now_ms) for node in world.STORAGE_NODES]
        logged = [entry for entry in (*due, *heartbeats) if not self.is_entry_lost(entry)]
        self.log.append(entries.Batch(now_ms, logged))
        return self.machine.apply_batch(self.log[-1]).record

    def _schedule_entry(self, time_ms: float, build: Callable[[], entries.Entry | None]) -> None:
        heapq.heappush(self._queue, (time_ms, next(self._sequence), build))

    def _schedule_reveals(self, workers: list[PublicKey]) -> None:
        deadline_ms = self.machine.get_status().reveal_deadline_ms
        window_ms = self._opening.parameters.reveal_window_ms
        late_updates = self._knowledge.list_late_updates(dict(enumerate(workers)))
        for index, worker in enumerate(workers):
            if index in late_updates:
                lead_ms = 0.0
            elif self._rng.random() < BURST_SHARE:
                lead_ms = self._rng.triangular(0, window_ms / 4, 0)
            else:
                lead_ms = self._rng.uniform(window_ms / 4, window_ms)
            arrival_ms = deadline_ms - int(lead_ms)
            self._schedule_entry(
                arrival_ms, functools.partial(self._build_reveal, worker, arrival_ms)
            )

    def _build_reveal(self, worker: PublicKey, arrival_ms: int) -> entries.RevealEntry:
        return world.build_submission(self.machine.pool_id, self._opening, worker, arrival_ms)[1]

    def _read_feeds(self) -> None:
        self._unread |= self.machine.pop_notified_validators()
        for key in sorted((self._unread - self.offline) & self._validators.keys()):
            validator = self._validators[key]
            feed = self.machine.get_feed(self._opening.round_number, key, validator.cursor)
            validator.cursor += len(feed.events)
            for event in feed.events:
                self._process_event(key, validator, event)
        self._unread &= self.offline

    def _process_event(self, key: PublicKey, validator: _Validator, event: tasks.Event) -> None:
        now_ms, rules = self.machine.time_ms, self._rules
        match event:
            case tasks.LeafAssigned():
                token_count = len(event.commitments) * rules.challenge_tokens_per_update
                validator.run_tokens(token_count, now_ms)
            case tasks.UpdateRevealed():
                if event.update_index not in validator.updates:
                    committee = self._assignment.committee_by_update[event.update_index]
                    token_count = rules.tokens_per_update
                    if validator.index not in committee:
                        token_count += rules.challenge_tokens_per_update
                    end_ms = validator.run_tokens(token_count, now_ms)
                    validator.updates[event.update_index] = (event, end_ms)
            case tasks.TaskClosed():
                validator.closed_task_ids.add(event.task_id)
            case _:
                is_member = key in self.coalition.validator_keys
                action = (
                    self._knowledge.choose_action(validator.index, event) if is_member else HONEST
                )
                if not action.is_silent:
                    work_ms = self._run_task(validator, event, action)
                    time_ms = now_ms + work_ms * (1 + action.delay_factor) + action.delay_ms
                    build = functools.partial(self._build_answer, key, event, action)
                    self._schedule_entry(time_ms + LOG_LATENCY_MS, build)

    def _run_task(self, validator: _Validator, task: tasks.Task, action: Action) -> float:
        """Return the time until `validator` has the answer to `task`."""
        now_ms = self.machine.time_ms
        if isinstance(task, tasks.SumTask):
            return SUM_TIME_MS
        if not isinstance(task, tasks.ScoreTask):
            return validator.run_tokens(world.SPEC.batch_token_count, now_ms) - now_ms
        end_times = [validator.updates[index][1] for index in task.update_indexes]
        return 0 if action.is_guess else max([now_ms, *end_times]) - now_ms

    def _build_answer(
        self, key: PublicKey, task: tasks.Task, action: Action
    ) -> entries.Entry | None:
        validator, number, rules = self._validators[key], self._opening.round_number, self._rules
        if task.task_id in validator.closed_task_ids:
            return None
        if isinstance(task, tasks.SumTask):
            return world.build_sum(key, number, task, int(action.error))
        if not isinstance(task, tasks.ScoreTask):
            loss = distort_loss(action, world.compute_true_loss(task))
            return world.build_report(key, number, task.task_id, [(loss,)])
        updates = [validator.updates[index][0] for index in task.update_indexes]
        rows = [
            world.add_rounding_error(
                world.compute_true_measurement(self._opening, rules, update.blob.digest),
                rules,
                self._rng,
            )
            for update in updates
        ]
        if action.is_guess:
            rows = [self._knowledge.typical_measurement] * len(rows)
        if action.error:
            workers = [update.worker for update in updates]
            rows = self._knowledge.distort_scores(validator.index, action, rows, workers)
        return world.build_report(key, number, task.task_id, [tuple(row) for row in rows])


def start_hostile_round(
    pool: SimulatedPool,
    strategy: str,
    *,
    worker_count: int,
    colluding_share: float,
    paused_share: float,
    seed: int = 0,
) -> None:
    """Start a round with random colluders, who own a fifth of the workers, and paused members."""
    keys = random.Random(seed).sample(pool.validator_keys, len(pool.validator_keys))
    colluder_count = round(colluding_share * len(keys))
    workers = world.build_keys("worker", worker_count)
    pool.coalition = Coalition(
        strategy, frozenset(keys[:colluder_count]), frozenset(workers[::5]), seed
    )
    pool.offline = set(keys[colluder_count : colluder_count + round(paused_share * len(keys))])
    pool.start_round(workers)
