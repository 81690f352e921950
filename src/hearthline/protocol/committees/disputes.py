"""Disputes: votes that decide which of two conflicting reports is wrong."""

import functools
from collections.abc import Callable
from dataclasses import dataclass, replace

from hearthline.protocol.committees.context import (
    AttemptContext,
    RevealedUpdate,
    build_update_event,
)
from hearthline.protocol.committees.records import DisputeRecord, RepeatEvidence
from hearthline.protocol.committees.registry import Penalty
from hearthline.protocol.committees.tasks import MeasureTask, RowTask
from hearthline.protocol.committees.votes import (
    Comparator,
    Row,
    Vote,
    VoteResult,
    VoteSpec,
    open_majority_vote,
)


@dataclass(slots=True, eq=False)
class Conflict:
    """Two reported rows for one update that differ by more than the tolerance."""

    leaf_index: int
    update: RevealedUpdate
    checker: int | None  # whose check seed the rows belong to; None for measurements
    rows: dict[int, Row]  # by party
    is_close: Comparator
    # Receives the dispute's index and result, and returns further validators that it suspends.
    apply_result: Callable[[int, VoteResult], list[int]] | None = None
    is_obsolete: bool = False

    @property
    def roles(self) -> set[tuple[int, bool]]:
        """Each party, with whether the conflict is about a row check."""
        return {(party, self.checker is not None) for party in self.rows}


@dataclass(slots=True, eq=False)
class _Dispute:
    index: int
    conflict: Conflict
    vote: Vote
    suspended: tuple[int, ...] = ()


class Disputes:
    """Runs disputes on a maximal matching of the conflicts.

    Each conclusive dispute has a party that is penalized, or becomes slashable, while it is the
    party of no other of that kind. Hence dispute_count <= 2 * dishonest_count.

    A wrong row check costs no stake, so no round waits for such a dispute.
    """

    def __init__(self, context: AttemptContext) -> None:
        self._context = context
        self._registry = context.registry
        self._conflicts: list[Conflict] = []
        self._disputes: list[_Dispute] = []
        self._open_disputes: list[_Dispute] = []

    @property
    def is_idle(self) -> bool:
        """Whether no conflict about a measurement awaits a result."""
        conflicts = [*self._conflicts, *(dispute.conflict for dispute in self._open_disputes)]
        return all(conflict.checker is not None for conflict in conflicts)

    def add_conflict(self, conflict: Conflict) -> None:
        """Queue `conflict` for a dispute."""
        self._conflicts.append(conflict)

    def list_penalized_parties(self, conflict: Conflict) -> frozenset[int]:
        """Return the parties that already have the penalty for losing `conflict`."""
        registry = self._registry
        penalized = registry.suspended if conflict.checker is None else registry.penalized
        return penalized.intersection(conflict.rows)

    def advance_disputes(self) -> None:
        """Apply new results, and open a dispute for each conflict whose parties have none."""
        for dispute in list(self._open_disputes):
            if result := dispute.vote.advance_vote():
                self._apply_result(dispute, result)
                self._open_disputes.remove(dispute)
        conflicts = (dispute.conflict for dispute in self._open_disputes)
        roles = {role for item in filter(self._is_unresolved, conflicts) for role in item.roles}
        queued, self._conflicts = self._conflicts, []
        for conflict in filter(self._is_unresolved, queued):
            if roles.isdisjoint(conflict.roles):
                self._open_dispute(conflict)
                roles |= conflict.roles
            else:
                self._conflicts.append(conflict)

    def describe_progress(self) -> str | None:
        """Return what the oldest open dispute about a measurement is waiting for."""
        disputes = (item for item in self._open_disputes if item.conflict.checker is None)
        return next((item.vote.describe_progress() for item in disputes), None)

    def build_records(self, *, has_parties: bool) -> list[DisputeRecord]:
        """Return the record of every dispute. Its parties disclose members of a committee."""
        return [
            DisputeRecord(
                dispute.conflict.leaf_index,
                dispute.conflict.update.update_index,
                tuple(dispute.conflict.rows) if has_parties else (),
                dispute.suspended,
                dispute.vote.result is not None,
            )
            for dispute in self._disputes
        ]

    def build_evidence(self) -> tuple[RepeatEvidence, ...]:
        """Return the counted answers of every dispute."""
        return tuple(
            RepeatEvidence(
                (item.conflict.update.update_index,),
                item.conflict.checker,
                item.vote.build_answers(),
            )
            for item in self._disputes
        )

    def _is_unresolved(self, conflict: Conflict) -> bool:
        """Return whether a result must still penalize one of the parties."""
        return not (conflict.is_obsolete or self.list_penalized_parties(conflict))

    def _open_dispute(self, conflict: Conflict) -> None:
        context, index = self._context, len(self._disputes)
        is_exact = conflict.checker is None
        events = (build_update_event(context.draws, conflict.update, conflict.checker),)
        task_type: type[MeasureTask | RowTask] = MeasureTask if is_exact else RowTask
        subject = "the measurement" if is_exact else "a row check"
        vote_spec = VoteSpec(
            description=f"{subject} of update {conflict.update.update_index}",
            build_task=functools.partial(task_type, updates=events),
            input_digest=context.compute_input_digest(task_type, events),
            value_count=len(context.rules.tolerance if is_exact else context.rules.row_tolerance),
            is_close=conflict.is_close,
            work_ms=context.download_ms + context.measure_ms,
            penalty=Penalty.STAKE if is_exact else Penalty.NONE,
        )
        order = context.draws.iterate_dispute_voters(index)
        dispute = _Dispute(index, conflict, open_majority_vote(self._registry, order, vote_spec))
        self._disputes.append(dispute)
        self._open_disputes.append(dispute)
        for party in conflict.rows:
            self._registry.statistics[party].dispute_count += 1

    def _apply_result(self, dispute: _Dispute, result: VoteResult) -> None:
        conflict = dispute.conflict
        if conflict.checker is not None:
            # Even without a majority, a party is penalized, so that disputes stay bounded.
            result = replace(result, penalty=Penalty.PAY, is_conclusive=True)
        suspended = [
            party
            for party, row in conflict.rows.items()
            if result.penalize_if_deviating(self._registry, party, row)
        ]
        if conflict.apply_result:
            suspended += conflict.apply_result(dispute.index, result)
        dispute.suspended = tuple(sorted(set(suspended)))
