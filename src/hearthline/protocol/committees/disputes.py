"""Disputes: votes that decide which of two conflicting reports is wrong."""

from collections.abc import Callable
from dataclasses import dataclass, replace

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.records import DisputeRecord, RepeatEvidence
from hearthline.protocol.committees.registry import Penalty
from hearthline.protocol.committees.reviews import Reviews, build_update_vote_spec
from hearthline.protocol.committees.votes import (
    Comparator,
    Row,
    Vote,
    VoteResult,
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


@dataclass(slots=True, eq=False)
class _Dispute:
    index: int
    conflict: Conflict
    vote: Vote
    suspended: tuple[int, ...] = ()


class Disputes:
    """Runs disputes on a maximal matching of the conflicts.

    Each conclusive dispute has a party that is penalized, or becomes slashable, while it is the
    party of no other. Hence dispute_count <= 2 * dishonest_count.
    """

    def __init__(self, context: AttemptContext) -> None:
        self.reviews = Reviews(context)
        self._context = context
        self._registry = context.registry
        self._conflicts: list[Conflict] = []
        self._disputes: list[_Dispute] = []
        self._open_disputes: list[_Dispute] = []

    @property
    def is_idle(self) -> bool:
        """Whether no conflict awaits a result."""
        return not self._conflicts and not self._open_disputes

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
        self.reviews.advance_reviews()
        for dispute in list(self._open_disputes):
            if result := dispute.vote.advance_vote():
                self._apply_result(dispute, result)
                self._open_disputes.remove(dispute)
        conflicts = (dispute.conflict for dispute in self._open_disputes)
        parties = {party for item in filter(self._is_unresolved, conflicts) for party in item.rows}
        queued, self._conflicts = self._conflicts, []
        for conflict in filter(self._is_unresolved, queued):
            if parties.isdisjoint(conflict.rows):
                self._open_dispute(conflict)
                parties.update(conflict.rows)
            else:
                self._conflicts.append(conflict)

    def describe_progress(self) -> str | None:
        """Return what the oldest open dispute is waiting for."""
        return next((item.vote.describe_progress() for item in self._open_disputes), None)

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
        vote_spec = replace(
            build_update_vote_spec(context, [conflict.update], conflict.checker),
            is_close=conflict.is_close,
            penalty=Penalty.STAKE if conflict.checker is None else Penalty.NONE,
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
