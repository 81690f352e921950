"""A validator without a model, which knows the right answers of the synthetic pool."""

import random
from collections.abc import Callable, Iterable, Mapping

from devtools.simulation import world
from hearthline.bench.coalition.strategies import HONEST, Action
from hearthline.bench.coalition.view import Coalition, CoalitionView, distort_loss, draw_sketch
from hearthline.protocol.arithmetic.merge import combine_checksums
from hearthline.protocol.arithmetic.tensors import build_sum_header
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.entries import ReportEntry, SumEntry, SumPart
from hearthline.protocol.committees.input_digests import FeedState, InputDigests, build_claim
from hearthline.protocol.committees.messages import Report, encode_rows
from hearthline.protocol.committees.votes import Row
from hearthline.protocol.crypto import Digest, PublicKey, hash_tagged
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.machine import StateMachine
from hearthline.protocol.records import RoundChallenge, RoundOpening

AnswerEntry = ReportEntry | SumEntry


class ScriptedValidator:
    """Builds the signed answers of `key`, which is from `world.build_keys`, in one round."""

    def __init__(
        self,
        pool_id: Digest,
        opening: RoundOpening,
        key: PublicKey,
        spec: ModelSpec = world.SPEC,
        view: CoalitionView | None = None,
    ) -> None:
        self.cursor = 0
        self.feed = FeedState()
        self.index = opening.validators.index(key)
        self.storage_names = [node.name for node in world.STORAGE_NODES]  # that take its uploads
        # By round and worker, of the false updates. Without it, exactly the allies submit copies.
        self.contents: Mapping[tuple[int, PublicKey], world.Content] | None = None
        self._pool_id = pool_id
        self._opening = opening
        self._key = key
        self._spec = spec
        coalition = Coalition("mixed", frozenset(), frozenset())
        self._view = view or CoalitionView(coalition, opening, opening.public_seed)
        self._input_digests: InputDigests | None = None
        self._rng = random.Random(key + opening.public_seed)

    def read_events(self, events: list[tasks.Event]) -> list[tasks.Task]:
        """Consume the feed's `events` from `cursor` on, and return the tasks that remain open."""
        self.cursor += len(events)
        open_tasks: dict[int, tasks.Task] = {}
        for event in events:
            self.feed.add_event(event)
            if isinstance(event, tasks.Task):
                open_tasks[event.task_id] = event
            elif isinstance(event, tasks.TaskClosed):
                open_tasks.pop(event.task_id, None)
        return list(open_tasks.values())

    def build_answer(
        self, task: tasks.Task, challenge: RoundChallenge | None, action: Action = HONEST
    ) -> AnswerEntry:
        """Return the entry that answers `task`. An audit needs no `challenge`."""
        if challenge and not self._input_digests:
            self._input_digests = InputDigests(self._opening, challenge)
        input_digest = self.feed.compute_input_digest(self._input_digests, task)
        if isinstance(task, tasks.UploadTask):
            return self._build_upload(task, input_digest, int(action.error))
        if isinstance(task, tasks.UpdateTask):
            assert challenge is not None
            rows = self._compute_rows(task, challenge, action)
        elif isinstance(task, tasks.AuditTask):
            rows = [self._compute_replay(task, action)]
        else:
            rows = [(distort_loss(action, world.compute_true_loss(task)),)]
        report = Report(
            self._opening.round_number, task.task_id, input_digest, encode_rows(rows), 0
        )
        return ReportEntry(world.sign_body(self._pool_id, self._key, report))

    def _compute_rows(
        self, task: tasks.UpdateTask, challenge: RoundChallenge, action: Action
    ) -> list[Row]:
        rules, rows = challenge.rules, []
        for update in self.feed.list_updates(task):
            row: Row = ()
            if not isinstance(task, tasks.RowTask):
                item = world.compute_true_measurement(update.blob.digest)
                # The largest spread that is allowed between honest validators.
                error = int(self._rng.uniform(-1, 1) * rules.tolerance.divergence / 32)
                row += item._replace(divergence=(item.divergence + error) * update.is_screened)
            if not isinstance(task, tasks.MeasureTask):
                row += world.compute_true_row_check(rules, update)
            rows.append((update.shard, row))
        if action == HONEST:
            return [row for _, row in rows]
        return self._view.distort_rows(self.index, action, task, rules, rows)

    def _compute_replay(self, task: tasks.AuditTask, action: Action) -> Row:
        number, worker = task.round_number, task.shard.worker
        if not action.is_guess:
            return world.compute_true_replay(number, worker, task.state_seed)
        content: world.Content = "copy" if worker in self._view.coalition.worker_keys else "update"
        if self.contents is not None:
            content = self.contents.get((number, worker), "update")
        digest = world.compute_update_digest(number, worker, content)
        return self._view.guess_replay(action, task.shard, world.compute_update_sketch(digest))

    def _build_upload(self, task: tasks.UploadTask, input_digest: Digest, error: int) -> SumEntry:
        part_checksums: list[int] = []
        if isinstance(task, tasks.GradientTask):
            checksum = world.get_checksum(hash_tagged("gradient", input_digest, error))
            size = stored_size = build_sum_header(self._spec.value_count, "<i2")[1]
        else:
            assert task.inputs, task
            terms = [(world.get_checksum((i.part or i.blob).digest), i.weight) for i in task.inputs]
            checksum, size = combine_checksums([*terms, (error, 1)]), 4 * task.value_count
            stored_size = size // 2 if task.divisor else size
            if task.part_length:
                # Any linear split does, as long as the parts differ and add up to the whole.
                factors = list(range(2, -(-task.value_count // task.part_length) + 1))
                factors.append(1 - sum(factors))
                part_checksums = [combine_checksums([(checksum, item)]) for item in factors]
        digest = f"{checksum:064x}"
        claim = build_claim(
            self._spec, self._opening.round_number, task, input_digest, digest, size
        )
        return SumEntry(
            world.sign_body(self._pool_id, self._key, claim),
            BlobRef(digest, stored_size, (self._rng.choice(self.storage_names),)),
            checksum,
            draw_sketch(digest, "upload"),
            tuple(
                SumPart(0, size // len(part_checksums), f"{item:064x}") for item in part_checksums
            ),
            tuple(part_checksums),
        )


class ScriptedValidators:
    """All validators of a state machine, which answer without delay."""

    def __init__(self, machine: StateMachine) -> None:
        self.offline: set[PublicKey] = set()  # they read their feeds once they are removed
        self.choose_action: Callable[[PublicKey, tasks.Task], Action] = lambda key, task: HONEST
        self._machine = machine
        self._opening: RoundOpening | None = None
        self._validators: dict[PublicKey, ScriptedValidator] = {}

    def answer_tasks(self, keys: Iterable[PublicKey] | None = None) -> list[AnswerEntry]:
        """Return the answers of `keys`, by default all, to their tasks since the last call."""
        machine, answers = self._machine, []
        if (opening := machine.get_opening()) is None:
            return []
        if opening is not self._opening:
            self._opening = opening
            self._validators = {
                key: ScriptedValidator(machine.pool_id, opening, key, machine.spec)
                for key in opening.validators
            }
        for key in opening.validators if keys is None else keys:
            validator = self._validators[key]
            feed = machine.get_feed(opening.round_number, key, validator.cursor)
            for task in [] if key in self.offline else validator.read_events(feed.events):
                if not (action := self.choose_action(key, task)).is_silent:
                    answers.append(validator.build_answer(task, machine.get_challenge(), action))
        return answers
