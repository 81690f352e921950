"""Runs rounds of the real state machine against modelled validators, in simulated time."""

import functools
import math
import random
from collections import deque
from collections.abc import Callable

from hearthline.bench.coalition.knowledge import Coalition, RoundKnowledge
from hearthline.bench.simulation import world
from hearthline.bench.simulation.events import EventQueue
from hearthline.bench.simulation.timing import Timing
from hearthline.bench.simulation.validator import RoundContext, SimulatedValidator
from hearthline.coordinator.writer import get_batch_interval_s
from hearthline.operations.plan import BURST_SHARE
from hearthline.protocol import entries
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import RoundRecord

MAX_BATCH_TIME_MS = 70  # a batch ends with the proposal that reaches this processor time


class SimulatedPool:
    """A pool whose validators in `offline` read no events until they are removed from it."""

    def __init__(
        self,
        validator_count: int,
        parameters: Parameters,
        seed: int = 0,
        timing: Timing | None = None,
    ) -> None:
        self.genesis = world.build_genesis(validator_count, parameters)
        self.secret = seed.to_bytes(32)
        self.machine = StateMachine(self.genesis, self.secret)
        self.validator_keys = list(self.genesis.stakes)
        self.coalition = Coalition("mixed", frozenset(), frozenset())
        self.offline: set[PublicKey] = set()
        self.log: list[entries.Batch] = []
        self.is_entry_lost: Callable[[entries.Entry], bool] = lambda entry: False
        self._timing = timing or Timing()
        self._rng = random.Random(seed)
        self._proposals: deque[list[entries.Entry]] = deque()
        self._validators: dict[PublicKey, SimulatedValidator] = {}
        self._unread: set[PublicKey] = set()

    def start_round(self, workers: list[PublicKey]) -> None:
        """Open a round, commit for `workers`, close commits and schedule the reveals."""
        machine = self.machine
        self._proposals.clear()
        self._apply_entries([entries.SetStorageNodes(world.STORAGE_NODES)], machine.time_ms)
        opening = machine.get_opening()
        assert opening is not None, machine.get_status().waiting_for
        commits = [world.build_submission(machine.pool_id, opening, key)[0] for key in workers]
        self._apply_entries([*commits], machine.time_ms)
        while (challenge := machine.get_challenge()) is None:
            self._apply_entries([], machine.time_ms + machine.get_tick_interval_ms())
        assignment = Assignment(world.SPEC, opening, challenge.seed, len(workers), 0)
        knowledge = RoundKnowledge(self.coalition, opening, assignment)
        events = EventQueue()
        events.run_until(machine.time_ms)
        self._context = RoundContext(
            opening, assignment, knowledge, self._timing, events, self._rng, self._proposals.append
        )
        colluders = self.coalition.validator_keys
        self._validators = {
            key: SimulatedValidator(self._context, index, is_colluding=key in colluders)
            for index, key in enumerate(opening.validators)
        }
        self._schedule_reveals(workers)

    def run_until_final(self, timeout_ms: int = 600_000) -> RoundRecord | None:
        """Return the open round's record, or None if `timeout_ms` passes first."""
        machine, timing, events = self.machine, self._timing, self._context.events
        end_ms, writer_ms = machine.time_ms + timeout_ms, 0.0
        while machine.time_ms < end_ms:
            self._send_feeds(writer_ms + timing.hop_ms)
            tick_ms = machine.time_ms + machine.get_tick_interval_ms()
            events.run_until(machine.time_ms + max(1000 * get_batch_interval_s(machine), writer_ms))
            while not self._proposals and events.now_ms < tick_ms:
                events.run_until(min(tick_ms, events.get_next_time_ms()))
            events.run_until(now_ms := math.ceil(events.now_ms))
            batch, writer_ms = [], 0.0
            while self._proposals and writer_ms < MAX_BATCH_TIME_MS:
                writer_ms += timing.estimate_proposal_ms(self._proposals[0])
                batch += self._proposals.popleft()
            if record := self._apply_entries(batch, now_ms):
                return record
            if recipe := machine.get_status().recipe:
                model = world.build_model(self._context.opening.round_number, recipe)
                self._schedule_entry(timing.build_ms + 2 * timing.hop_ms, model)
        return None

    def get_evaluation_count(self, key: PublicKey) -> float:
        """Return the evaluations of validator `key` in the latest round."""
        return self._validators[key].thread.token_count / world.SPEC.batch_token_count

    def _apply_entries(self, due: list[entries.Entry], now_ms: int) -> RoundRecord | None:
        reveals = (item for item, *_ in self._proposals if isinstance(item, entries.RevealEntry))
        drained_ms = min(
            [max(0, now_ms - self._timing.drain_ms), *(item.arrival_ms for item in reveals)]
        )
        heartbeats = [entries.HeartbeatEntry(node.name, drained_ms) for node in world.STORAGE_NODES]
        logged = [entry for entry in (*due, *heartbeats) if not self.is_entry_lost(entry)]
        self.log.append(entries.Batch(now_ms, logged))
        return self.machine.apply_batch(self.log[-1]).record

    def _schedule_entry(self, delay_ms: float, entry: entries.Entry) -> None:
        submit = functools.partial(self._proposals.append, [entry])
        self._context.events.schedule_call(delay_ms, submit)

    def _schedule_reveals(self, workers: list[PublicKey]) -> None:
        machine, opening = self.machine, self._context.opening
        last_ms = machine.get_status().reveal_deadline_ms - self._timing.send_margin_ms
        window_ms = opening.parameters.reveal_window_ms - self._timing.send_margin_ms
        late_updates = self._context.knowledge.list_late_updates(dict(enumerate(workers)))
        for index, worker in enumerate(workers):
            if index in late_updates:
                lead_ms = 0.0
            elif self._rng.random() < BURST_SHARE:
                lead_ms = self._rng.triangular(0, window_ms / 4, 0)
            else:
                lead_ms = self._rng.uniform(window_ms / 4, window_ms)
            arrival_ms = last_ms - int(lead_ms)
            _, reveal = world.build_submission(machine.pool_id, opening, worker, arrival_ms)
            self._schedule_entry(arrival_ms - machine.time_ms, reveal)

    def _send_feeds(self, delay_ms: float) -> None:
        self._unread |= self.machine.pop_notified_validators()
        for key in sorted((self._unread - self.offline) & self._validators.keys()):
            validator = self._validators[key]
            feed = self.machine.get_feed(self._context.opening.round_number, key, validator.cursor)
            validator.cursor += len(feed.events)
            deliver = functools.partial(validator.process_events, feed.events)
            self._context.events.schedule_call(delay_ms, deliver)
        self._unread &= self.offline


def start_hostile_round(
    pool: SimulatedPool,
    strategy: str,
    *,
    worker_count: int,
    colluding_share: float,
    paused_share: float,
    has_workers: bool = True,
    seed: int = 0,
) -> None:
    """Start a round with random colluders and paused members.

    With `has_workers`, the colluders own a fifth of the workers, and time their reveals.
    """
    keys = random.Random(seed).sample(pool.validator_keys, len(pool.validator_keys))
    colluder_count = round(colluding_share * len(keys))
    workers = world.build_keys("worker", worker_count)
    hostile_workers = frozenset(workers[::5] if has_workers else ())
    pool.coalition = Coalition(strategy, frozenset(keys[:colluder_count]), hostile_workers, seed)
    pool.offline = set(keys[colluder_count : colluder_count + round(paused_share * len(keys))])
    pool.start_round(workers)
