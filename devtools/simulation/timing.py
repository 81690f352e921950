"""When a simulated validator answers: it queues for its link and for its model thread."""

import functools
import random
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from devtools.simulation import world
from devtools.simulation.events import EventQueue, Resource
from devtools.simulation.validator import ScriptedValidator
from hearthline.bench.coalition.strategies import HONEST, Action
from hearthline.bench.coalition.view import CoalitionView
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.costs import (
    PRODUCT_TOKEN_COUNT,
    count_gradient_tokens,
    count_replay_tokens,
)
from hearthline.protocol.crypto import Digest, PublicKey, Seed
from hearthline.protocol.entries import Entry
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.records import RoundChallenge, RoundOpening
from hearthline.protocol.shards import Shard

_HIGH, _NORMAL, _ARRIVAL, _BASELINE, _LOW, _ANNOUNCED = range(6)  # as in `JobPriority`
_IDLE = 10**6  # after every announced replay
_BASELINE_CHUNK_SIZE = 512  # tokens after which the loss of a step yields the model thread
_REPLAY_CHUNK_SIZE = 768  # tokens after which a replay yields the model thread


@dataclass(frozen=True)
class Timing:
    """The defaults describe a pool whose coordinators and links are never a bottleneck."""

    hop_ms: float = 10  # from an applied batch to a validator, and from an answer to the writer
    bytes_per_ms: float = 1_000_000  # of a validator's link
    entry_ms: float = 0  # of the coordinators' loops, for each entry other than a heartbeat
    part_ms: float = 0  # of a validator, for each request for a part of a sum
    reveal_ms: int = 0  # from the start of a reveal's upload until its entry is proposed
    straggler_ms: int = 0  # the mean of a further, exponentially distributed delay of each reveal
    min_lead_ms: int = 0  # from the start of the last upload to the deadline
    heartbeat_interval_ms: int = 0  # 0 puts every node's heartbeat into every batch
    detection_ms: float | None = None  # from a validator's pause until the writer avoids it
    join_ms: float = 50  # from complete range sums to their mean
    relay_ms: float = 0  # from a logged mean to its copy on every storage node
    build_ms: float = 200  # from the relayed mean to the stored models
    speed_range: tuple[float, float] = (0.5, 1.0)  # of evaluation times, over `evaluation_time_ms`


@dataclass
class RoundContext:
    """What all simulated validators of a round share."""

    pool_id: Digest
    spec: ModelSpec
    opening: RoundOpening
    view: CoalitionView
    timing: Timing
    events: EventQueue
    rng: random.Random
    propose_entry: Callable[[Entry], None]
    storage_names: list[str]
    down_storage_nodes: set[str]
    replayed_token_counts: Counter[tuple[PublicKey, Seed]]  # of all rounds, by auditor and shard
    contents: dict[tuple[int, PublicKey], world.Content]  # of false updates, by round and worker
    challenge: RoundChallenge | None = None


