"""Juries: at most one for each validator that reported a wrong number."""

from dataclasses import dataclass

from hearthline.protocol.committees.leaves import Conflict, Leaf
from hearthline.protocol.committees.task_registry import Rows, TaskRegistry
from hearthline.protocol.committees.tasks import ScoreTask
from hearthline.protocol.committees.votes import Verdict, Vote
from hearthline.protocol.records import JuryRecord
from hearthline.protocol.rounds.submissions import RevealedUpdate


@dataclass(slots=True)
class _Jury:
    leaf: Leaf
    conflict: Conflict
    vote: Vote
    convicted: tuple[int, ...] = ()
    is_closed: bool = False


class Disputes:
    """Runs juries on a maximal matching of the conflicts.

    No validator is a party to two open juries, and a conclusive jury closes only with a party
    suspended. Each such jury therefore uses up its own dishonest validator.
    """

    def __init__(
        self,
        registry: TaskRegistry,
        reveals: dict[int, RevealedUpdate],
        *,
        tolerance: Rows,
        jury_size: int,
        timeout_ms: int,
    ) -> None:
        self._registry = registry
        self._reveals = reveals
        self._tolerance = tolerance
        self._jury_size = jury_size
        self._timeout_ms = timeout_ms
        self._juries: list[_Jury] = []
        self._parties: set[int] = set()

    def open_juries(self, leaf: Leaf) -> None:
        """Open a jury for each conflict in `leaf` whose parties are in no other open jury."""
        for conflict in leaf.conflicts:
            if self._parties.isdisjoint(conflict.parties):
                self._open_jury(leaf, conflict)

    def advance(self) -> None:
        """Apply new verdicts, and close the juries that have one or have lost a party."""
        open_juries = self._get_open_juries()
        for jury in open_juries:
            if verdict := jury.vote.advance():
                self._apply_verdict(jury, verdict)
        for jury in open_juries:
            if jury.vote.verdict or self._registry.suspended.intersection(jury.conflict.parties):
                jury.vote.close()
                jury.is_closed = True
                self._parties.difference_update(jury.conflict.parties)

    def describe_progress(self) -> str | None:
        """Return what the oldest open jury is waiting for."""
        return next((jury.vote.describe_progress() for jury in self._get_open_juries()), None)

    def build_records(self) -> list[JuryRecord]:
        """Return the public record of every jury."""
        return [
            JuryRecord(
                jury.leaf.index,
                jury.leaf.update_indexes[jury.conflict.position],
                jury.conflict.parties,
                jury.convicted,
                jury.is_closed,
            )
            for jury in self._juries
        ]

    def _get_open_juries(self) -> list[_Jury]:
        return [jury for jury in self._juries if not jury.is_closed]

    def _open_jury(self, leaf: Leaf, conflict: Conflict) -> None:
        update = self._reveals[leaf.update_indexes[conflict.position]].event
        vote = Vote(
            self._registry,
            f"update {update.update_index}",
            lambda task_id: [update, ScoreTask(task_id, (update.update_index,))],
            tolerance=self._tolerance,
            seat_count=self._jury_size,
            timeout_ms=self._timeout_ms,
        )
        self._juries.append(_Jury(leaf, conflict, vote))
        self._parties.update(conflict.parties)
        for party in conflict.parties:
            self._registry.conduct[party].dispute_count += 1

    def _apply_verdict(self, jury: _Jury, verdict: Verdict) -> None:
        position = jury.conflict.position
        jury.convicted = tuple(
            validator
            for validator, report in jury.leaf.reports.items()
            if report.mask[position]
            and verdict.judge_report(self._registry, validator, report.rows[position])
        )
        jury.leaf.add_verdict(position, verdict)
