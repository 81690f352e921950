"""Replay audits: votes on the sketches of a shard's training result."""

import dataclasses
import functools
from collections import Counter, deque
from collections.abc import Iterable, Iterator, Set

from msgspec.structs import replace

from hearthline.protocol.arithmetic.sketch import SKETCH_VALUE_COUNT, is_sketch_close
from hearthline.protocol.committees import audit_draws
from hearthline.protocol.committees.costs import count_replay_tokens
from hearthline.protocol.committees.entries import ReportEntry, SumEntry
from hearthline.protocol.committees.input_digests import compute_audit_input_digest
from hearthline.protocol.committees.messages import Report, decode_rows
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
from hearthline.protocol.crypto import PublicKey, Seed, Signed
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.shards import Shard

AUDIT_VALUE_COUNT = 2 * SKETCH_VALUE_COUNT  # the update's sketch, then the optimizer state's
FAILURE_EXTRA_LEAD = 3  # beyond `first_audit_size`: 180 times less likely for 15% colluders
SETTLEMENT_DRAW_FACTOR = 2  # of a disputed sample's first draws to its margin, for absent auditors
_POLL_MS = 1000  # between two checks of all audits, which find the expired ones
_SETTLEMENT_ROUND_COUNT = 3  # that such an audit may take without them
# No further audit starts while validators have this many replays each to do. The budget then goes
# to finishing audits, instead of to starting more than it can finish.
MAX_QUEUE_LENGTH = 2
# Bounds of the relative distance at which a replay is slashable. A guessed state is at about 1.
_SLASHING_RANGE = (0.1, 0.5)
_COPY_DISTANCE = 0.1  # relative


def compute_failure_margin(parameters: Parameters) -> int:
    """Return the margin of matching replays that a failure needs."""
    return max(parameters.first_audit_size, parameters.audit_size) + FAILURE_EXTRA_LEAD


def compute_settlement_margin(parameters: Parameters) -> int:
    """Return the margin of an audit that can penalize a validator."""
    return max(compute_failure_margin(parameters), compute_penalty_margin(parameters.jury_size))


