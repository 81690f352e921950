"""The validators' work from the commit deadline on: gradient, scores, sums and the step."""

from enum import IntEnum

from hearthline.protocol.committees.context import AttemptContext, RevealedUpdate
from hearthline.protocol.committees.costs import count_gradient_tokens
from hearthline.protocol.committees.gradients import GradientPool
from hearthline.protocol.committees.range_merge import RangeMerge
from hearthline.protocol.committees.records import Evidence
from hearthline.protocol.committees.replays import RoundReplays
from hearthline.protocol.committees.scores import ScoredUpdate, Scores
from hearthline.protocol.committees.step_search import StepSearch, open_evaluation_vote
from hearthline.protocol.committees.sums import Sum, SumAssigner
from hearthline.protocol.committees.tasks import ScoringStarted
from hearthline.protocol.committees.votes import Vote
from hearthline.protocol.committees.waves import MAX_WAVE_COUNT, Waves
from hearthline.protocol.records import BatchId

# After the last score, for repeated row checks. It overlaps the sums and the step votes.
REPEAT_WAIT_MS = 500


class RevealStage(IntEnum):
    """Which timely reveals are logged."""

    OPEN = 0
    DRAINING = 1  # those of nearly all storage nodes
    SEALED = 2


class Attempt:
    """One pass from the gradient to the step losses. Nearly every round needs only one."""

    def __init__(self, context: AttemptContext, replays: RoundReplays) -> None:
        self.assigner = assigner = SumAssigner(context.registry, context.draws)
        self.context = context
        self.gradients = GradientPool(context, assigner)
        self.evaluation = open_evaluation_vote(context)
        self.waves = Waves(context)
        self.scores = Scores(context, replays, self.waves, assigner)
        self.step_losses: tuple[tuple[int, int], ...] = ()
        self.has_all_reveals = False  # in closed waves
        self.audit_wait_ms = 0  # of the last leaf that waited for replays
        self._replays = replays
        self._stage = RevealStage.OPEN
        self._step_search: StepSearch | None = None
        self._scored_ms: int | None = None
        self._reissued_sums: list[Sum] = []

    @property
    def merge(self) -> RangeMerge:
        """The sums of the updates that have weight."""
        return self.scores.merge

    @property
    def updates(self) -> dict[int, ScoredUpdate]:
        """The scores so far, by update index."""
        return self.scores.updates

    @property
    def step_votes(self) -> list[Vote]:
        """The votes on the step losses, in the order of `Draws.iterate_loss_voters`."""
        return self._step_search.votes if self._step_search else []

    @property
    def is_scored(self) -> bool:
        """Whether every reveal of the round has its weight."""
        return self.has_all_reveals and not (self.waves.unlocked_count or self.scores.waiting_ms)

    @property
    def is_awaiting_audits(self) -> bool:
        """Whether the round is sealed, and only replays keep it from being scored."""
        is_locked = self._stage is RevealStage.SEALED and not self.waves.unlocked_count
        return is_locked and bool(self.scores.waiting_ms)

    @property
    def are_scores_settled(self) -> bool:
        """Whether the round is scored, and waits for no repeated row check."""
        if self._scored_ms is None:
            return False
        has_waited = self.context.registry.clock_ms >= self._scored_ms + REPEAT_WAIT_MS
        return has_waited or not self.scores.has_open_repeats

    @property
    def is_complete(self) -> bool:
        """Whether no dispute is open, and the step losses are known or no update has weight."""
        has_step = bool(self.step_losses or not self.merge.total_weight)
        return has_step and self.are_scores_settled and self.waves.disputes.is_idle

    def list_sums(self) -> list[Sum]:
        """Return every sum so far."""
        sums = [self.gradients.total] if self.gradients.total else []
        return sums + [item for level in self.merge.levels for item in level]

    def add_update(self, update: RevealedUpdate) -> None:
        """Put `update` into the open wave."""
        assert not self.has_all_reveals
        self.waves.add_update(update)
        self.scores.add_update(update)

    def close_wave(self) -> None:
        """Close the open wave, unless it is the last one that the seal needs."""
        is_last = self.waves.closed_count >= MAX_WAVE_COUNT - 1
        if self.waves.open_update_count and (not is_last or self._stage is RevealStage.SEALED):
            is_after_deadline = self._stage > RevealStage.OPEN
            self.waves.close_wave(is_after_deadline=is_after_deadline)
            self.merge.close_wave(is_after_deadline=is_after_deadline)

    def reissue_sum(self, task_id: int) -> None:
        """Split the sum `task_id`, or compute it again. An earlier result stays valid meanwhile."""
        for item in [item for item in self.list_sums() if item.task_id == task_id and item.terms]:
            if item.is_open and item.is_splittable:
                self.merge.split_sum(item)
            elif item.entry or (item.is_open and not item.splits):
                item.close_task()
                item.open_task()
                self._reissued_sums.append(item)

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
        self._score_leaves()
        finished, self.assigner.finished = self.assigner.finished, []
        # The mean and the step vote run on estimated weights, and only finality awaits the locks.
        # Where replays or repeated checks decide the weights, a vote would delay those.
        is_contested = self._replays.are_awaited or self.context.rules.is_training_open
        may_vote = self.is_scored if is_contested else self.has_all_reveals
        self.merge.advance_sums(finished, may_join=may_vote, are_weights_final=self.is_scored)
        if step_batch is not None and self.merge.total_weight and (may_vote or self.updates):
            self._step_search = self._step_search or StepSearch(self.context, step_batch)
        if self._step_search is not None:
            self.step_losses = self._step_search.advance_votes(self.merge.mean)

    def refresh_sums(self) -> None:
        """Publish the new holders of recomputed sums to whatever waits for them."""
        for item in self._reissued_sums:
            if item.consumers and not any(consumer.is_open for consumer in item.consumers):
                item.close_task()  # they had copied the lost result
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
        if self.has_all_reveals:
            milestones["leaves_summed"] = not merge.unfinished_bundle_count
            is_empty = self.is_scored and not merge.total_weight
            milestones["ranges_summed"] = bool(merge.inputs.total_weight) or is_empty
            milestones["merged"] = merge.mean is not None or is_empty
            milestones["step_chosen"] = bool(self.step_losses)
        return milestones

    def describe_progress(self) -> str | None:
        """Return which work the attempt is waiting for."""
        if self.context.gradient is None:
            return self.gradients.describe_progress()
        if self.is_awaiting_audits:
            description = self.scores.divergence_votes.describe_progress()
            if self.context.rules.is_training_open:
                return description or "validators to repeat failed row checks"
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
        votes = self.step_votes if self.step_losses else []
        return Evidence(
            gradient=gradient.digest if gradient else None,
            mean=mean.digest if mean else None,
            gradients=self.gradients.build_evidence(),
            leaves=self.waves.build_leaf_evidence(),
            confirmations=self.waves.build_confirmation_evidence(),
            disputes=self.waves.disputes.build_evidence(),
            divergence_votes=self.scores.divergence_votes.build_evidence(),
            sums=tuple(item.entry.message for item in self.list_sums() if item.entry),
            steps=tuple(vote.build_answers() for vote in votes),
            evaluation=self.evaluation.build_answers() if self.evaluation.result else None,
            equal_updates=self.scores.equal_updates,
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

    def _score_leaves(self) -> None:
        clock_ms, is_open = self.context.registry.clock_ms, self._stage is RevealStage.OPEN
        self.scores.advance_scores(self.waves.advance_leaves(), is_after_deadline=not is_open)
        if self.is_awaiting_audits:
            self.audit_wait_ms = clock_ms - max(self.scores.waiting_ms.values())
        elif self.is_scored and self._scored_ms is None:
            self._scored_ms = clock_ms
            self.scores.finish_scores()
