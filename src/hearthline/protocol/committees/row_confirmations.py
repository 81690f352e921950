"""Under open training, a false row takes pay for good, so every scorer can contest it."""

from collections.abc import Collection, Mapping, Sequence, Set

from hearthline.protocol.committees.agreement import Rows
from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.disputes import Disputes
from hearthline.protocol.committees.row_repeats import RowRepeat, list_accusers


def is_check_confirmed(
    checker: int, failures: Mapping[int, bool], scorers: Collection[int], penalized: Set[int]
) -> bool:
    """Return whether most unpenalized `scorers` fail the check of `checker`, and none passes it.

    `failures` has the result of each scorer that has repeated the check.
    """
    results = [is_failed for item, is_failed in failures.items() if item not in penalized]
    has_majority = 2 * (len(results) + 1) > len(set(scorers) - penalized)
    return has_majority and all(results) and checker not in penalized


class RowConfirmations:
    """Repeats the failed checks of each update of a leaf in turn, until one is confirmed.

    A contradicting answer opens a dispute, which penalizes one of its parties. An update that
    fails the own check of every scorer needs no repetition.
    """

    def __init__(
        self,
        context: AttemptContext,
        disputes: Disputes,
        leaf_index: int,
        updates: Sequence[RevealedUpdate],
        checks: Mapping[int, Rows],
    ) -> None:
        """`checks` has the row checks of each scorer, in the order of the draw."""
        self.repeats: list[RowRepeat] = []
        self._context = context
        self._disputes = disputes
        self._leaf_index = leaf_index
        self._updates = updates
        self._checks = checks
        self._accusers = list_accusers(context, updates, checks)  # whose checks await a repetition
        self._false_indexes: set[int] = set()
        self._running: dict[RowRepeat, list[int]] = {}  # with the row index of each update
        self.has_failures = bool(self._accusers)
        scorer_count = len(checks.keys() - context.registry.penalized)
        for index, accusers in list(self._accusers.items()):
            if len(accusers) == scorer_count:
                self._false_indexes.add(updates[index].update_index)
                del self._accusers[index]
        self._open_repeats(list(self._accusers))

    def advance_repeats(self) -> bool:
        """Finish the settled repetitions, open the next ones, and return whether any is running."""
        for repeat in list(filter(self._is_settled, self._running)):
            self._open_repeats(self._finish_repeat(repeat))
        return bool(self._running)

    def close_repeats(self) -> None:
        """Decide every repetition by its answers so far."""
        for repeat in list(self._running):
            self._finish_repeat(repeat)

    def list_accused_rows(self) -> dict[int, bool]:
        """Return True by the index of each update that has a false row, or probably has one."""
        indexes = (update.update_index for repeat in self._running for update in repeat.updates)
        return dict.fromkeys(self._false_indexes.union(indexes), True)

    def _open_repeats(self, row_indexes: list[int]) -> None:
        context, repeated_rows = self._context, dict[int, list[int]]()  # by checker
        for index in row_indexes:
            accusers = [i for i in self._accusers[index] if i not in context.registry.penalized]
            self._accusers[index] = accusers[1:]
            if accusers:
                repeated_rows.setdefault(accusers[0], []).append(index)
        for checker, indexes in repeated_rows.items():
            repeat = RowRepeat(
                context,
                self._disputes,
                self._leaf_index,
                [self._updates[index] for index in indexes],
                checker,
                self._checks[checker][indexes],
                list(self._checks),
            )
            self.repeats.append(repeat)
            self._running[repeat] = indexes

    def _is_settled(self, repeat: RowRepeat) -> bool:
        """Colluders can answer at once, so the other scorers keep their grace after a majority."""
        registry = self._context.registry
        if repeat.checker in registry.penalized:
            return True
        if not all(map(self._disputes.list_penalized_parties, repeat.conflicts)):
            return False
        awaited = repeat.awaited - registry.penalized
        has_majority = 2 * len(awaited) < len(self._checks.keys() - registry.penalized)
        return has_majority and all(repeat.grace_end_ms[i] <= registry.clock_ms for i in awaited)

    def _finish_repeat(self, repeat: RowRepeat) -> list[int]:
        """Close `repeat`, and return the row indexes of the updates that it has not confirmed."""
        repeat.close_task()
        penalized, unconfirmed = self._context.registry.penalized, []
        for index, failures in zip(self._running.pop(repeat), repeat.failures, strict=True):
            if is_check_confirmed(repeat.checker, failures, self._checks, penalized):
                self._false_indexes.add(self._updates[index].update_index)
            else:
                unconfirmed.append(index)
        return unconfirmed
