"""What a coalition knows about a round, and how its members falsify their answers."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from hearthline.bench.coalition.strategies import (
    GROSS_ERROR,
    HONEST,
    STRATEGIES,
    Action,
    Assignment,
    TaskKind,
)
from hearthline.protocol.arithmetic.sketch import SKETCH_VALUE_COUNT
from hearthline.protocol.committees import tasks
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.leaves import MEASUREMENT_WIDTH
from hearthline.protocol.committees.row_repeats import ROW_CHECK_WIDTH
from hearthline.protocol.committees.sample_rules import plan_samples
from hearthline.protocol.committees.votes import Row, join_sketches
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.sampling import draw_integers
from hearthline.protocol.scoring.measurements import Measurement, Reference, RowCheck, ScoringRules
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE
from hearthline.protocol.shards import Shard

_TASK_KINDS: dict[type, TaskKind] = {
    tasks.ScoreTask: "leaf",
    tasks.MeasureTask: "repeat",
    tasks.RowTask: "repeat",
    tasks.SumTask: "sum",
    tasks.StepTask: "loss",
    tasks.GradientTask: "gradient",
    tasks.AuditTask: "audit",
}


@dataclass(frozen=True)
class Coalition:
    """The adversary's strategy and keys."""

    strategy: str
    validator_keys: frozenset[PublicKey]
    worker_keys: frozenset[PublicKey]
    seed: int = 0

    def __post_init__(self) -> None:
        if self.strategy not in STRATEGIES:
            raise HearthlineError(
                f"unknown validator strategy {self.strategy!r}; use one of {', '.join(STRATEGIES)}"
            )


def build_typical_measurement(reference: Reference) -> Measurement:
    """Return the best guess at an honest update's measurement from public values."""
    values = (getattr(reference, name) for name in Measurement._fields[1:])
    return Measurement(reference.max_update_norm * 4 // 5, *values)


def draw_sketch(seed: Seed, label: str) -> bytes:
    """Return a plausible sketch that depends only on the arguments."""
    return (draw_integers(seed, SKETCH_VALUE_COUNT, 2**31, label) - 2**30).astype("<i8").tobytes()


class CoalitionView:
    """Chooses each member's actions in one round.

    Members could tell each other their assignments. `round_seed` stands in for that exchange: it
    is used only to find the other colluders in a member's own committees.
    """

    def __init__(self, coalition: Coalition, opening: RoundOpening, round_seed: Seed) -> None:
        self.coalition = coalition
        self._opening = opening
        self._round_seed = round_seed
        self._draws: Draws | None = None
        self._members = [
            index for index, key in enumerate(opening.validators) if key in coalition.validator_keys
        ]
        self._task_counts: Counter[tuple[int, TaskKind]] = Counter()
        self._auditor_count = plan_samples(
            opening.parameters, len(opening.validators)
        ).auditor_count
        self.announced_counts: Counter[PublicKey] = Counter()  # members' replays, by worker

    def set_commit_count(self, commit_count: int) -> None:
        """Derive the committees, which every task on updates needs."""
        parameters, validator_count = self._opening.parameters, len(self._opening.validators)
        if self._draws is None:
            self._draws = Draws(self._round_seed, parameters, validator_count, commit_count)

    def choose_action(self, validator: int, task: tasks.Task, *, is_after_deadline: bool) -> Action:
        """Return the action of the member with index `validator` on `task`."""
        if isinstance(task, tasks.EvaluationTask):  # a suspension would prevent all later lies
            return HONEST
        kind, colluders = _TASK_KINDS[type(task)], []
        if isinstance(task, tasks.ScoreTask):
            colluders = self._list_colluders(task.update_indexes[0])
        elif isinstance(task, tasks.MeasureTask | tasks.RowTask):
            colluders = self._list_colluders(task.updates[0].update_index)
        worker = task.shard.worker if isinstance(task, tasks.AuditTask) else ""
        is_sample = (
            isinstance(task, tasks.AuditTask) and task.round_number == self._opening.round_number
        )
        assignment = Assignment(
            kind=kind,
            member_index=self._members.index(validator),
            task_index=self._task_counts[validator, kind],
            colluder_count=len(colluders),
            colluder_index=colluders.index(validator) if validator in colluders else 0,
            has_quorum=len(colluders) >= self._opening.parameters.quorum_size,
            grace_ms=self._opening.parameters.grace_ms,
            is_after_deadline=is_after_deadline,
            is_sample=is_sample,
            has_all_auditors=is_sample and self.announced_counts[worker] >= self._auditor_count,
            is_ally=worker in self.coalition.worker_keys,
        )
        self._task_counts[validator, kind] += 1
        return STRATEGIES[self.coalition.strategy](assignment)

    def distort_rows(
        self,
        validator: int,
        action: Action,
        task: tasks.UpdateTask,
        rules: ScoringRules,
        rows: Sequence[tuple[Shard, Row]],
    ) -> list[Row]:
        """Apply `action` to the right answer to `task`, given with the shard of each row."""
        distorted, chosen_index = [], (validator + self.coalition.seed) % len(rows)
        for index, (shard, row) in enumerate(rows):
            is_favored = shard.worker in self.coalition.worker_keys
            error = action.error if index == chosen_index or not action.is_single_item else 0
            error = (2.0 if action.has_decoy and index == 0 else error) * (1 if is_favored else -1)
            values: Row = ()
            if not isinstance(task, tasks.RowTask):
                item = self._distort_measurement(action, error, rules, row[:MEASUREMENT_WIDTH])
                if action.falsifies_divergences:
                    item = item._replace(divergence=0 if is_favored else rules.divergence_ceiling)
                values += item
            if not isinstance(task, tasks.MeasureTask):
                is_skipped = action.is_guess or action.skips_row_checks
                check = RowCheck() if is_skipped else RowCheck(*row[-ROW_CHECK_WIDTH:])
                if action.fails_row_checks:
                    row_error = rules.max_row_error + int(GROSS_ERROR * rules.row_tolerance.error)
                    check = check._replace(error=0 if is_favored else row_error)
                values += check
            distorted.append(values)
        return distorted

    def guess_replay(self, action: Action, shard: Shard, published_sketch: bytes) -> Row:
        """Return an audit's answer without a replay. All members give the same one."""
        is_framed = action.error and shard.worker not in self.coalition.worker_keys
        sketch = draw_sketch(shard.seed, "framed") if is_framed else published_sketch
        return join_sketches(sketch, draw_sketch(shard.seed, "guessed-state"))

    def _distort_measurement(
        self, action: Action, error: float, rules: ScoringRules, row: Row
    ) -> Measurement:
        reference = self._opening.reference
        item = build_typical_measurement(reference) if action.is_guess else Measurement(*row)
        # The gain is exact, so only a gross error changes it.
        gain = item.gain + int(error / GROSS_ERROR) * reference.gain
        divergence = item.divergence - int(error * rules.tolerance.divergence)
        return item._replace(gain=gain, divergence=divergence)

    def _list_colluders(self, update_index: int) -> list[int]:
        assert self._draws is not None
        committee = self._draws.committees[self._draws.committee_indexes[update_index]]
        return [validator for validator in committee if validator in self._members]


def distort_loss(action: Action, loss: int) -> int:
    """Apply the error of `action` to a step or evaluation `loss`."""
    return loss - int(action.error * LOSS_TOLERANCE)
