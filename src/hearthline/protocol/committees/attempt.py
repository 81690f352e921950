"""The validators' work from the commit deadline on: gradient, scores, sums and the step."""

from typing import NamedTuple

from hearthline.protocol.committees.audits import Audits
from hearthline.protocol.committees.context import AttemptContext
from hearthline.protocol.committees.gradients import GradientPool
from hearthline.protocol.committees.leaves import Leaf
from hearthline.protocol.committees.merge_tree import MergeTree
from hearthline.protocol.committees.records import AuditResult, Evidence
from hearthline.protocol.committees.step_search import StepSearch, open_evaluation_vote
from hearthline.protocol.committees.sums import Sum, SumAssigner
from hearthline.protocol.committees.tasks import ScoringStarted
from hearthline.protocol.committees.waves import Waves
from hearthline.protocol.records import BatchId
from hearthline.protocol.scoring.credit import compute_credit
from hearthline.protocol.scoring.measurements import Measurement, ZeroReason


class ScoredUpdate(NamedTuple):
    """The agreed outcome of one commitment, in the field order of `UpdateResult`."""

    measurement: Measurement | None = None
    has_false_row: bool = False
    scorers: tuple[int, ...] = ()
    zero_reason: ZeroReason | None = ZeroReason.NOT_REVEALED
    credit: int = 0
    weight: int = 0


