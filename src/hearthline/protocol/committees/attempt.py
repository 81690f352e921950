"""The validators' work from the commit deadline on: gradient, scores, sums and the step."""

from enum import IntEnum
from typing import NamedTuple

from hearthline.protocol.committees.audits import Audits
from hearthline.protocol.committees.baseline import BaselineCollector
from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.costs import count_gradient_tokens
from hearthline.protocol.committees.gradients import GradientPool
from hearthline.protocol.committees.leaves import Leaf, MeasuredUpdate
from hearthline.protocol.committees.range_merge import RangeMerge
from hearthline.protocol.committees.records import AuditResult, Evidence
from hearthline.protocol.committees.step_search import StepSearch, open_evaluation_vote
from hearthline.protocol.committees.sums import Sum, SumAssigner
from hearthline.protocol.committees.tasks import ScoringStarted
from hearthline.protocol.committees.waves import MAX_WAVE_COUNT, Waves
from hearthline.protocol.records import BatchId
from hearthline.protocol.scoring.credit import Credit, compute_credit
from hearthline.protocol.scoring.duplicates import DuplicateWeights
from hearthline.protocol.scoring.measurements import Measurement, ZeroReason


class RevealStage(IntEnum):
    """Which timely reveals are logged."""

    OPEN = 0
    DRAINING = 1  # those of nearly all storage nodes
    SEALED = 2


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

    def __init__(self, context: AttemptContext, audits: Audits, reference_count: int) -> None:
        self.assigner = assigner = SumAssigner(context.registry, context.draws)
        self.context = context
        self.gradients = GradientPool(context, assigner)
        self.evaluation = open_evaluation_vote(context)
        self.waves = Waves(context)
        self.merge = RangeMerge(assigner)
        self.updates: dict[int, ScoredUpdate] = {}
        self.audit_results: list[AuditResult] = []
        self.step_losses: tuple[tuple[int, int], ...] = ()
        self.has_all_reveals = False  # in closed waves
        self.audit_wait_ms = 0  # of the last leaf that waited for in-round audits
        self._audits = audits
        self._collector = BaselineCollector(context, self.waves, reference_count)
        self._weights = DuplicateWeights()
        self._stage = RevealStage.OPEN
        self._step_search: StepSearch | None = None
        self._unweighted_leaves: list[Leaf] = []  # locked, and awaiting an audit or the baseline
        self._waiting_since_ms: dict[Leaf, int] = {}
        self._accepted_updates: dict[Leaf, list[RevealedUpdate]] = {}  # until the audits are final
        self._are_audits_final = not audits.can_replay_updates(())  # no further one can open
        self._reissued_sums: list[Sum] = []

    @property
    def is_scored(self) -> bool:
        """Whether every reveal of the round has its weight."""
        return self.has_all_reveals and not (self.waves.unlocked_count or self._unweighted_leaves)

    @property
    def is_awaiting_audits(self) -> bool:
        """Whether the round is sealed, and only in-round audits keep it from being scored."""
        is_locked = self._stage is RevealStage.SEALED and not self.waves.unlocked_count
        return is_locked and bool(self._unweighted_leaves)

    @property
    def is_complete(self) -> bool:
        """Whether no dispute is open, and the step losses are known or no update was accepted."""
        has_step = bool(self.step_losses) or not self.merge.total_weight
        is_sealed = self._stage is RevealStage.SEALED
        return is_sealed and self.is_scored and has_step and self.waves.disputes.is_idle

    def list_sums(self) -> list[Sum]:
        """Return every sum so far."""
        sums = [self.gradients.total] if self.gradients.total else []
        return sums + [item for level in self.merge.levels for item in level]

    def add_update(self, update: RevealedUpdate) -> None:
        """Put `update` into the open wave. A mean and a step without it are void."""
        self.has_all_reveals, self.step_losses = False, ()
        leaf = self.waves.add_update(update)
        self._collector.add_update(update, leaf)
        self.merge.add_update(update, leaf.leaf_index)

    def close_wave(self) -> None:
        """Close the open wave, unless it is the last one that the seal needs."""
        if self.waves.closed_count < MAX_WAVE_COUNT - 1 or self._stage is RevealStage.SEALED:
            is_after_deadline = self._stage > RevealStage.OPEN
            self.waves.close_wave(is_after_deadline=is_after_deadline)
            self.merge.close_wave(is_after_deadline=is_after_deadline)

    def reissue_sum(self, task_id: int) -> None:
        """Compute the sum `task_id` again. Any earlier result stays valid meanwhile."""
        for item in [item for item in self.list_sums() if item.task_id == task_id and item.terms]:
            if item.is_splittable and item.entry is None:
                self.assigner.record_misses(item, self.context.registry.clock_ms)
                self.merge.split_sum(item)
            else:
                item.close_task()
                item.open_task()
                self._reissued_sums.append(item)

    def estimate_weights(self) -> None:
        """Sum the leaves with a quorum. Late members keep their grace, but lose their bundles."""
        leaves = [leaf for leaf in self.waves.list_unlocked_leaves() if leaf.has_quorum]
        self.assigner.mark_unreliable(item for leaf in leaves for item in leaf.awaited)
        for leaf in leaves:
            self._start_provisional_sum(leaf, leaf.pop_estimates())

    def advance_tasks(self, stage: RevealStage, step_batch: BatchId | None) -> None:
        """Make every transition that the answers and the clock allow."""
        self.context.precomputation.publish_assignments()
        self.evaluation.advance_vote()
        self.refresh_sums()
        self._advance_gradient()
        if self.context.gradient is None:
            return
        is_new_stage, self._stage = stage > self._stage, stage
        if is_new_stage or stage is RevealStage.SEALED:
            self.close_wave()
        self.has_all_reveals |= stage is RevealStage.SEALED and not self.waves.open_update_count
        self._score_leaves(self.waves.advance_leaves())
        finished, self.assigner.finished = self.assigner.finished, []
        self.merge.advance_sums(finished, is_scored=self.is_scored)
        if step_batch is not None and self.merge.total_weight:
            self._step_search = self._step_search or StepSearch(self.context, step_batch)
        if self._step_search is not None:
            self.step_losses = self._step_search.advance_votes(self.merge.mean)

    def refresh_sums(self) -> None:
        """Publish the new holders of recomputed sums to whatever waits for them."""
        if not all(item.is_open for item in self._reissued_sums):
            self._reissued_sums = [item for item in self._reissued_sums if item.is_open]
            for item in self.list_sums():
                if item.is_open:
                    item.refresh_inputs()
            self.merge.refresh_inputs()

    def get_milestones(self) -> dict[str, int]:
        """Return the timeline's milestones; each one's time is the last change of its value."""
        merge, milestones = (
            self.merge,
            {
                "gradient_pooled": int(self.context.gradient is not None),
                "last_suspension": len(self.context.registry.suspended),
            },
        )
        if self._stage > RevealStage.OPEN:
            milestones |= self.waves.get_milestones() | {"scored": self.is_scored}
        milestones["last_early_range_summed"] = merge.early_result_count
        if self.is_scored:
            milestones["leaves_summed"] = not merge.unfinished_bundle_count
            milestones["ranges_summed"] = merge.inputs.total_weight == merge.total_weight
            milestones["merged"] = merge.mean is not None or not merge.total_weight
            milestones["step_chosen"] = bool(self.step_losses)
        return milestones

    def describe_progress(self) -> str | None:
        """Return which work the attempt is waiting for."""
        if self.context.gradient is None:
            return self.gradients.describe_progress()
        if self.is_awaiting_audits:
            return "validators to replay the round's updates"
        if not self.is_scored:
            return self.waves.describe_progress()
        if self.merge.total_weight and self.merge.mean is None:
            count = sum(item.is_open for item in self.list_sums())
            return f"validators to upload {count} sums" if count else "storage nodes to join sums"
        description = self._step_search.describe_progress() if self._step_search else None
        return description or self.waves.disputes.describe_progress()

    def build_evidence(self) -> Evidence:
        """Return the signed answers of the finished tasks, without those of audits."""
        gradient, mean = self.context.gradient, self.merge.mean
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
            baseline_indexes=self._collector.update_indexes,
            duplicates=tuple(self._weights.list_pairs()),
        )

    def _advance_gradient(self) -> None:
        context, registry = self.context, self.context.registry
        gradient = self.gradients.advance_gradient()
        if gradient is None or gradient == context.gradient:
            return
        context.gradient = gradient
        event = ScoringStarted(gradient, context.score_batches[0])
        registry.publish_event(range(len(registry.keys)), event)
        token_count = context.rules.shared_token_count
        token_count += count_gradient_tokens(registry.spec)  # a started job is not interrupted
        preparation_ms = registry.costs.estimate_compute_ms(token_count)
        context.backlog.delay_passes(registry.clock_ms + context.download_ms + preparation_ms)

    def _score_leaves(self, advanced_leaves: list[Leaf]) -> None:
        """Fix the weights of locked leaves. They wait for the baseline and in-round audits."""
        leaves = self._unweighted_leaves + [leaf for leaf in advanced_leaves if leaf.results]
        self._unweighted_leaves, is_open = [], self._stage is RevealStage.OPEN
        is_sealed = self._stage is RevealStage.SEALED
        is_baseline_final = self._collector.advance_baseline(is_sealed=is_sealed)
        if is_baseline_final and not self._are_audits_final:
            self._audit_accepted_updates(leaves)
        registry, timeout_ms = self.context.registry, self._audits.compute_timeout_ms()
        for leaf in leaves:
            wait_ms = registry.clock_ms - self._waiting_since_ms.get(leaf, registry.clock_ms)
            if not (is_baseline_final and self._are_audits_final) or (
                (is_open or wait_ms < timeout_ms)
                and any(map(self._audits.is_auditing, leaf.update_indexes))
            ):
                self._unweighted_leaves.append(leaf)
                if leaf not in self._waiting_since_ms:  # either rarely changes a weight
                    self._waiting_since_ms[leaf] = registry.clock_ms
                    self._start_provisional_sum(leaf, leaf.results)
            else:
                self._score_leaf(leaf)
        if self.is_awaiting_audits:
            self.audit_wait_ms = registry.clock_ms - max(self._waiting_since_ms.values())
        # With previews, a sum spans many leaves, so it waits for `estimate_weights`.
        if not is_open and not self.merge.has_previews:
            for leaf in advanced_leaves:
                self._start_provisional_sum(leaf, leaf.pop_estimates())

    def _audit_accepted_updates(self, leaves: list[Leaf]) -> None:
        """Replay every accepted update, if the budget still covers them when the last leaf locks.

        Anyone can add commitments and rejected reveals, so those must not prevent a replay.
        """
        for leaf in (item for item in leaves if item not in self._accepted_updates):
            self._accepted_updates[leaf] = [
                item.update for item in leaf.results if self._compute_credit(item, None).credit
            ]
        updates = [update for items in self._accepted_updates.values() for update in items]
        if not self._audits.can_replay_updates(updates):
            self._are_audits_final = True
        elif self._stage is RevealStage.SEALED and not self.waves.unlocked_count:
            self._are_audits_final = True
            self._audits.require_replays(updates)
            clock_ms = self.context.registry.clock_ms
            self._waiting_since_ms = dict.fromkeys(self._waiting_since_ms, clock_ms)

    def _start_provisional_sum(self, leaf: Leaf, results: list[MeasuredUpdate]) -> None:
        if results:
            weights = [self._build_term(item, self._compute_credit(item, None)) for item in results]
            reporters = sorted(leaf.reports.keys() - self.context.registry.suspended)
            self.merge.set_weights(weights, reporters, sorted(leaf.awaited), is_final=False)

    def _build_term(self, result: MeasuredUpdate, credit: Credit) -> tuple[RevealedUpdate, int]:
        """Return the update, and the part of its weight that no equal update has in a sum."""
        fingerprint = (result.update.checksum, result.update.sketch)
        return result.update, self._weights.compute_added_weight(fingerprint, credit.weight)

    def _limit_equal_updates(self, update: RevealedUpdate, weight: int) -> None:
        fingerprint = (update.checksum, update.sketch)
        index = self._weights.add_weight(update.update_index, fingerprint, weight)
        if index is not None:
            self.updates[index] = self.updates[index]._replace(weight=0)

    def _compute_credit(self, result: MeasuredUpdate, audit: AuditResult | None) -> Credit:
        return compute_credit(
            self.context.rules,
            result.measurement,
            result.update.shard.sequence_count,
            has_false_row=result.has_false_row,
            has_failed_audit=audit is not None and not audit.is_passed,
            is_audited=audit is not None and audit.is_passed,
            baseline=self._collector.baseline,
        )

    def _score_leaf(self, leaf: Leaf) -> None:
        weights, scorers = [], tuple(leaf.counted)
        for result in leaf.results:
            audit = self._audits.finish_in_round_audit(result.update)
            self.audit_results += [audit] if audit else []
            credit, index = self._compute_credit(result, audit), result.update.update_index
            self.updates[index] = ScoredUpdate(
                result.measurement, result.has_false_row, scorers, *credit
            )
            weights.append(self._build_term(result, credit))
            if credit.weight:
                self._limit_equal_updates(result.update, credit.weight)
        self.merge.set_weights(weights, leaf.counted, (), is_final=True)