def count_replays(margin: int, validator_count: int) -> int:
    """Return the replays that end an audit with `margin`, if every auditor answers."""
    return min(margin, validator_count // 2 + 1)


def compute_audits_per_round(parameters: Parameters, validator_count: int, margin: int) -> int:
    """Return how many audits that need `margin` a round ends, if every auditor answers."""
    budget = parameters.replays_per_validator * validator_count
    return max(1, budget // count_replays(margin, validator_count))


def is_small_pool(parameters: Parameters, validator_count: int) -> bool:
    """Return whether all validators form one committee."""
    return validator_count <= parameters.committee_size


def decode_replay(report: Signed[Report]) -> Row:
    """Return the sketches in a valid answer to an `AuditTask`."""
    rows = decode_rows(report.body.values, (1, AUDIT_VALUE_COUNT))
    assert rows is not None
    return tuple(rows[0].tolist())


def is_accusation_false(audit_tolerance: float, accusation: Row, settled: Row) -> bool:
    """Return whether `accusation` is further from the `settled` replay than an honest one can be.

    Each is within a quarter of the tolerance of the exact result. So an update that is crafted to
    lie between two honest replays excludes no auditor.
    """
    sketch, expected = split_sketches(accusation)[0], split_sketches(settled)[0]
    return not is_sketch_close(sketch, expected, audit_tolerance / 2)


def is_copied_replay(row: Row, accusations: Iterable[Row]) -> bool:
    """Return whether `row` repeats the state's sketch of one of a sample's public `accusations`.

    Those precede the audit's `state_seed`, so a true sketch is near one with a probability under
    1e-15. Only the sketch of a zero state is the same under every seed.
    """
    state = split_sketches(row)[1]
    return any(state) and any(
        is_sketch_close(state, split_sketches(item)[1], _COPY_DISTANCE) for item in accusations
    )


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


class ReplayBudget:
    """The replays that a round may still assign. Validators are drawn about equally often.

    Skipping validators with unfinished replays would favor colluders, which can answer at once.
    """

    def __init__(self, registry: TaskRegistry, seed: Seed) -> None:
        self.total_count = registry.parameters.replays_per_validator * len(registry.keys)
        self.used_count = 0
        self.state_seed = audit_draws.derive_state_seed(seed)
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
        self,
        registry: TaskRegistry,
        budget: ReplayBudget,
        shard: Shard,
        request: AuditRequest | None,
        progress: AuditProgress,
    ) -> None:
        self.shard = shard
        self.request = request
        self._budget = budget
        self._is_blocked = False  # its next validator has no replay left in this round
        self.round_number = (request.target if request else registry.opening).round_number
        tolerance = request.tolerance if request else None
        self._tolerance = registry.parameters.audit_tolerance if tolerance is None else tolerance
        token_count = count_replay_tokens(registry.spec, shard.sequence_count)
        if not progress.draw:
            progress = AuditProgress()  # without a draw, `verify` could not check the auditors
        state_seed = (progress.state_seed or budget.state_seed) if request else None
        self._state_seed = state_seed
        self._copies: dict[int, Signed[Report]] = {}
        vote_spec = VoteSpec(
            description=f"the replay of worker {shard.worker} in round {self.round_number}",
            build_task=functools.partial(
                AuditTask, round_number=self.round_number, shard=shard, state_seed=state_seed
            ),
            input_digest=compute_audit_input_digest(self.round_number, shard, state_seed),
            value_count=AUDIT_VALUE_COUNT,
            is_close=build_replay_comparator(self._tolerance),
            work_ms=(request and request.work_ms)
            or registry.costs.estimate_compute_ms(token_count),
        )
        super().__init__(registry, budget.iterate_auditors(self._iterate_order()), vote_spec)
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
    def excluded(self) -> Set[int]:
        """Also the validators that have copied an accusation, which proves no replay."""
        suspended = self.registry.suspended
        return suspended.union(self._copies) if self._copies else suspended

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
        # A lasting fallback gives an unsettled sample time, so it needs no spare auditors.
        is_urgent = self.registry.opening.fallback_round_count <= _SETTLEMENT_ROUND_COUNT
        if self.request and self.request.dispute and self.is_open and is_urgent:
            self.extend_draws(SETTLEMENT_DRAW_FACTOR * self.request.auditor_count)
        return super().advance_vote()

    def add_answer(self, validator: int, entry: ReportEntry | SumEntry) -> None:
        """Also note whether the answer is a copy."""
        super().add_answer(validator, entry)
        dispute = self.request and self.request.dispute
        accusations = map(decode_replay, dispute.accusations if dispute else ())
        if dispute and is_copied_replay(self.rows[validator], accusations):
            assert isinstance(entry, ReportEntry)
            self._copies[validator] = entry.message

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
        if (self.request and self.request.dispute) or self.has_dissent(cluster):
            return compute_settlement_margin(parameters)
        if self.request is None:
            return margin
        rows += [compute_median(rows)] if rows else []
        sketch = self.request.target.sketch
        is_passed = all(is_replay_matching(self._tolerance, row, sketch) for row in set(rows))
        return self.request.auditor_count if is_passed else margin

    def discard_result(self) -> None:
        """Make any result inconclusive."""
        if self.result is not None:
            self.result = dataclasses.replace(self.result, is_conclusive=False)

    def build_result(self, sketch: bytes) -> AuditResult | None:
        """Return the result for the update with `sketch`, if the replays are conclusive."""
        if self.result is None or not self.result.is_conclusive:
            return None
        is_current = self._tolerance == self.registry.parameters.audit_tolerance
        row, tolerance = self.result.row, self._tolerance
        is_passed = is_replay_matching(tolerance, row, sketch)
        dispute = self.request.dispute if self.request and is_passed else None
        accusers = (
            report.key
            for report in (dispute.accusations if dispute else ())
            if is_accusation_false(tolerance, decode_replay(report), row)
        )
        target = AuditTarget(self.round_number, self.shard, sketch)
        return AuditResult(target, is_passed, None if is_current else tolerance, tuple(accusers))

    def build_evidence(self) -> AuditEvidence | None:
        """Return the matching replays, if they are conclusive."""
        if self.result is None or not self.result.is_conclusive:
            return None
        reports, copies = self.build_answers().reports, tuple(self._copies.values())
        return AuditEvidence(
            self.round_number, self.shard, reports, self.draw, self._state_seed, copies
        )

    def build_progress(self) -> AuditProgress:
        """Return what the next round continues with. An inconclusive audit starts again."""
        registry, auditors = self.registry, []
        for validator, assigned_ms in self.assigned_ms.items():
            if self.result is None and validator not in registry.suspended:
                # A copier is asked again, or else too few validators could be left to end it.
                entry = None if validator in self._copies else self.entries.get(validator)
                report = entry.message if isinstance(entry, ReportEntry) else None
                age_ms = registry.clock_ms - assigned_ms
                auditors.append(Auditor(registry.keys[validator], age_ms, report))
        if not auditors:
            return AuditProgress()
        return AuditProgress(
            tuple(auditors), self.draw, tuple(self._auditor_keys), self._state_seed
        )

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
    """One round's audits of earlier updates."""

    def __init__(self, registry: TaskRegistry, seed: Seed) -> None:
        self._registry = registry
        self._budget = ReplayBudget(registry, seed)
        self._unstarted_audits: deque[Audit] = deque()
        self._audits: list[Audit] = []
        self._open_audits: list[Audit] = []
        self._polled_state: object = None

    def open_requests(self, requests: Iterable[AuditRequest]) -> int:
        """Open the longest prefix of `requests` that the budget allows, and return its length."""
        planned_count = 0
        for request in requests:
            auditors = request.progress.auditors if request.progress else ()
            report_count = sum(auditor.report is not None for auditor in auditors)
            replay_count = count_replays(request.auditor_count, len(self._registry.keys))
            planned_count += max(1, replay_count - report_count)
            if request.progress is None and planned_count > self._budget.total_count:
                break
            progress = request.progress or AuditProgress()
            audit = Audit(self._registry, self._budget, request.target.shard, request, progress)
            self._audits.append(audit)
            (self._open_audits if auditors else self._unstarted_audits).append(audit)
        self.advance_audits()
        return len(self._audits)

    def advance_audits(self) -> None:
        """Count the new replays, and start further audits while the queues are short."""
        registry, due_audits = self._registry, self._open_audits
        state = (registry.clock_ms // _POLL_MS, registry.suspended, registry.penalized)
        if state == self._polled_state:
            due_audits = [audit for audit in due_audits if audit.is_changed]
            if not due_audits:
                return
        self._polled_state = state
        for audit in due_audits:
            audit.is_changed = False
            audit.advance_vote()
        self._open_audits = [audit for audit in self._open_audits if audit.is_open]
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
            audit.discard_result()

    def list_requested_results(self) -> tuple[list[AuditResult], list[AuditRequest]]:
        """Return the results of the requested audits, and the requests that have none yet."""
        results, unfinished = [], []
        for audit in self._audits:
            request = audit.request
            assert request is not None
            if result := audit.build_result(request.target.sketch):
                results.append(result)
            else:
                progress = audit.build_progress()
                unfinished.append(replace(request, progress=progress, is_stalled=audit.is_stalled))
        return results, unfinished

    def build_evidence(self) -> tuple[AuditEvidence, ...]:
        """Return the matching replays of each conclusive audit."""
        return tuple(filter(None, (audit.build_evidence() for audit in self._audits)))