class Attempt:
    """One pass from the gradient to the step losses. Nearly every round needs only one."""

    def __init__(self, context: AttemptContext, audits: Audits) -> None:
        assigner = SumAssigner(context.registry)
        self.context = context
        self.gradients = GradientPool(context, assigner)
        self.evaluation = open_evaluation_vote(context)
        self.waves = Waves(context)
        self.tree = MergeTree(assigner)
        self.updates: dict[int, ScoredUpdate] = {}
        self.audit_results: list[AuditResult] = []
        self.step_batch: BatchId | None = None  # set by the seal
        self.step_losses: tuple[tuple[int, int], ...] = ()
        self._audits = audits
        self._step_search: StepSearch | None = None
        self._auditing_leaves: list[Leaf] = []  # locked before the seal, with an open audit
        self._reissued_sums: list[Sum] = []

    @property
    def is_scored(self) -> bool:
        """Whether every reveal of the round has its weight."""
        return self.tree.is_sealed and not self.waves.unlocked_count

    @property
    def is_complete(self) -> bool:
        """Whether no dispute is open, and the step losses are known or no update was accepted."""
        has_step = bool(self.step_losses) or not self.tree.total_weight
        return self.is_scored and has_step and self.waves.disputes.is_idle

    def list_sums(self) -> list[Sum]:
        """Return every sum so far."""
        sums = [self.gradients.total] if self.gradients.total else []
        return sums + [item for level in self.tree.levels for item in level]

    def reissue_sum(self, task_id: int) -> None:
        """Compute the sum `task_id` again. Any earlier result stays valid meanwhile."""
        for item in self.list_sums():
            if item.task_id == task_id:
                item.close_task()
                item.open_task()
                self._reissued_sums.append(item)

    def advance_tasks(self) -> None:
        """Make every transition that the answers and the clock allow."""
        self.context.precomputation.publish_assignments()
        self.evaluation.advance_vote()
        self.refresh_sums()
        self._advance_gradient()
        if self.context.gradient is None:
            return
        if self.step_batch is not None:
            self.waves.close_wave()
            self.tree.is_sealed = True
        self._score_leaves([leaf for leaf in self.waves.advance_leaves() if leaf.results])
        self.tree.advance_merges(self.waves.unlocked_count)
        if self.step_batch is not None and self.is_scored and self.tree.total_weight:
            self._step_search = self._step_search or StepSearch(self.context, self.step_batch)
            self.step_losses = self._step_search.advance_votes(self.tree.mean)

    def refresh_sums(self) -> None:
        """Publish the new holders of recomputed sums to the sums that wait for them."""
        if not all(item.is_open for item in self._reissued_sums):
            self._reissued_sums = [item for item in self._reissued_sums if item.is_open]
            for item in self.list_sums():
                if item.is_open:
                    item.refresh_inputs()

    def get_milestones(self) -> dict[str, int]:
        """Return the timeline's milestones; each one's time is the last change of its value."""
        milestones = {
            "gradient_pooled": int(self.context.gradient is not None),
            "last_suspension": len(self.context.registry.suspended),
        }
        if self.tree.is_sealed:
            milestones |= self.waves.get_milestones() | {"scored": self.is_scored}
        if self.is_scored:
            milestones["leaves_summed"] = all(item.entry for item in self.tree.leaf_sums)
            milestones["merged"] = self.tree.mean is not None or not self.tree.total_weight
            milestones["step_chosen"] = bool(self.step_losses)
        return milestones

    def describe_progress(self) -> str | None:
        """Return which validators' work the attempt is waiting for."""
        if self.context.gradient is None:
            return self.gradients.describe_progress()
        if not self.is_scored:
            return self.waves.describe_progress()
        if self.tree.total_weight and self.tree.mean is None:
            return f"validators to upload {sum(item.is_open for item in self.list_sums())} sums"
        description = self._step_search.describe_progress() if self._step_search else None
        return description or self.waves.disputes.describe_progress()

    def build_evidence(self) -> Evidence:
        """Return the signed answers of the finished tasks, without those of audits."""
        gradient, mean = self.context.gradient, self.tree.mean
        votes = self._step_search.votes if self._step_search and self.step_losses else []
        return Evidence(
            gradient=gradient.digest if gradient else None,
            mean=mean.digest if mean else None,
            gradients=self.gradients.build_evidence(),
            leaves=self.waves.build_leaf_evidence(),
            confirmations=self.waves.build_confirmation_evidence(),
            disputes=self.waves.disputes.build_evidence(),
            sums=tuple(item.entry.message for item in self.list_sums() if item.entry),
            steps=tuple(vote.build_answers() for vote in votes),
            evaluation=self.evaluation.build_answers() if self.evaluation.result else None,
        )

    def _advance_gradient(self) -> None:
        context, registry = self.context, self.context.registry
        gradient = self.gradients.advance_gradient()
        if gradient is None or gradient == context.gradient:
            return
        context.gradient = gradient
        event = ScoringStarted(gradient, context.score_batches[0])
        registry.publish_event(range(len(registry.keys)), event)
        preparation_ms = registry.costs.estimate_compute_ms(context.rules.shared_token_count)
        context.backlog.delay_passes(registry.clock_ms + context.download_ms + preparation_ms)

    def _score_leaves(self, locked_leaves: list[Leaf]) -> None:
        """Fix the weights of locked leaves. Until the seal, they wait for in-round audits."""
        leaves, self._auditing_leaves = self._auditing_leaves + locked_leaves, []
        for leaf in leaves:
            if not self.tree.is_sealed and any(map(self._audits.is_auditing, leaf.update_indexes)):
                self._auditing_leaves.append(leaf)
            else:
                self._score_leaf(leaf, is_last=self.is_scored and leaf is leaves[-1])

    def _score_leaf(self, leaf: Leaf, *, is_last: bool) -> None:
        accepted, scorers = [], tuple(leaf.counted)
        for update, measurement, has_false_row in leaf.results:
            audit = self._audits.finish_in_round_audit(update)
            self.audit_results += [audit] if audit else []
            credit = compute_credit(
                self.context.rules,
                measurement,
                update.shard.sequence_count,
                has_false_row=has_false_row,
                has_failed_audit=audit is not None and not audit.is_passed,
                is_audited=audit is not None and audit.is_passed,
            )
            self.updates[update.update_index] = ScoredUpdate(
                measurement, has_false_row, scorers, *credit
            )
            accepted += [(update, credit.weight)] if credit.weight else []
        if accepted:
            holders = [] if any(update.preview for update, _ in accepted) else leaf.counted
            self.tree.add_leaf(accepted, holders, is_last=is_last)
