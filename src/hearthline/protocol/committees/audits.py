"""Replay audits: votes on the sketches of a shard's training result."""

import copy
import dataclasses
import functools
from collections import Counter, deque
from collections.abc import Container, Iterable, Iterator, Sequence

from msgspec.structs import replace

from hearthline.protocol.arithmetic.sketch import SKETCH_VALUE_COUNT, is_sketch_close
from hearthline.protocol.committees import audit_draws
from hearthline.protocol.committees.context import RevealedUpdate
from hearthline.protocol.committees.costs import CostModel, count_replay_tokens
from hearthline.protocol.committees.entries import ReportEntry
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from hearthline.protocol.committees.records import (
    AuditDraw,
    AuditEvidence,
    Auditor,
    AuditProgress,
    AuditRequest,
    AuditResult,
    AuditTarget,
)
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.committees.tasks import AuditTask
from hearthline.protocol.committees.votes import (
    MATCH_DISTANCE,
    SLASHING_DISTANCE,
    Comparator,
    Row,
    Vote,
    VoteResult,
    VoteSpec,
    build_sketch_comparator,
    compute_median,
    compute_penalty_margin,
    split_sketches,
)
from hearthline.protocol.crypto import PublicKey, Seed
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.shards import Shard

AUDIT_VALUE_COUNT = 2 * SKETCH_VALUE_COUNT  # the update's sketch, then the optimizer state's
FAILURE_EXTRA_LEAD = 3  # beyond `first_audit_size`: 180 times less likely for 15% colluders
IN_ROUND_BUDGET_PERCENT = 75  # at most; the rest is for absent auditors and conflicts
# No further audit starts while validators have this many replays each to do. The budget then goes
# to finishing audits, instead of to starting more than it can finish.
MAX_QUEUE_LENGTH = 2
# Bounds of the relative distance at which a replay is slashable. A guessed state is at about 1.
_SLASHING_RANGE = (0.1, 0.5)


def compute_failure_margin(parameters: Parameters) -> int:
    """Return the margin of matching replays that a failure needs."""
    return max(parameters.first_audit_size, parameters.audit_size) + FAILURE_EXTRA_LEAD


