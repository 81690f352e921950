"""The coalition's shared view of a round. Every member derives it from the public seed."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass

from hearthline.bench.coalition.strategies import HONEST, STRATEGIES, Action, Seat, SeatKind
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.committees.tasks import EvaluationTask, ScoreTask, SumTask, Task
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.parameters import compute_score_quorum
from hearthline.protocol.records import RoundOpening
from hearthline.protocol.scoring.measurements import (
    RATIO_SCALE,
    Measurement,
    Reference,
    ScoringRules,
)
from hearthline.protocol.scoring.rules import LOSS_TOLERANCE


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


def build_typical_measurement(reference: Reference, rules: ScoringRules) -> Measurement:
    """Return the best guess at an honest update's measurement from public values."""
    return Measurement(
        norm=reference.max_update_norm // 2,
        score=reference.score,
        gain=reference.gain,
        z=2 * rules.min_z,
        divergence=reference.divergence,
        agreement=RATIO_SCALE,
    )


class RoundKnowledge:
    """Chooses each member's actions from the committees of one round."""

    def __init__(self, coalition: Coalition, opening: RoundOpening, assignment: Assignment) -> None:
        self.typical_measurement = build_typical_measurement(opening.reference, assignment.rules)
        self._coalition = coalition
        self._opening = opening
        self._assignment = assignment
        self._quorum = compute_score_quorum(opening.parameters, len(opening.validators))
        self._members = [
            index for index, key in enumerate(opening.validators) if key in coalition.validator_keys
        ]
        self._seat_counts: Counter[tuple[int, SeatKind]] = Counter()

    def choose_action(self, validator: int, task: Task) -> Action:
        """Return the action of the member with index `validator` on `task`."""
        if isinstance(task, EvaluationTask):  # a lie would cost the member all its later seats
            return HONEST
        kind: SeatKind = "sum" if isinstance(task, SumTask) else "loss"
        allies = []
        if isinstance(task, ScoreTask):
            committees = self._assignment.committee_by_update
            committee = committees[task.update_indexes[0]] if task.update_indexes else [validator]
            kind = "leaf" if validator in committee else "spare_or_jury"
            allies = self._list_allies(committee)
        seat = Seat(
            kind=kind,
            member_index=self._members.index(validator),
            seat_index=self._seat_counts[validator, kind],
            ally_count=len(allies),
            ally_index=allies.index(validator) if validator in allies else 0,
            has_quorum=len(allies) >= self._quorum,
            grace_ms=self._opening.parameters.grace_ms,
        )
        self._seat_counts[validator, kind] += 1
        return STRATEGIES[self._coalition.strategy](seat)

    def distort_scores(
        self,
        validator: int,
        action: Action,
        rows: Sequence[tuple[int, ...]],
        workers: Sequence[PublicKey],
    ) -> list[Measurement]:
        """Apply the error of `action` to the measurements `rows` of `workers`."""
        error = int(action.error * self._assignment.rules.tolerance.score)
        distorted = []
        for position, (row, worker) in enumerate(zip(rows, workers, strict=True)):
            is_chosen = position == (validator + self._coalition.seed) % len(rows)
            sign = 1 if worker in self._coalition.worker_keys else -1
            change = sign * error if is_chosen or not action.is_single_item else 0
            measurement = Measurement(*row)
            distorted.append(measurement._replace(score=measurement.score + change))
        return distorted

    def list_late_updates(self, worker_by_update: dict[int, PublicKey]) -> set[int]:
        """Return which of the coalition's updates to reveal at the last moment.

        They are the ones scored by the honest members of committees whose quorum it holds.
        """
        held = [
            committee
            for committee in self._assignment.committees
            if len(self._list_allies(committee)) >= self._quorum
        ]
        targets = {validator for committee in held for validator in committee} - set(self._members)
        return {
            index
            for index, worker in worker_by_update.items()
            if worker in self._coalition.worker_keys
            and not targets.isdisjoint(self._assignment.committee_by_update[index])
        }

    def _list_allies(self, committee: list[int]) -> list[int]:
        return [validator for validator in committee if validator in self._members]


def distort_loss(action: Action, loss: int) -> int:
    """Apply the error of `action` to a step or evaluation `loss`."""
    return loss - int(action.error * LOSS_TOLERANCE)
