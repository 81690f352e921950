"""Runs the real state machine and scheduler against scripted validators, in simulated time."""

import functools
import math
import random
from collections import Counter
from collections.abc import Callable, Collection, Mapping

from devtools.simulation import world
from devtools.simulation.events import EventQueue
from devtools.simulation.invariants import apply_checked_batch
from devtools.simulation.storage import SimulatedStorage
from devtools.simulation.timing import RoundContext, TimedValidator, Timing
from hearthline.bench.coalition.view import Coalition, CoalitionView
from hearthline.protocol import entries
from hearthline.protocol.arithmetic.previews import choose_preview_format
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.committees.entries import AvoidValidators
from hearthline.protocol.crypto import PublicKey, Seed, derive_round_seed
from hearthline.protocol.genesis import ModelSpec, StorageNode
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase, RoundRecord
from hearthline.protocol.rounds.admission import compute_cutoff_ms
from hearthline.scheduler import Scheduler

BURST_SHARE = 0.7  # of the reveals, in the last quarter of the window
MAX_PAUSE_DELAY_MS = 300  # after the start of a phase
BATCH_INTERVAL_MS = 100
FINALIZING_BATCH_INTERVAL_MS = 10


class SimulatedPool:
    """A pool whose validators in `offline` read no events until they are removed from it."""

    def __init__(
        self,
        validator_count: int,
        parameters: Parameters,
        seed: int = 0,
        timing: Timing | None = None,
        spec: ModelSpec = world.SPEC,
        storage_node_count: int = len(world.STORAGE_NODES),
    ) -> None:
        self.secret = seed.to_bytes(32)
        self.genesis = world.build_genesis(
            validator_count, parameters, secret=self.secret, spec=spec
        )
        self.genesis_json = world.encode_genesis(self.genesis)
        self.machine = StateMachine(self.genesis_json, self.secret)
        self.scheduler = Scheduler()
        self.validator_keys = list(self.genesis.stakes)
        self.validators: dict[PublicKey, TimedValidator] = {}  # of the latest round
        self.coalition = Coalition("mixed", frozenset(), frozenset())
        self.offline: set[PublicKey] = set()
        self.down_storage_nodes: set[str] = set()
        self.log: list[entries.Batch] = []
        self.is_entry_lost: Callable[[entries.Entry], bool] = lambda entry: False
        self._timing = timing or Timing()
        self._storage_names = [f"storage-{index}" for index in range(storage_node_count)]
        self._drain_ms: dict[str, float] = {}  # when each storage node has logged its last reveal
        self._pauses: dict[Phase, list[PublicKey]] = {}  # by the phase whose start they follow
        self._deadline_ms = 0
        self._election_end_ms = self._applied_ms = 0.0
        self._rng = random.Random(seed)
        self._proposals: list[entries.Entry] = []
        self._unread: set[PublicKey] = set()
        self._pause_times_ms: dict[PublicKey, int] = {}  # of the offline and paused validators
        self._replayed_token_counts: Counter[tuple[PublicKey, Seed]] = Counter()
        self._contents: dict[tuple[int, PublicKey], world.Content] = {}

    def propose_entry(self, entry: entries.Entry) -> None:
        """Put `entry` into the next batch."""
        self._proposals.append(entry)

    def vet_workers(self, keys: Collection[PublicKey]) -> None:
        """Vet `keys` as the operator does, before their next reservations."""
        self.propose_entry(entries.VetWorkers(tuple(keys)))

    def start_round(
        self,
        workers: list[PublicKey],
        contents: Mapping[PublicKey, world.Content] | None = None,
        unrevealed: Collection[PublicKey] = (),
    ) -> None:
        """Open a round, reserve and commit for `workers`, and run until the commit deadline.

        An update is honest unless `contents` says otherwise. All but `unrevealed` will reveal.
        """
        self.reserve_slots(workers)
        self.submit_updates(workers, contents, unrevealed)

    def reserve_slots(
        self, workers: Collection[PublicKey], late_workers: Collection[PublicKey] = ()
    ) -> Counter[PublicKey]:
        """Open a round, and reserve for `workers` before the cutoff and `late_workers` after it.

        Return for how many colluders each key's replay has been announced.
        """
        self._open_round()
        machine, opening = self.machine, self._context.opening
        build_reservation = functools.partial(world.build_reservation, machine.pool_id, opening)
        self._proposals += map(build_reservation, workers)
        end_ms = machine.time_ms + compute_cutoff_ms(opening.parameters)
        while machine.time_ms <= end_ms or machine.is_before_cutoff:
            self.run_batch()
        self._proposals += map(build_reservation, late_workers)
        end_ms = machine.time_ms + int(self._timing.hop_ms)
        end_ms = min(end_ms, (machine.time_ms + machine.get_status().commit_deadline_ms) // 2)
        while machine.time_ms <= end_ms:  # until the announcements have arrived
            self.run_batch()
        return self._context.view.announced_counts

    def submit_updates(
        self,
        workers: Collection[PublicKey],
        contents: Mapping[PublicKey, world.Content] | None = None,
        unrevealed: Collection[PublicKey] = (),
        sequence_counts: Mapping[PublicKey, int] | None = None,
    ) -> None:
        """Commit for `workers`, and run until the commit deadline. See `start_round`."""
        machine, opening, reveals = self.machine, self._context.opening, {}
        for key in workers:
            if (content := (contents or {}).get(key, "update")) != "update":
                self._contents[opening.round_number, key] = content
            count = (sequence_counts or {}).get(key)
            commit, reveals[key] = world.build_submission(
                machine.pool_id, opening, key, 0, content, machine.spec, count
            )
            self.propose_entry(commit)
        while machine.get_challenge() is None:
            self.run_batch()
        self._context.challenge = machine.get_challenge()
        self._context.view.set_commit_count(machine.get_status().commit_count)
        self._schedule_reveals([entry for key, entry in reveals.items() if key not in unrevealed])

    def schedule_crash(self, lead_ms: int, election_ms: int) -> None:
        """Kill a storage node and the log's leader, `lead_ms` before the reveal deadline."""
        events = self._context.events

        def crash_nodes() -> None:
            self.down_storage_nodes.add(self._storage_names[0])
            self._election_end_ms = events.now_ms + election_ms

        crash_ms = self.machine.get_status().reveal_deadline_ms - lead_ms
        events.schedule_call(crash_ms - events.now_ms, crash_nodes)

    def schedule_site_loss(self, lead_ms: int) -> None:
        """Stop every third validator and storage node, `lead_ms` before the reveal deadline."""
        events = self._context.events
        delay_ms = max(0, self.machine.get_status().reveal_deadline_ms - lead_ms - events.now_ms)
        self.pause_validators(self.validator_keys[::3], delay_ms, delay_ms)
        stop_nodes = functools.partial(self.down_storage_nodes.update, self._storage_names[::3])
        events.schedule_call(delay_ms, stop_nodes)

    def schedule_pauses(self, keys: list[PublicKey]) -> None:
        """Pause a fifth of `keys` at each of the moments that `hearthline bench` uses."""
        window_ms = self.machine.get_status().reveal_deadline_ms - self.machine.time_ms
        self.pause_validators(keys[0::5], 0, 0)
        self.pause_validators(keys[1::5], 0, window_ms)
        self.pause_validators(keys[2::5], window_ms * 39 // 40, window_ms)
        self._pauses = {Phase.SCORE: keys[3::5], Phase.MERGE: keys[4::5]}

    def pause_validators(self, keys: list[PublicKey], min_ms: float, max_ms: float) -> None:
        """Pause each of `keys` after a random delay from `min_ms` to `max_ms`."""
        for key in keys:
            pause = functools.partial(setattr, self.validators[key], "is_paused", True)
            self._context.events.schedule_call(self._rng.uniform(min_ms, max_ms), pause)

    def run_until_final(self, timeout_ms: int = 600_000) -> RoundRecord | None:
        """Return the open round's record, or None if `timeout_ms` passes first."""
        end_ms = self.machine.time_ms + timeout_ms
        while self.machine.time_ms < end_ms:
            if record := self.run_batch():
                return record
        return None

    def run_batch(self) -> RoundRecord | None:
        """Advance to the next batch, apply it, and return the record that it finalizes, if any."""
        machine, events = self.machine, self._context.events
        events.run_until(max(events.now_ms, self._applied_ms))
        self._send_feeds()
        tick_ms = machine.time_ms + machine.get_tick_interval_ms()
        interval_ms = FINALIZING_BATCH_INTERVAL_MS if machine.is_finalizing else BATCH_INTERVAL_MS
        events.run_until(max(events.now_ms, min(tick_ms, machine.time_ms + interval_ms)))
        while not self._proposals and events.now_ms < tick_ms:
            events.run_until(min(tick_ms, events.get_next_time_ms()))
        events.run_until(now_ms := math.ceil(max(events.now_ms, self._election_end_ms)))
        record = self._apply_proposals(now_ms)
        self._proposals += self.scheduler.plan_entries(machine)
        self._detect_paused_validators()
        self._storage.follow_machine(machine)
        if self._pauses:
            keys, hop_ms = self._pauses.pop(machine.get_status().phase, []), self._timing.hop_ms
            self.pause_validators(keys, hop_ms, hop_ms + MAX_PAUSE_DELAY_MS)
        return record

    def get_evaluation_count(self, key: PublicKey) -> float:
        """Return the evaluations of validator `key` in the latest round, with its replays."""
        return self.validators[key].thread.unit_count / self.machine.spec.batch_token_count

    def split_work(self, key: PublicKey) -> tuple[float, float]:
        """Return the evaluations without replays, and the replayed shards, of validator `key`."""
        spec, validator = self.machine.spec, self.validators[key]
        shard_tokens = count_replay_tokens(
            spec, self._context.opening.procedure.shard_sequence_count
        )
        token_count = validator.thread.unit_count - validator.replay_token_count
        return token_count / spec.batch_token_count, validator.replay_token_count / shard_tokens

    def _open_round(self) -> None:
        machine, events = self.machine, EventQueue()
        nodes = tuple(StorageNode(name, "") for name in self._storage_names)
        self.propose_entry(entries.SetStorageNodes(nodes, is_initial=True))
        self._apply_proposals(machine.time_ms)
        opening = machine.get_opening()
        assert opening is not None, machine.get_status().waiting_for
        events.run_until(machine.time_ms)
        round_seed = derive_round_seed(
            self.secret, "round", opening.job_number, opening.round_number
        )
        self._context = RoundContext(
            machine.pool_id,
            machine.spec,
            opening,
            CoalitionView(self.coalition, opening, round_seed),
            self._timing,
            events,
            self._rng,
            self.propose_entry,
            self._storage_names,
            self.down_storage_nodes,
            self._replayed_token_counts,
            self._contents,
        )
        self._storage = SimulatedStorage(self._context)
        overdue_keys = {key for key, item in self.validators.items() if item.is_overdue}
        self.validators = {
            key: TimedValidator(self._context, key, is_overdue=key in overdue_keys)
            for key in opening.validators
        }

    def _detect_paused_validators(self) -> None:
        committees, now_ms = self.machine.committees, self.machine.time_ms
        if not (committees and committees.attempt) or self._timing.detection_ms is None:
            self._pause_times_ms = {}
            return
        registry, end_ms = committees.registry, now_ms - self._timing.detection_ms
        self._pause_times_ms = {
            key: self._pause_times_ms.get(key, now_ms)
            for key, validator in self.validators.items()
            if validator.is_paused or key in self.offline
        }
        indexes = {registry.indexes[key] for key, ms in self._pause_times_ms.items() if ms < end_ms}
        if indexes != registry.avoided and 2 * len(indexes) < len(registry.keys):
            number = registry.opening.round_number
            self.propose_entry(AvoidValidators(number, tuple(sorted(indexes))))

    def _list_heartbeats(self, now_ms: int) -> list[entries.HeartbeatEntry]:
        previous_ms, interval_ms = self.machine.time_ms, self._timing.heartbeat_interval_ms
        heartbeats = []
        for index, name in enumerate(self._storage_names):
            offset_ms = index * interval_ms // len(self._storage_names)
            drain_ms = self._drain_ms.get(name, 0)
            drained_ms = now_ms
            if now_ms <= drain_ms:
                drained_ms = min(now_ms - self._timing.reveal_ms, self._deadline_ms)
            is_due = not interval_ms or previous_ms <= drain_ms < now_ms
            is_due = is_due or (now_ms + offset_ms) % interval_ms < now_ms - previous_ms
            if is_due and name not in self.down_storage_nodes:
                heartbeats.append(entries.HeartbeatEntry(name, max(0, drained_ms)))
        return heartbeats

    def _apply_proposals(self, now_ms: int) -> RoundRecord | None:
        is_revealing = self.machine.get_challenge() is not None
        batch = [*self._proposals, *self._list_heartbeats(now_ms)]
        batch += map(entries.StorageStopped, sorted(self.down_storage_nodes))
        self._applied_ms = now_ms + len(self._proposals) * self._timing.entry_ms * is_revealing
        self._proposals = []
        self.log.append(
            entries.Batch(now_ms, [item for item in batch if not self.is_entry_lost(item)])
        )
        return apply_checked_batch(self.machine, self.log[-1]).record

    def _schedule_entry(self, delay_ms: float, entry: entries.Entry) -> None:
        self._context.events.schedule_call(delay_ms, functools.partial(self.propose_entry, entry))

    def _schedule_reveals(self, reveals: list[entries.RevealEntry]) -> None:
        """A quarter of the coalition's workers reveal at the last instant."""
        deadline_ms = self.machine.get_status().reveal_deadline_ms
        window_ms = deadline_ms - self.machine.time_ms
        last_workers = set(sorted(self.coalition.worker_keys)[::4])
        min_lead_ms, reveal_ms = self._timing.min_lead_ms, self._timing.reveal_ms
        drain_ms = deadline_ms + max(0, reveal_ms - min_lead_ms)
        self._deadline_ms = deadline_ms
        self._drain_ms = dict.fromkeys(self._storage_names, drain_ms)
        screened_workers = self.machine.get_storage_keys().screened_workers
        for reveal in reveals:
            if reveal.message.key in last_workers:
                lead_ms = float(min_lead_ms)
            elif self._rng.random() < BURST_SHARE:
                lead_ms = self._rng.triangular(min_lead_ms, window_ms / 4, min_lead_ms)
            else:
                lead_ms = self._rng.uniform(window_ms / 4, window_ms)
            entry = world.build_reveal_entry(reveal.message, deadline_ms - int(lead_ms))
            spec, is_screened = self.machine.spec, reveal.message.key in screened_workers
            arguments = (self.machine.parameters, spec.value_count)
            if preview_format := choose_preview_format(*arguments, is_screened=is_screened):
                entry = world.add_preview(spec, preview_format, entry)
            delay_ms = window_ms - int(lead_ms) + reveal_ms
            if self._timing.straggler_ms:
                delay_ms += int(self._rng.expovariate(1 / self._timing.straggler_ms))
                name = self._rng.choice(self._storage_names[1:])  # the first one may crash
                self._drain_ms[name] = max(self._drain_ms[name], self.machine.time_ms + delay_ms)
            self._schedule_entry(delay_ms, entry)

    def _send_feeds(self) -> None:
        self._unread |= self.machine.pop_notified_validators()
        for key in sorted((self._unread - self.offline) & self.validators.keys()):
            validator = self.validators[key]
            feed = self.machine.get_feed(self._context.opening.round_number, key, validator.cursor)
            validator.cursor += len(feed.events)
            deliver = functools.partial(validator.process_events, feed.events)
            self._context.events.schedule_call(self._timing.hop_ms, deliver)
        self._unread &= self.offline


def start_hostile_round(
    pool: SimulatedPool,
    strategy: str,
    *,
    worker_count: int,
    colluding_share: float,
    paused_share: float,
    has_workers: bool = True,
    are_vetted: bool = False,
    seed: int = 0,
) -> None:
    """Start a round with random colluders and paused validators.

    With `has_workers`, the colluders own a fifth of the workers, which submit copies, and a
    further twentieth declares false rows. With `are_vetted`, the other workers are vetted.
    """
    keys = list(pool.machine.pool.get_active_validators())
    random.Random(seed).shuffle(keys)
    colluder_count = round(colluding_share * len(keys))
    workers = world.build_keys("worker", worker_count)
    contents: dict[PublicKey, world.Content] = {}
    if has_workers:
        contents.update((key, "copy") for key in workers[::5])
    pool.coalition = Coalition(
        strategy, frozenset(keys[:colluder_count]), frozenset(contents), seed
    )
    if has_workers:
        contents.update((key, "false-row") for key in workers[1::20])
    pool.offline = set(keys[colluder_count : colluder_count + round(paused_share * len(keys))])
    if are_vetted:
        pool.vet_workers([key for key in workers if key not in contents])
    pool.start_round(workers, contents)
