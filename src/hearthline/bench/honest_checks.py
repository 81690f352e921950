"""Checks that an honest key that was in time keeps its slot, its pay and its weight.

A message is in time if the key could start it `failover_ms` before its deadline.
"""

from collections.abc import Iterator

from hearthline.bench.events import (
    ACKNOWLEDGED,
    CommitAttempt,
    FaultInjected,
    FinalRound,
    ResultRead,
    RevealAttempt,
)
from hearthline.bench.history import History
from hearthline.bench.standings import compute_sample_size, find_vetted_indexes


def check_honest_keys(history: History, final: FinalRound) -> Iterator[tuple[str, str]]:
    """Yield the rule and the message of each loss in the round `final`."""
    number = final.header.round_number
    checks = _RoundChecks(history, final)
    reveals = {item.worker_index: item for item in history.select_events(RevealAttempt, number)}
    results = {item.worker_index: item for item in history.select_events(ResultRead, number)}
    for commit in history.select_events(CommitAttempt, number):
        if (index := commit.worker_index) < history.plan.honest_worker_count and (
            loss := checks.find_loss(commit, reveals.get(index), results.get(index))
        ):
            yield loss[0], f"worker {index} {loss[1]}"


class _RoundChecks:
    """What the history shows about one round's keys, apart from the round's own record."""

    def __init__(self, history: History, final: FinalRound) -> None:
        parameters, number = history.plan.scenario.build_parameters(), final.header.round_number
        self._failover_ms = parameters.failover_ms
        self._is_replayed = parameters.training.mode == "replayed"
        deadline_ms = final.header.deadlines.commit_deadline_ms
        self._is_closed_early = deadline_ms < final.opening_commit_deadline_ms
        self._send_by_ms = max(deadline_ms, final.opening_commit_deadline_ms) - self._failover_ms
        self._vetted_indexes = find_vetted_indexes(history, number)
        self._undelivered_indexes = _find_undelivered_indexes(history, number)
        self._may_lack_replays = _may_lack_replays(history, number, self._vetted_indexes)

    def find_loss(
        self, commit: CommitAttempt, reveal: RevealAttempt | None, result: ResultRead | None
    ) -> tuple[str, str] | None:
        """Return the rule and the description of the key's first undeserved loss."""
        if commit.outcome != ACKNOWLEDGED:
            return self._check_missing_commit(commit)
        if reveal is None or result is None:
            return None
        if reveal.outcome != ACKNOWLEDGED:
            if reveal.lead_ms < self._failover_ms:
                return None
            description = f"revealed {reveal.lead_ms} ms before the deadline: {reveal.outcome}"
            return "honest/reveal-refused", description
        if not (result.reward or result.deferred_reward):
            return "honest/unpaid", f"earned 0: {result.zero_reason or result.deferral_reason}"
        if not (result.weight or self._may_lack_weight(commit, result.no_weight_reason)):
            return "honest/unmerged", f"has no weight: {result.no_weight_reason}"
        return None

    def _check_missing_commit(self, commit: CommitAttempt) -> tuple[str, str] | None:
        if not commit.has_slot:
            is_vetted = commit.worker_index in self._vetted_indexes and self._is_replayed
            is_entitled = is_vetted or commit.outcome != "pool_full"
            if is_entitled and commit.reservation_lead_ms >= self._failover_ms:
                return "honest/slot-refused", f"got no slot: {commit.outcome}"
        elif self._is_closed_early:
            return "honest/commit-refused", f"had a slot at the early close: {commit.outcome}"
        elif commit.start_pool_ms is not None and commit.start_pool_ms <= self._send_by_ms:
            return "honest/commit-refused", f"committed by send-by: {commit.outcome}"
        return None

    def _may_lack_weight(self, commit: CommitAttempt, reason: str | None) -> bool:
        if reason == "no_gain":  # the recomputation checks the gain
            return True
        index = commit.worker_index
        return self._is_replayed and (
            index not in self._vetted_indexes
            or index in self._undelivered_indexes
            or (reason == "late" and commit.reservation_lead_ms < self._failover_ms)
            or (reason in ("fallback", "unconfirmed") and self._may_lack_replays)
        )


def _find_undelivered_indexes(history: History, round_number: int) -> set[int]:
    """Return the workers whose latest earlier reservation may have no recorded reveal."""
    indexes: set[int] = set()
    for number in range(1, round_number):
        commits = history.select_events(CommitAttempt, number)
        indexes.update(item.worker_index for item in commits if item.outcome != "pool_full")
        reveals = history.select_events(RevealAttempt, number)
        indexes -= {item.worker_index for item in reveals if item.outcome == ACKNOWLEDGED}
    return indexes


def _may_lack_replays(history: History, round_number: int, vetted_indexes: set[int]) -> bool:
    """Return whether the run gives a round a documented cause to confirm too few samples."""
    scenario = history.plan.scenario
    return (
        len(vetted_indexes) < compute_sample_size(scenario)[0]
        or scenario.colluder_count > 0
        or any(
            fault.round_number <= round_number
            and any(name.startswith("validator") for name in (fault.node, *fault.affected_nodes))
            for fault in history.select_events(FaultInjected)
        )
        or any(
            index >= history.plan.honest_worker_count
            for number in range(1, round_number + 1)
            for index in find_vetted_indexes(history, number)
        )
    )
