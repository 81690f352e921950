"""Under open training, a scorer that disagrees with a median divergence gets a wider vote.

No replay corrects a zero there. A wrong divergence cannot cost stake or pay, because a crafted
update makes honest ones differ. So a scorer that loses a vote only loses the right to demand more
in this attempt, and still counts in every median. journal/open-screening.md has the alternatives.
"""

import functools
from collections.abc import Mapping
from dataclasses import dataclass

from hearthline.protocol.committees.context import AttemptContext, build_update_event
from hearthline.protocol.committees.leaves import Leaf, MeasuredUpdate
from hearthline.protocol.committees.records import RepeatEvidence
from hearthline.protocol.committees.registry import Penalty
from hearthline.protocol.committees.tasks import MeasureTask
from hearthline.protocol.committees.votes import (
    PENALTY_DISTANCE,
    Vote,
    VoteSpec,
    build_comparator,
    open_majority_vote,
)
from hearthline.protocol.scoring.measurements import DIVERGENCE_COLUMN, ScoringRules


def list_dissenters(rules: ScoringRules, divergences: Mapping[int, int], median: int) -> set[int]:
    """Return the scorers whose divergence is more than the tolerance from `median`."""
    limit = rules.tolerance.divergence
    return {scorer for scorer, value in divergences.items() if abs(value - median) > limit}


def list_outvoted(rules: ScoringRules, divergences: Mapping[int, int], result: int) -> set[int]:
    """Return the scorers that lose a vote with `result`: its dissenter, or the median's authors."""
    limit = PENALTY_DISTANCE * rules.tolerance.divergence
    return {scorer for scorer, value in divergences.items() if abs(value - result) > limit}


@dataclass(slots=True, eq=False)
class _ContestedUpdate:
    leaf: Leaf
    row_index: int
    divergences: dict[int, int]  # by scorer
    dissenters: set[int]


class DivergenceVotes:
    """Replaces the contested medians of locked leaves with the results of votes.

    A dissenter has one open vote at a time, so a false one causes one vote. The updates on which
    most of the scorers that have lost no vote dissent do not wait for each other.
    """

    def __init__(self, context: AttemptContext) -> None:
        self.pending_leaves: set[Leaf] = set()  # whose results may still change
        self._context = context
        self._outvoted: set[int] = set()
        self._queued: list[_ContestedUpdate] = []
        self._open_votes: dict[_ContestedUpdate, Vote] = {}
        self._evidence: list[RepeatEvidence] = []
        self._has_changed = False

    def add_leaf(self, leaf: Leaf) -> None:
        """Queue the updates of the locked `leaf` that have a dissenter."""
        columns = {item: leaf.reports[item][:, DIVERGENCE_COLUMN].tolist() for item in leaf.counted}
        for index, (item, *values) in enumerate(zip(leaf.results, *columns.values(), strict=True)):
            divergences = dict(zip(columns, values, strict=True))
            median = item.measurement.divergence
            dissenters = list_dissenters(self._context.rules, divergences, median) - self._outvoted
            if dissenters and item.update.is_screened:
                self._queued.append(_ContestedUpdate(leaf, index, divergences, dissenters))
                self._has_changed = True

    def advance_votes(self) -> None:
        """Apply new results, and open the votes that dissenters may demand."""
        for contested, vote in list(self._open_votes.items()):
            if result := vote.advance_vote():
                self._apply_result(contested, result.row[DIVERGENCE_COLUMN])
        if not self._has_changed:
            return
        busy = {scorer for contested in self._open_votes for scorer in contested.dissenters}
        queued, self._queued, self._has_changed = self._queued, [], False
        for contested in queued:
            dissenters = contested.dissenters - self._outvoted
            has_majority = 2 * len(dissenters) > len(contested.divergences.keys() - self._outvoted)
            if has_majority or dissenters - busy:
                self._open_vote(contested)
                busy |= dissenters
            elif dissenters:
                self._queued.append(contested)
        self.pending_leaves = {item.leaf for item in (*self._queued, *self._open_votes)}

    def describe_progress(self) -> str | None:
        """Return what the oldest open vote is waiting for."""
        return next((vote.describe_progress() for vote in self._open_votes.values()), None)

    def build_evidence(self) -> tuple[RepeatEvidence, ...]:
        """Return the counted answers of the finished votes."""
        return tuple(self._evidence)

    def _open_vote(self, contested: _ContestedUpdate) -> None:
        context, update = self._context, contested.leaf.updates[contested.row_index]
        events = (build_update_event(context.draws, update, None),)
        vote_spec = VoteSpec(
            description=f"the divergence of update {update.update_index}",
            build_task=functools.partial(MeasureTask, updates=events),
            input_digest=context.compute_input_digest(MeasureTask, events),
            value_count=len(context.rules.tolerance),
            is_close=build_comparator(context.rules.tolerance),
            work_ms=context.download_ms + context.measure_ms,
            penalty=Penalty.NONE,
        )
        order = context.draws.iterate_dispute_voters(update.update_index)
        self._open_votes[contested] = open_majority_vote(context.registry, order, vote_spec)

    def _apply_result(self, contested: _ContestedUpdate, divergence: int) -> None:
        results, answers = contested.leaf.results, self._open_votes.pop(contested).build_answers()
        item = results[contested.row_index]
        measurement = item.measurement._replace(divergence=divergence)
        results[contested.row_index] = MeasuredUpdate(item.update, measurement)
        self._evidence.append(RepeatEvidence((item.update.update_index,), None, answers))
        self._outvoted |= list_outvoted(self._context.rules, contested.divergences, divergence)
        self._has_changed = True
