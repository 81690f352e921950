"""The validators' work after the seal: scores, sums and the step."""

from typing import NamedTuple

from hearthline.protocol.committees.agreement import ScoreAgreement
from hearthline.protocol.committees.assignment import Assignment
from hearthline.protocol.committees.grace import compute_backoff_ms
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.merge_tree import MergeTree
from hearthline.protocol.committees.step_search import StepSearch
from hearthline.protocol.committees.task_registry import TaskRegistry
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.rounds.submissions import RevealedUpdate
from hearthline.protocol.scoring.credit import judge_update
from hearthline.protocol.scoring.measurements import Measurement, ZeroReason
from hearthline.protocol.scoring.rewards import compute_weight


class ScoredUpdate(NamedTuple):
    """The agreed outcome of one commitment, in the field order of `UpdateResult`."""

    measurement: Measurement | None = None
    scorers: tuple[int, ...] = ()
    zero_reason: ZeroReason | None = ZeroReason.NOT_REVEALED
    credit: int = 0
    weight: int = 0


class Attempt:
    """One pass from the sealed reveals to the step losses. Nearly every round needs only one."""

    def __init__(
        self,
        registry: TaskRegistry,
        parameters: Parameters,
        assignment: Assignment,
        reveals: dict[int, RevealedUpdate],
        duplicates: set[int],
    ) -> None:
        self.agreement = ScoreAgreement(registry, parameters, assignment, reveals)
        self.tree = MergeTree(registry, parameters, assignment.costs, len(assignment.leaves))
        self.updates: dict[int, ScoredUpdate] = {}
        self.step_losses: tuple[tuple[int, int], ...] = ()
        self._registry = registry
        self._parameters = parameters
        self._spec, self._reference = assignment.spec, assignment.reference
        self._rules = assignment.rules
        self._reveals = reveals
        self._duplicates = duplicates
        self._step_search: StepSearch | None = None
        self._has_accepted_updates = False
        self._mean_deadline_ms: int | None = None
        self._mean_timeout_count = 0

    @property
    def is_complete(self) -> bool:
        """Whether the step losses are known, or no update was accepted."""
        return self.tree.is_complete and (self.tree.mean is None or bool(self.step_losses))

    def advance(self, down_storage_nodes: tuple[str, ...]) -> None:
        """Make every transition that the answers and the clock allow."""
        for leaf in self.agreement.advance():
            self._judge_leaf(leaf)
        self.tree.advance(down_storage_nodes)
        if not (self.agreement.is_complete and self._has_accepted_updates):
            return
        if self._step_search is None:
            self._step_search = StepSearch(
                self._registry, self._parameters, self._spec, self._reference
            )
        if self.tree.mean is not None:
            self._recompute_lost_mean(self._step_search.timeout_ms)
        self.step_losses = self._step_search.advance(self.tree.mean)

    def get_milestones(self) -> dict[str, int]:
        """Return the timeline's milestones; each one's time is the last change of its value."""
        milestones = self.agreement.get_milestones()
        if self.agreement.is_complete:
            milestones["leaves_summed"] = all(self.tree.build_view()[0])
            milestones |= {"merged": self.tree.is_complete, "step_chosen": bool(self.step_losses)}
        return milestones

    def describe_progress(self) -> str | None:
        """Return which validators' work the attempt is waiting for."""
        if not self.agreement.is_complete:
            return self.agreement.describe_progress()
        if self._step_search is None or not self.tree.is_complete:
            return self.tree.describe_progress()
        return self._step_search.describe_progress()

    def _recompute_lost_mean(self, timeout_ms: int) -> None:
        """Recompute the mean each time the round is still open `timeout_ms` later, with backoff."""
        clock_ms = self._registry.clock_ms
        if self._mean_deadline_ms is not None:
            if clock_ms < self._mean_deadline_ms:
                return
            self.tree.recompute_mean()
            self._mean_timeout_count += 1
        self._mean_deadline_ms = clock_ms + compute_backoff_ms(timeout_ms, self._mean_timeout_count)

    def _judge_leaf(self, leaf: Leaf) -> None:
        accepted = []
        for index, (row, scorers) in zip(leaf.update_indexes, leaf.compute_results(), strict=True):
            update, measurement = self._reveals[index], Measurement(*row)
            credit, zero_reason = judge_update(
                self._rules, measurement, update.event.sequence_count, index in self._duplicates
            )
            weight = compute_weight(credit, self._rules.max_credit)
            self.updates[index] = ScoredUpdate(measurement, scorers, zero_reason, credit, weight)
            if weight:
                accepted.append((update, weight))
                self._has_accepted_updates = True
        holders = [validator for validator in leaf.committee if validator in leaf.reports]
        self.tree.set_leaf(leaf.index, accepted, holders)