def compute_audits_per_round(parameters: Parameters, validator_count: int, margin: int) -> int:
    """Return how many audits that need `margin` a round ends, if every auditor answers."""
    budget = parameters.replays_per_validator * validator_count
    return max(1, budget // min(margin, validator_count // 2 + 1))


def is_small_pool(parameters: Parameters, validator_count: int) -> bool:
    """Return whether rounds wait for their in-round audits, however long a replay takes."""
    return validator_count <= parameters.committee_size


@functools.lru_cache(maxsize=4096)  # finality repeats the comparison that ended each audit
def is_replay_matching(audit_tolerance: float, row: Row, sketch: bytes) -> bool:
    """Return whether the update with `sketch` is the result of the replay that `row` describes."""
    return is_sketch_close(sketch, split_sketches(row)[0], audit_tolerance)


def build_replay_comparator(audit_tolerance: float) -> Comparator:
    """Return a comparator under which replays match within `audit_tolerance`."""
    is_close = build_sketch_comparator(1)
    tolerance = audit_tolerance / MATCH_DISTANCE
    low, high = _SLASHING_RANGE

    def compare_replays(row: Row, expected: Row, distance: float) -> bool:
        limit = distance * tolerance
        if distance >= SLASHING_DISTANCE:
            limit = min(high, max(low, limit))
        return is_close(row, expected, limit)

    return compare_replays


class _Budget:
    """The replays that a round may still assign. Validators are drawn about equally often.

    Skipping validators with unfinished replays would favor colluders, which can answer at once.
    """

    def __init__(self, registry: TaskRegistry, seed: Seed) -> None:
        self.total_count = registry.parameters.replays_per_validator * len(registry.keys)
        self.used_count = 0
        self._share = registry.parameters.replays_per_validator
        self._carried_counts: Counter[int] = Counter()
        self._share_counts: Counter[int] = Counter()  # for audits of earlier rounds
        self._draw_counts: Counter[int] = Counter()
        self._registry, self._seed = registry, seed

    def charge_carried_replay(self, validator: int) -> None:
        """Charge at most its own share, so that an absent validator never blocks the others."""
        self._carried_counts[validator] += 1
        self.used_count += self._carried_counts[validator] <= self._share

    def take_share(self, validator: int) -> bool:
        """Count a new replay toward the share of `validator`, and return whether it fits."""
        self._share_counts[validator] += 1
        return self._share_counts[validator] <= self._share

    def start_draw(self, auditor_count: int) -> tuple[AuditDraw, list[PublicKey]]:
        """Return the draw and order whose first `auditor_count` validators were drawn least."""
        registry = self._registry
        list_order = functools.partial(audit_draws.list_auditor_order, self._seed, registry.keys)
        counts = [self._draw_counts[registry.indexes[key]] for key in list_order(0)]
        offset = audit_draws.find_least_drawn_offset(counts, auditor_count)
        return AuditDraw(registry.opening.round_number, offset), list_order(offset)

    def iterate_auditors(self, validators: Iterator[int]) -> Iterator[int]:
        for item in validators:
            self.used_count += 1
            self._draw_counts[item] += 1
            yield item


class Audit(Vote):
    """The replays of one shard. `request` is None for an update of the open round."""

    def __init__(
        self, registry: TaskRegistry, budget: _Budget, shard: Shard, request: AuditRequest | None
    ) -> None:
        self.shard = shard
        self.request = request
        self._budget = budget
        self._is_blocked = False  # its next validator has no replay left in this round
        self.round_number = (request.target if request else registry.opening).round_number
        tolerance = request.tolerance if request else None
        self._tolerance = registry.parameters.audit_tolerance if tolerance is None else tolerance
        token_count = count_replay_tokens(registry.spec, shard.sequence_count)
        vote_spec = VoteSpec(
            description=f"the replay of worker {shard.worker} in round {self.round_number}",
            build_task=functools.partial(AuditTask, round_number=self.round_number, shard=shard),
            input_digest=compute_audit_input_digest(self.round_number, shard),
            value_count=AUDIT_VALUE_COUNT,
            is_close=build_replay_comparator(self._tolerance),
            work_ms=registry.costs.estimate_compute_ms(token_count),
        )
        super().__init__(registry, budget.iterate_auditors(self._iterate_order()), vote_spec)
        progress = request.progress if request and request.progress else AuditProgress()
        if not progress.draw:
            progress = AuditProgress()  # without a draw, `verify` could not check the auditors
        indexes = registry.indexes
        auditors = {indexes[item.key]: item for item in progress.auditors if item.key in indexes}
        self.draw_count, self.is_carried = len(auditors), bool(auditors)
        self.draw, self._auditor_keys = progress.draw, list(progress.order)
        if self.draw and auditors:
            self.draw_count = max(map(self._list_order().index, auditors)) + 1
        for validator, auditor in auditors.items():
            self.assigned_ms[validator] = registry.clock_ms - auditor.age_ms
            if auditor.report is None:
                budget.charge_carried_replay(validator)
                self.publish_assignment(validator)
            else:
                self.answered_ms[validator] = registry.clock_ms
                self.add_answer(validator, entry := ReportEntry(auditor.report))
                registry.statistics[validator].answers.append((self, entry))
        self._carried_report_count = len(self.rows)

    @property
    def has_budget(self) -> bool:
        """Whether the round can draw a further auditor."""
        return not self._is_blocked and self._budget.used_count < self._budget.total_count

    @property
    def is_stalled(self) -> bool:
        """Whether the replays are inconclusive, or none arrived in this round despite their age."""
        registry = self.registry
        if not self.assigned_ms:
            return False
        timeout_ms = registry.parameters.task_timeout_ms + MAX_QUEUE_LENGTH * self.vote_spec.work_ms
        is_overdue = registry.clock_ms - min(self.assigned_ms.values()) > timeout_ms
        has_new_report = len(self.rows) > self._carried_report_count
        awaits_share = self._is_blocked and bool(self.rows)
        return self.result is not None or (is_overdue and not has_new_report and not awaits_share)

    def advance_vote(self) -> VoteResult | None:
        """First assign the drawn validators that were suspended or not in the pool at the time."""
        if self.draw and self.is_open and len(self.assigned_ms) < self.draw_count:
            for validator in self._list_order()[: self.draw_count]:
                if validator not in self.assigned_ms:
                    self.assign_validator(validator)
        return super().advance_vote()

    def extend_draws(self, draw_count: int) -> None:
        """Draw within the budget, which can grow later in the round."""
        remaining_count = self._budget.total_count - self._budget.used_count
        super().extend_draws(min(draw_count, self.draw_count + remaining_count))

    def get_max_draw_count(self) -> int:
        """Allow for the margin of a failure, however small `jury_size` is."""
        parameters = self.registry.parameters
        return max(parameters.jury_size, 4 * compute_failure_margin(parameters))

    def get_required_margin(self, cluster: list[int]) -> int:
        """Return the requested margin for an undisputed pass, and a larger one otherwise.

        An in-round audit always gets the margin of a failure: its update may be revealed last.
        """
        parameters, rows = self.registry.parameters, [self.rows[item] for item in cluster]
        margin = compute_failure_margin(parameters)
        if self.has_dissent(cluster):
            return max(margin, compute_penalty_margin(parameters.jury_size))
        if self.request is None:
            return margin
        rows += [compute_median(rows)] if rows else []
        sketch = self.request.target.sketch
        is_passed = all(is_replay_matching(self._tolerance, row, sketch) for row in set(rows))
        return self.request.auditor_count if is_passed else margin

    def build_result(self, sketch: bytes) -> AuditResult | None:
        """Return the result for the update with `sketch`, if the replays are conclusive."""
        if self.result is None or not self.result.is_conclusive:
            return None
        is_current = self._tolerance == self.registry.parameters.audit_tolerance
        return AuditResult(
            AuditTarget(self.round_number, self.shard, sketch),
            is_replay_matching(self._tolerance, self.result.row, sketch),
            None if is_current else self._tolerance,
        )

    def build_progress(self) -> AuditProgress:
        """Return what the next round continues with. An inconclusive audit starts again."""
        registry, auditors = self.registry, []
        for validator, assigned_ms in self.assigned_ms.items():
            if self.result is None and validator not in registry.suspended:
                entry = self.entries.get(validator)
                report = entry.message if isinstance(entry, ReportEntry) else None
                age_ms = registry.clock_ms - assigned_ms
                auditors.append(Auditor(registry.keys[validator], age_ms, report))
        if not auditors:
            return AuditProgress()
        return AuditProgress(tuple(auditors), self.draw, tuple(self._auditor_keys))

    def _list_order(self) -> list[int]:
        return audit_draws.convert_auditor_order(self._auditor_keys, self.registry.indexes)

    def _iterate_order(self) -> Iterator[int]:
        """Yield the validators after those of earlier rounds. It runs at the first draw."""
        if not self.draw:
            self.draw, self._auditor_keys = self._budget.start_draw(self.count_missing(frozenset()))
        for validator in self._list_order()[self.draw_count :]:
            if self.request and not self._budget.take_share(validator):
                self._is_blocked = True
                return
            yield validator


class Audits:
    """One round's audits of earlier updates and, if the budget covers them, of its own."""

    def __init__(self, registry: TaskRegistry, seed: Seed) -> None:
        self._registry = registry
        self._budget = _Budget(registry, seed)
        self._in_round_budget = copy.copy(self._budget)  # both continue one balanced draw
        self._unstarted_audits: deque[Audit] = deque()
        self._audits: list[Audit] = []
        self._open_audits: list[Audit] = []
        self._in_round_audits: dict[int, Audit] = {}  # by update index
        self._are_awaited = is_small_pool(registry.parameters, len(registry.keys))

    def compute_timeout_ms(self, parameters: Parameters | None = None) -> int:
        """Return how long a locked leaf may wait for in-round audits after the reveal deadline."""
        if not (self._are_awaited and self._in_round_audits):
            return 0
        registry, parameters = self._registry, parameters or self._registry.parameters
        sequence_count = registry.opening.procedure.shard_sequence_count
        token_count = count_replay_tokens(registry.spec, sequence_count)
        work_ms = CostModel(registry.spec, parameters).estimate_compute_ms(token_count)
        # An auditor that answers only other tasks is replaced after `replays_per_validator`.
        period_count = parameters.replays_per_validator + len(self._in_round_audits)
        if not is_small_pool(parameters, len(registry.keys)):  # replacements can be absent too
            period_count += compute_failure_margin(parameters)
        return (period_count + MAX_QUEUE_LENGTH) * (parameters.task_timeout_ms + 2 * work_ms)

    def open_requests(self, requests: Iterable[AuditRequest]) -> int:
        """Open the longest prefix of `requests` that the budget allows, and return its length."""
        planned_count = 0
        for request in requests:
            auditors = request.progress.auditors if request.progress else ()
            report_count = sum(auditor.report is not None for auditor in auditors)
            planned_count += max(1, self._count_replays(request.auditor_count) - report_count)
            if request.progress is None and planned_count > self._budget.total_count:
                break
            audit = Audit(self._registry, self._budget, request.target.shard, request)
            self._audits.append(audit)
            (self._open_audits if auditors else self._unstarted_audits).append(audit)
        self.advance_audits()
        return len(self._audits)

    def open_in_round_audits(
        self, shards: Sequence[Shard], established_workers: Container[PublicKey]
    ) -> None:
        """Audit all of `shards` if they are covered, else those of established keys if they are."""
        by_index = dict(enumerate(shards))
        if not self._open_if_covered(by_index):
            self._open_if_covered(
                {
                    index: item
                    for index, item in by_index.items()
                    if item.worker in established_workers
                }
            )

    def add_reveal(self, update: RevealedUpdate) -> None:
        """Audit a newcomer's update in a round whose other commits may never be revealed."""
        if self._in_round_audits and update.update_index not in self._in_round_audits:
            self._open_if_covered({update.update_index: update.shard})

    def can_replay_updates(self, updates: Iterable[RevealedUpdate]) -> bool:
        """Return whether one budget covers those of `updates` that have no in-round audit yet."""
        count = sum(update.update_index not in self._in_round_audits for update in updates)
        return self._is_within_budget(count)

    def require_replays(self, updates: Iterable[RevealedUpdate]) -> None:
        """Make the round wait for an audit of each of `updates`; see `can_replay_updates`."""
        self._are_awaited, audits = True, self._in_round_audits
        shards = {item.update_index: item.shard for item in updates}
        self._in_round_budget.total_count += len(audits) * len(self._registry.keys)
        self._open_in_round({index: item for index, item in shards.items() if index not in audits})

    def advance_audits(self) -> None:
        """Count the new replays, and start further audits while the queues are short."""
        registry = self._registry
        self._open_audits = [
            audit for audit in self._open_audits if not audit.advance_vote() and audit.is_open
        ]
        if not self._unstarted_audits or not self._unstarted_audits[0].has_budget:
            return
        lengths = Counter(validator for audit in self._open_audits for validator in audit.awaited)
        # The queues of absent validators never shrink, so only half of all must have free slots.
        free_slot_counts = sorted(
            MAX_QUEUE_LENGTH - lengths[index] for index in range(len(registry.keys))
        )
        median_count = free_slot_counts[len(registry.keys) // 2]
        end_count = self._budget.used_count + median_count * len(registry.keys)
        # An absent auditor of a carried audit needs two replacements.
        carried_count = sum(audit.is_carried for audit in self._open_audits)
        end_count = min(end_count, self._budget.total_count - 2 * carried_count)
        while self._unstarted_audits and self._budget.used_count < end_count:
            self._open_audits.append(self._unstarted_audits.popleft())
            self._open_audits[-1].advance_vote()

    def discard_results(self) -> None:
        """Make the results so far inconclusive, since they may rely on discarded suspensions."""
        for audit in self._audits:
            if audit.result is not None:
                audit.result = dataclasses.replace(audit.result, is_conclusive=False)

    def is_auditing(self, update_index: int) -> bool:
        """Return whether an update of this round has an open audit."""
        audit = self._in_round_audits.get(update_index)
        return audit is not None and audit.is_open

    def finish_in_round_audit(self, update: RevealedUpdate) -> AuditResult | None:
        """Close the audit of `update`, whose weight is being fixed, and return any result."""
        if (audit := self._in_round_audits.get(update.update_index)) is None:
            return None
        audit.close_task()
        return audit.build_result(update.sketch)

    def list_requested_results(self) -> tuple[list[AuditResult], list[AuditRequest]]:
        """Return the results of the requested audits, and the requests that have none yet."""
        results, unfinished = [], []
        for audit in self._audits:
            if (request := audit.request) is None:
                continue
            if result := audit.build_result(request.target.sketch):
                results.append(result)
            else:
                progress = audit.build_progress()
                unfinished.append(replace(request, progress=progress, is_stalled=audit.is_stalled))
        return results, unfinished

    def build_evidence(self) -> tuple[AuditEvidence, ...]:
        """Return the matching replays of each conclusive audit."""
        return tuple(
            AuditEvidence(
                audit.round_number, audit.shard, audit.build_answers().reports, audit.draw
            )
            for audit in self._audits
            if audit.result and audit.result.is_conclusive
        )

    def _open_if_covered(self, shards: dict[int, Shard]) -> bool:
        """Audit all of `shards`, by update index, if the budget and the reveal window allow it."""
        budget, count = self._in_round_budget, self._count_in_round_replays(len(shards))
        total_count = self._count_in_round_replays(len(self._in_round_audits) + len(shards))
        has_budget = self._are_awaited or count <= budget.total_count - budget.used_count
        if not (total_count and count and has_budget):
            return False
        self._open_in_round(shards)
        return True

    def _open_in_round(self, shards: dict[int, Shard]) -> None:
        budget = self._in_round_budget
        if self._are_awaited:  # every absent auditor can be replaced
            budget.total_count += len(shards) * len(self._registry.keys)
        audits = {
            index: Audit(self._registry, budget, item, None) for index, item in shards.items()
        }
        self._in_round_audits |= audits
        self._audits += audits.values()
        self._open_audits += audits.values()
        self._unstarted_audits.clear()

    def _is_within_budget(self, update_count: int) -> bool:
        """Return whether a budget covers the in-round audits of `update_count` updates."""
        registry, parameters = self._registry, self._registry.parameters
        count = update_count * self._count_replays(compute_failure_margin(parameters))
        total_count = parameters.replays_per_validator * len(registry.keys)
        is_covered = count <= total_count * IN_ROUND_BUDGET_PERCENT // 100
        return is_covered and registry.opening.procedure.mode == "replayed"

    def _count_replays(self, margin: int) -> int:
        return min(margin, len(self._registry.keys) // 2 + 1)

    def _count_in_round_replays(self, commit_count: int) -> int:
        """Return the replays that audit `commit_count` updates, or 0 if they would not fit."""
        registry, parameters = self._registry, self._registry.parameters
        procedure = registry.opening.procedure
        count = commit_count * self._count_replays(compute_failure_margin(parameters))
        token_count = count_replay_tokens(registry.spec, procedure.shard_sequence_count)
        work_ms = registry.costs.estimate_compute_ms(-(-count // len(registry.keys)) * token_count)
        has_time = self._are_awaited or work_ms <= parameters.reveal_window_ms
        return count if has_time and self._is_within_budget(commit_count) else 0
