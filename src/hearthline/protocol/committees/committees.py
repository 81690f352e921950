"""All of the validators' work in one round, as the state machine sees it."""

from collections.abc import Container, Iterable, Sequence, Set
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.protocol.arithmetic.sketch import SKETCH_SIZE
from hearthline.protocol.committees.attempt import Attempt, RevealStage
from hearthline.protocol.committees.audits import Audit, Audits
from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.costs import (
    CostModel,
    count_gradient_tokens,
    count_validator_tasks,
)
from hearthline.protocol.committees.draws import Draws
from hearthline.protocol.committees.entries import (
    AddAssignees,
    AvoidValidators,
    CloseWave,
    ReissueTask,
    ReportEntry,
    RestartAttempt,
    SchedulerEntry,
    SumEntry,
)
from hearthline.protocol.committees.gradients import GradientVote
from hearthline.protocol.committees.messages import Report, SumClaim
from hearthline.protocol.committees.pay import PayCounter
from hearthline.protocol.committees.precomputation import Precomputation
from hearthline.protocol.committees.range_merge import RangeMerge
from hearthline.protocol.committees.records import (
    AuditRequest,
    AuditResult,
    AuditTarget,
    DisputeRecord,
    Evidence,
    SampleDispute,
    TreeView,
    ValidatorResult,
)
from hearthline.protocol.committees.registry import TaskRegistry
from hearthline.protocol.committees.replays import RoundReplays
from hearthline.protocol.committees.samples import Sample
from hearthline.protocol.committees.tasks import Event
from hearthline.protocol.crypto import PublicKey, Seed, Signed
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import BatchId, RoundChallenge, RoundOpening
from hearthline.protocol.scoring.decisions import FallbackReason, Standing
from hearthline.protocol.scoring.measurements import ReferenceLimits
from hearthline.protocol.scoring.rules import compute_rules
from hearthline.protocol.shards import Shard

__all__ = ["ClosedCommits", "CommitteeResults", "Committees", "RevealedUpdate"]

RETRY_TIMEOUT_COUNT = 10  # task timeouts between a mass suspension and the next attempt


class ClosedCommits(NamedTuple):
    """A round's commitments. The sequences are by update index."""

    shards: Sequence[Shard]
    declarations: Sequence[BlobRef]
    standings: Sequence[Standing]
    screened_indexes: Set[int]
    established_workers: Container[PublicKey]


class CommitteeResults(NamedTuple):
    """What the committees contribute to a final round."""

    validators: list[ValidatorResult]
    disputes: list[DisputeRecord]
    audits: list[AuditResult]
    unfinished_audits: list[AuditRequest]  # of earlier rounds' updates, with their progress
    evidence: Evidence
    evaluation_loss: int | None
    sample_disputes: dict[PublicKey, SampleDispute]
    fallback_reason: FallbackReason | None
    reference_limits: ReferenceLimits | None