class TimedValidator:
    """Delays the answers of a `ScriptedValidator` by their work."""

    def __init__(self, context: RoundContext, key: PublicKey, *, is_overdue: bool = False) -> None:
        """If the last round left it `is_overdue`, one earlier audit precedes announced replays."""
        opening, spec = context.opening, context.spec
        speed = context.rng.uniform(*context.timing.speed_range)
        token_ms = speed * opening.parameters.evaluation_time_ms / spec.batch_token_count
        self.cursor = 0
        self.is_paused = False  # unlike an offline validator, it also withholds started answers
        self.thread = Resource(context.events, token_ms)
        self.replay_token_count = 0  # of `thread.unit_count`
        self.link = Resource(context.events, 1 / context.timing.bytes_per_ms)
        self._uplink = Resource(context.events, 1 / context.timing.bytes_per_ms)
        self._context = context
        self._key = key
        self._script = ScriptedValidator(context.pool_id, opening, key, spec, context.view)
        self._script.contents = context.contents
        self._is_overdue = is_overdue
        self._has_finished_audit = False  # of an earlier round
        self._announced_priorities: dict[Seed, int] = {}
        self._announced_seeds: set[Seed] = set()  # of the replays that have no task yet
        self._is_colluding = key in context.view.coalition.validator_keys
        self._open_tasks: dict[int, tasks.Task] = {}
        self._measured_indexes: set[int] = set()
        self._revealed_seeds: set[Seed] = set()
        self._precomputed_seeds: set[Seed] = set()
        self._has_gradient = False
        self._held_digests: set[Digest] = set()
        self._inputs: dict[tuple[int, Digest], bool] = {}  # of sums: whether each has arrived
        self._closed_ids: set[int] = set()
        self._waiting: list[Callable[[], None]] = []  # for the gradient or for a measurement

    @property
    def is_overdue(self) -> bool:
        """Whether it has an audit of an earlier round, and has finished none in this one."""
        return not self._has_finished_audit and any(
            map(self._is_earlier, self._open_tasks.values())
        )

    def process_events(self, events: list[tasks.Event]) -> None:
        """Start or stop the work that `events` call for."""
        for event in events:
            self._script.feed.add_event(event)
            match event:
                case tasks.CommitsAssigned():
                    for commit in event.commits:
                        self._precompute_gradients(commit.check_seed)
                case tasks.ReplayAnnounced():
                    self._start_announced_replay(event.shard)
                case tasks.AnnouncementsEnded():
                    self._announced_seeds.clear()
                case tasks.ScoringStarted():
                    if self._is_available(event.gradient):
                        self.link.submit_job(
                            _HIGH, event.gradient.size, lambda: True, self._start_scoring
                        )
                case tasks.UpdateRevealed():
                    self._held_digests.add(event.measured_blob.digest)
                    self._revealed_seeds.add(event.check_seed)
                    measure = functools.partial(self._measure_update, event)
                    self.link.submit_job(_NORMAL, event.measured_blob.size, lambda: True, measure)
                case tasks.TaskClosed():
                    self._open_tasks.pop(event.task_id, None)
                    self._closed_ids.add(event.task_id)
                case tasks.SumInputAnnounced():
                    self._fetch_input(event.task_id, event.input)
                case tasks.StepTask() if event.mean:
                    start = functools.partial(self._start_task, event)
                    self._context.events.schedule_call(self._context.timing.relay_ms, start)
                case _:
                    self._start_task(event)

    def _is_earlier(self, task: tasks.Task) -> bool:
        number = self._context.opening.round_number
        return isinstance(task, tasks.AuditTask) and task.round_number < number

    def _start_announced_replay(self, shard: Shard) -> None:
        self._context.view.announced_counts[shard.worker] += self._is_colluding
        self._announced_priorities[shard.seed] = _ANNOUNCED + len(self._announced_priorities)
        self._announced_seeds.add(shard.seed)
        self._continue_replay(shard, 0, lambda: shard.seed in self._announced_seeds, lambda: None)

    def _continue_replay(
        self, shard: Shard, task_id: int, is_needed: Callable[[], bool], finish: Callable[[], None]
    ) -> None:
        """Train what the validator has not trained of `shard` yet, then call `finish`."""
        counts, key = self._context.replayed_token_counts, (self._key, shard.seed)
        token_count = count_replay_tokens(self._context.spec, shard.sequence_count) - counts[key]
        if token_count <= 0:
            finish()
            return
        size = min(token_count, _REPLAY_CHUNK_SIZE)

        def finish_chunk() -> None:
            counts[key] += size
            self.replay_token_count += size
            self._continue_replay(shard, task_id, is_needed, finish)

        priority = self._announced_priorities.get(shard.seed, _IDLE + task_id)
        self.thread.submit_job(priority, size, is_needed, finish_chunk)

    def _is_available(self, blob: BlobRef) -> bool:
        return not self._context.down_storage_nodes.issuperset(blob.holders)

    def _fetch_input(self, task_id: int, item: tasks.SumInput) -> None:
        """Download `item` once, unless its task has closed or omits it by then."""
        key = (task_id, item.blob.digest)
        if key in self._inputs or not self._is_available(item.blob):
            return

        def is_needed() -> bool:
            task = self._open_tasks.get(task_id)
            if isinstance(task, tasks.SumTask):
                return any(other.blob.digest == item.blob.digest for other in task.inputs)
            return task_id not in self._closed_ids

        def finish_download() -> None:
            self._inputs[key] = True
            self._resume_waiting()

        self._inputs[key] = item.blob.digest in self._held_digests
        if not self._inputs[key]:
            timing, size = self._context.timing, (item.part or item.blob).size
            size += round(timing.part_ms * timing.bytes_per_ms) if item.part else 0
            self.link.submit_job(_IDLE + task_id, size, is_needed, finish_download)

    def _has_inputs(self, task: tasks.Task) -> bool:
        if isinstance(task, tasks.SumTask):
            return all(self._inputs.get((task.task_id, item.blob.digest)) for item in task.inputs)
        indexes = task.update_indexes if isinstance(task, tasks.ScoreTask) else ()
        return self._measured_indexes.issuperset(indexes)

    def _start_scoring(self) -> None:
        self._has_gradient = True
        self._resume_waiting()

    def _resume_waiting(self) -> None:
        waiting, self._waiting = self._waiting, []
        for resume in waiting:
            resume()

    def _precompute_gradients(self, check_seed: Seed) -> None:
        assert self._context.challenge is not None
        self.thread.submit_job(
            _LOW,
            self._context.challenge.rules.row_tokens_per_update,
            lambda: check_seed not in self._revealed_seeds,
            functools.partial(self._precomputed_seeds.add, check_seed),
        )

    def _measure_update(self, update: tasks.UpdateRevealed) -> None:
        if not self._has_gradient or (challenge := self._context.challenge) is None:
            self._waiting.append(functools.partial(self._measure_update, update))
            return

        def finish_update() -> None:
            self._measured_indexes.add(update.update_index)
            self._resume_waiting()

        def run_slice() -> None:
            count = rules.tokens_per_update if update.is_screened else PRODUCT_TOKEN_COUNT
            self.thread.submit_job(_NORMAL, count, lambda: True, finish_update)

        rules = challenge.rules
        if update.has_row_check and update.check_seed not in self._precomputed_seeds:
            self.thread.submit_job(_ARRIVAL, rules.row_tokens_per_update, lambda: True, run_slice)
        else:
            run_slice()

    def _start_task(self, task: tasks.Task) -> None:
        context, events, action = self._context, self._context.events, HONEST
        if self._is_colluding:
            is_late = events.now_ms > context.opening.deadlines.reveal_deadline_ms
            action = context.view.choose_action(self._script.index, task, is_after_deadline=is_late)
        self._open_tasks[task.task_id] = task
        downloads = self._list_downloads(task)
        if action.is_silent or not all(self._is_available(blob) for blob, _ in downloads):
            return
        start_ms, passes = events.now_ms, [] if action.is_guess else self._list_passes(task)
        for item in task.inputs if isinstance(task, tasks.SumTask) else ():
            self._fetch_input(task.task_id, item)

        def is_needed() -> bool:
            return self._open_tasks.get(task.task_id) is task

        def continue_task() -> None:
            if passes:
                priority = _BASELINE if isinstance(task, tasks.StepTask) else _HIGH
                priority = _LOW if isinstance(task, tasks.RowTask) else priority
                while isinstance(task, tasks.StepTask) and len(passes) > 1:  # all queue at once
                    self.thread.submit_job(priority, passes.pop(), is_needed, lambda: None)
                self.thread.submit_job(priority, passes.pop(), is_needed, continue_task)
            elif action.is_guess or self._has_inputs(task):
                delay_ms = (events.now_ms - start_ms) * action.delay_factor + action.delay_ms
                if isinstance(task, tasks.AuditTask) and not action.is_guess:
                    delay_ms = max(delay_ms, start_ms + task.min_delay_ms - events.now_ms)
                events.schedule_call(delay_ms, functools.partial(self._send_answer, task, action))
            elif is_needed():
                self._waiting.append(continue_task)

        if isinstance(task, tasks.AuditTask) and not action.is_guess:
            if self._is_overdue and self._is_earlier(task) and not self._announced_priorities:
                self._announced_priorities[task.shard.seed] = _ANNOUNCED
            self._announced_seeds.discard(task.shard.seed)
            self._continue_replay(task.shard, task.task_id, is_needed, continue_task)
        else:
            priority = _LOW if isinstance(task, tasks.RowTask) else _HIGH
            size = sum(size for _, size in downloads)
            self.link.submit_job(priority, size, is_needed, continue_task)

    def _list_downloads(self, task: tasks.Task) -> list[tuple[BlobRef, int]]:
        """Return the blobs that `task` needs and the validator lacks, with the bytes to read."""
        updates = self._script.feed.updates
        match task:
            case tasks.MeasureTask() | tasks.RowTask():
                blobs = (
                    item.measured_blob for item in task.updates if item.update_index not in updates
                )
                return [(blob, blob.size) for blob in blobs]
            case tasks.StepTask() if task.mean:
                return [(task.mean, task.mean.size)]
        return []

    def _list_passes(self, task: tasks.Task) -> list[int]:
        """Return the tokens of each uninterrupted model pass of `task`."""
        spec, challenge = self._context.spec, self._context.challenge
        match task:
            case tasks.GradientTask():
                return [count_gradient_tokens(spec)]
            case tasks.EvaluationTask():
                return [spec.batch_token_count]
            case tasks.StepTask():
                token_count = spec.batch_token_count // task.part_count
                size = min(token_count, _BASELINE_CHUNK_SIZE)
                return [size] * (token_count // size)
            case tasks.MeasureTask() if challenge:
                is_screened = task.updates[0].is_screened
                return [challenge.rules.tokens_per_update if is_screened else PRODUCT_TOKEN_COUNT]
            case tasks.RowTask() if challenge:
                return [challenge.rules.row_tokens_per_update] * len(task.updates)
        return []

    def _send_answer(self, task: tasks.Task, action: Action) -> None:
        context = self._context
        if self.is_paused or self._open_tasks.get(task.task_id) is not task:
            return
        self._has_finished_audit |= self._is_earlier(task)
        names = [name for name in context.storage_names if name not in context.down_storage_nodes]
        self._script.storage_names = names
        entry = self._script.build_answer(task, context.challenge, action)
        propose = functools.partial(context.propose_entry, entry)
        send = functools.partial(context.events.schedule_call, context.timing.hop_ms, propose)
        self._uplink.submit_job(_NORMAL, getattr(entry.message.body, "size", 0), lambda: True, send)