def compute_max_suspended_count(validator_count: int) -> int:
    """Return the most suspensions that stand. More indicate a bug or mixed versions."""
    return min(validator_count - 1, max(1, validator_count // 3))


class Committees:
    """Draws, quorums, results and the minimum grace. The scheduler decides when to draw more."""

    def __init__(self, spec: ModelSpec, opening: RoundOpening, round_seed: Seed) -> None:
        self.registry = TaskRegistry(spec, opening)
        self.attempt: Attempt | None = None  # None before commits close, and during a retry delay
        self.attempt_index = -1
        # By validator: (is_slashable, reason) of those that the quorum needed for a new attempt.
        self._deferred_reasons: dict[int, tuple[bool, str]] = {}
        self._deferred_suspensions: frozenset[int] = frozenset()
        self.is_complete = False  # once set, no answer changes a result
        self.reveal_stage = RevealStage.OPEN
        self._seed = round_seed
        self.replays = RoundReplays(self.registry, round_seed)
        self._audits = Audits(self.registry, round_seed)
        self._pay_counter = PayCounter(spec, opening)
        self._inputs: tuple[Draws, RoundChallenge, Sequence[BatchId], Precomputation] | None = None
        self._reveals: list[RevealedUpdate] = []
        self._screened_count = 0  # of `_reveals`
        self._step_batch: BatchId | None = None
        self._retry_ms: int | None = None

    @property
    def clock_ms(self) -> int:
        """The time since the opening, without log outages."""
        return self.registry.clock_ms

    @clock_ms.setter
    def clock_ms(self, value: int) -> None:
        self.registry.clock_ms = value

    @property
    def is_scored(self) -> bool:
        """Whether the reveal deadline is over, and every expected reveal has its weight."""
        return self.attempt is not None and self.attempt.is_scored

    @property
    def gradient(self) -> BlobRef | None:
        """The pooled gradient, once it is stored."""
        return self.attempt.context.gradient if self.attempt else None

    @property
    def mean(self) -> BlobRef | None:
        """The weighted mean of the accepted updates, once it is stored."""
        return self.attempt.merge.mean if self.attempt else None

    @property
    def merge(self) -> RangeMerge | None:
        """The sums of the accepted updates."""
        return self.attempt.merge if self.attempt else None

    @property
    def step_losses(self) -> tuple[tuple[int, int], ...]:
        """(step, loss) of step 0 and of every candidate, once all are decided."""
        return self.attempt.step_losses if self.attempt else ()

    def open_audits(self, requests: Iterable[AuditRequest]) -> int:
        """Open the longest prefix of `requests` that the budget allows, and return its length."""
        return self._audits.open_requests(requests)

    def list_passed_targets(self) -> list[AuditTarget]:
        """Return the updates of earlier rounds whose audits have passed so far."""
        return [item.target for item in self._audits.list_requested_results()[0] if item.is_passed]

    def close_commits(
        self,
        commits: ClosedCommits,
        challenge: RoundChallenge,
        score_batches: Sequence[BatchId],
        fallback_reason: FallbackReason | None,
    ) -> None:
        """Draw the committees of at least one commitment, and open the first tasks."""
        registry = self.registry
        draws = Draws(self._seed, registry.parameters, len(registry.keys), len(commits.shards))
        precomputation = Precomputation(
            registry,
            draws,
            challenge.rules,
            commits.shards,
            commits.declarations,
            commits.established_workers,
            sorted(commits.screened_indexes),
        )
        self._inputs = (draws, challenge, score_batches, precomputation)
        self.replays.open_tasks(commits.shards, commits.standings, fallback_reason)
        self._start_attempt()

    def add_reveal(self, update: RevealedUpdate) -> None:
        """Send `update` to its committee."""
        self._reveals.append(update)
        self._screened_count += update.is_screened
        if self.attempt is not None:
            self.attempt.add_update(update)

    def close_wave(self) -> None:
        """Request the reports on the reveals so far, if the pooled gradient exists."""
        if self.attempt and self.gradient:
            self.attempt.close_wave()

    def close_reveals(self, stage: RevealStage, step_batch: BatchId) -> None:
        """Score and merge the reveals so far. There must be at least one."""
        self.reveal_stage, self._step_batch = stage, step_batch

    def check_answer(self, message: Signed[Report] | Signed[SumClaim]) -> Refusal | None:
        """Return why `message` does not answer an open task, if it does not."""
        return self.registry.check_answer(message)

    def process_entry(self, entry: ReportEntry | SumEntry | SchedulerEntry) -> Refusal | None:
        """Apply `entry`. A scheduler's entry that is obsolete or repeated has no effect."""
        if not isinstance(entry, ReportEntry | SumEntry):
            self._process_scheduler_entry(entry)
            return None
        refusal = self.registry.check_answer(entry.message)
        if refusal is None and isinstance(entry, SumEntry):
            refusal = self._check_upload(entry)
        if refusal is None:
            self.registry.process_answer(entry)
        return refusal

    def advance_tasks(self) -> None:
        """Make the transitions that follow a batch's entries."""
        registry = self.registry
        if self._retry_ms is not None:
            if registry.clock_ms >= self._retry_ms:
                self._retry_ms = None
                suspended = registry.suspended | self._deferred_suspensions
                self._deferred_reasons = self._collect_suspensions()
                self._deferred_suspensions = suspended.intersection(self._deferred_reasons)
                registry.clear_suspensions()
                self._start_attempt()
            return
        if self.is_complete and self.attempt:
            self.attempt.refresh_sums()
            return
        if not self._is_mass_suspension():
            self._audits.advance_audits()
            self.replays.advance_votes()
        if self.attempt and not self._is_mass_suspension():
            self.attempt.advance_tasks(self.reveal_stage, self._step_batch)
        active_count = len(registry.keys) - len(registry.suspended)
        lacks_quorum = active_count < registry.parameters.quorum_size and not self.is_scored
        if self.attempt and (lacks_quorum or self._is_mass_suspension()):
            self._close_tasks()
            delay_ms = RETRY_TIMEOUT_COUNT * registry.parameters.task_timeout_ms
            self.attempt, self._retry_ms = None, registry.clock_ms + delay_ms
        if self._is_mass_suspension():
            self._audits.discard_results()
            self.replays.discard_results()
        elif self.attempt and self.attempt.is_complete:
            self.is_complete = True
            deferred_count = len(self._deferred_suspensions - registry.suspended)
            registry.suspension_limit = (
                compute_max_suspended_count(len(registry.keys)) - deferred_count
            )
            self._close_tasks()

    def get_feed(self, key: PublicKey, cursor: int) -> list[Event]:
        """Return the events of validator `key` from index `cursor` on."""
        validator = self.registry.indexes.get(key)
        return [] if validator is None else self.registry.feeds[validator][cursor:]

    def pop_notified_validators(self) -> set[PublicKey]:
        """Return the validators whose feeds have grown since the last call."""
        notified, self.registry.notified = self.registry.notified, set()
        return {self.registry.keys[validator] for validator in notified}

    def get_milestones(self) -> dict[str, int]:
        """Return the timeline's milestones; each one's time is the last change of its value."""
        return self.attempt.get_milestones() if self.attempt else {}

    def count_finished_work(self) -> int:
        """Return a number that grows with the progress of an attempt."""
        if (attempt := self.attempt) is None:
            return 0
        count = sum(len(vote.rows) for vote in attempt.gradients.votes) + len(attempt.step_losses)
        count += sum(len(leaf.reports) + bool(leaf.results) for leaf in attempt.waves.leaves)
        count += self.mean is not None
        return count + sum(item.entry is not None for item in attempt.list_sums())

    def estimate_work_ms(self, parameters: Parameters) -> int:
        """Return how long the slowest validator that `parameters` support needs for its scoring."""
        if self._inputs is None:
            return 0
        registry, rules = self.registry, self._inputs[1].rules
        update_count, screened_count, gradient_count = (
            count_validator_tasks(registry.parameters, len(registry.keys), count)
            for count in (len(self._reveals), self._screened_count, rules.gradient_batch_count)
        )
        token_count = screened_count * (rules.tokens_per_update + rules.row_tokens_per_update)
        token_count += (
            gradient_count * count_gradient_tokens(registry.spec) + rules.shared_token_count
        )
        costs = CostModel(registry.spec, parameters)
        transfer_ms = costs.estimate_transfer_ms(update_count * costs.read_size)
        work_ms = transfer_ms + costs.estimate_compute_ms(token_count)
        if self.attempt:
            work_ms += min(self.attempt.audit_wait_ms, self.replays.compute_timeout_ms(parameters))
        return work_ms

    def describe_delay(self) -> str | None:
        """Return which validators' work the round is waiting for."""
        if self._retry_ms is not None:
            return (
                f"a new attempt: {len(self.registry.suspended)} of {len(self.registry.keys)} "
                "validators are suspended, which leaves no quorum or indicates a bug or mixed "
                "versions"
            )
        return self.attempt.describe_progress() if self.attempt else None

    def build_tree_view(self) -> TreeView:
        """Return the public progress, which names no member of a committee."""
        attempt = self.attempt
        levels = attempt.merge.levels if attempt else []
        return TreeView(
            round_number=self.registry.opening.round_number,
            leaves=attempt.waves.build_views() if attempt else [],
            sums=[[item.entry is not None for item in level] for level in levels],
            juries=attempt.waves.disputes.build_records(has_parties=False) if attempt else [],
            token_counts=sorted(item.token_count for item in self.registry.statistics),
        )

    def build_results(self) -> CommitteeResults:
        """Return the results so far."""
        attempt = self.attempt
        evidence = attempt.build_evidence() if attempt else Evidence()
        evidence = replace(
            evidence,
            audits=self._audits.build_evidence() + self.replays.build_vote_evidence(),
            samples=self.replays.build_sample_evidence() if self._inputs else (),
            confirmed_votes=self.replays.list_confirmed_votes(),
        )
        evidence = self._add_penalized_answers(evidence)
        audits, unfinished_audits = self._audits.list_requested_results()
        evaluation = attempt.evaluation.result if attempt else None
        return CommitteeResults(
            validators=self._build_validator_results(evidence),
            disputes=attempt.waves.disputes.build_records(has_parties=True) if attempt else [],
            audits=audits + self.replays.list_audit_results(),
            unfinished_audits=unfinished_audits,
            evidence=evidence,
            evaluation_loss=evaluation.row[0] if evaluation else None,
            sample_disputes=self.replays.list_disputes(),
            fallback_reason=self.replays.fallback_reason,
            reference_limits=attempt.scores.reference_limits if attempt else None,
        )

    def _add_penalized_answers(self, evidence: Evidence) -> Evidence:
        entries = [
            entry
            for validator in sorted(self._collect_suspensions())
            for task, entry in self.registry.statistics[validator].answers
            # Later auditors of an unfinished audit could copy its replays.
            if not isinstance(task, Audit) or (task.result and task.result.is_conclusive)
        ]
        reports = tuple(entry.message for entry in entries if isinstance(entry, ReportEntry))
        claims = tuple(entry.message for entry in entries if isinstance(entry, SumEntry))
        return replace(evidence, penalized_reports=reports, penalized_claims=claims)

    def _build_validator_results(self, evidence: Evidence) -> list[ValidatorResult]:
        spec, opening = self.registry.spec, self.registry.opening
        rules = self._inputs[1].rules if self._inputs else compute_rules(spec, opening, 0)
        answer_counts, pay_units = self._pay_counter.count_pay(rules, evidence)
        results, suspensions = [], self._collect_suspensions()
        for index, key in enumerate(opening.validators):
            statistics = self.registry.statistics[index]
            is_slashable, reason = suspensions.get(index, (False, None))
            results.append(
                ValidatorResult(
                    key=key,
                    valid_report_count=answer_counts[key],
                    missed_task_count=statistics.missed_count,
                    dispute_count=statistics.dispute_count,
                    token_count=statistics.token_count,
                    pay_units=0 if reason else pay_units[key],
                    suspension_reason=reason,
                    is_slashable=is_slashable,
                )
            )
        return results

    def _check_upload(self, entry: SumEntry) -> Refusal | None:
        """Refuse a storage node's statement that lacks what the claim asks for."""
        claim = entry.message.body
        part_count = -(-claim.value_count // claim.part_length) if claim.part_length else 0
        is_gradient = isinstance(self.registry.open_tasks[claim.task_id], GradientVote)
        if {len(entry.parts), len(entry.part_checksums)} != {part_count}:
            return Refusal(ErrorCode.MALFORMED, f"the entry must describe {part_count} parts")
        if is_gradient and len(entry.sketch) != SKETCH_SIZE:
            return Refusal(ErrorCode.MALFORMED, f"the entry's sketch must have {SKETCH_SIZE} bytes")
        return None

    def _process_scheduler_entry(self, entry: SchedulerEntry) -> None:
        attempt = self.attempt
        match entry:
            case AddAssignees() if entry.task_id in self.registry.open_tasks:
                task = self.registry.open_tasks[entry.task_id]
                task.is_changed = True
                task.extend_draws(entry.draw_count)
            case AvoidValidators():
                self.registry.avoided = set(entry.validators)
            case ReissueTask() if attempt:
                attempt.reissue_sum(entry.task_id)
            case CloseWave() if attempt and entry.wave_index == attempt.waves.closed_count:
                self.close_wave()
            case RestartAttempt() if attempt and entry.attempt_index == self.attempt_index:
                # A restart must not discard a conflict, or results that storage may have used.
                if attempt.waves.disputes.is_idle and not self.is_scored:
                    self._start_attempt()

    def _is_mass_suspension(self) -> bool:
        limit = compute_max_suspended_count(len(self.registry.keys))
        return len(self.registry.suspended | self._deferred_suspensions) > limit

    def _collect_suspensions(self) -> dict[int, tuple[bool, str]]:
        """Return each validator's worst penalty in any attempt, unless too many are suspended."""
        suspensions = dict(self._deferred_reasons)
        for validator in self.registry.penalized:
            statistics = self.registry.statistics[validator]
            current = (statistics.is_slashable, statistics.suspension_reason or "")
            suspensions[validator] = max(current, suspensions.get(validator, current))
        return {} if self._is_mass_suspension() else suspensions

    def _close_tasks(self) -> None:
        for task in list(self.registry.open_tasks.values()):
            if not isinstance(task, Audit | Sample):
                task.close_task()

    def _start_attempt(self) -> None:
        assert self._inputs is not None
        self._close_tasks()
        self.attempt = Attempt(AttemptContext(self.registry, *self._inputs), self.replays)
        self.attempt_index += 1
        for update in self._reveals:
            self.attempt.add_update(update)
