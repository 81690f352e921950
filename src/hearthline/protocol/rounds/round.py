"""One open round, from its opening to its stored model."""

from collections import Counter
from typing import NamedTuple

from hearthline.protocol.committees.assignment import Assignment, compute_updates_per_validator
from hearthline.protocol.committees.attempt import Attempt
from hearthline.protocol.committees.grace import CostModel
from hearthline.protocol.committees.step_search import open_evaluation_vote
from hearthline.protocol.committees.task_registry import TaskRegistry
from hearthline.protocol.committees.tasks import LeafAssigned
from hearthline.protocol.committees.votes import Vote
from hearthline.protocol.crypto import Digest, derive_seed, hash_tagged
from hearthline.protocol.entries import HeartbeatEntry, ModelEntry, RevealEntry
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.messages import Receipt
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import (
    BatchPurpose,
    ExtensionCause,
    ModelRecipe,
    Phase,
    RoundChallenge,
    RoundOpening,
    TreeView,
    build_recipe,
)
from hearthline.protocol.rounds.submissions import Submissions
from hearthline.protocol.rounds.windows import Windows
from hearthline.protocol.scoring.duplicates import DuplicateIndex
from hearthline.protocol.scoring.rewards import choose_step

RETRY_TIMEOUT_FACTOR = 10  # task timeouts between a mass suspension and the next attempt
OVERDUE_TIMEOUT_FACTOR = 10  # task timeouts without progress after which a round is overdue
_PROGRESS_INTERVAL_MS = 1000  # between two counts of the finished work, which take linear time


class FinalModel(NamedTuple):
    """What a round publishes. A round that leaves `model` unchanged resets the velocity."""

    model: BlobRef
    velocity: BlobRef | None = None
    sketches: tuple[bytes, ...] = ()


class Round:
    """Advances one round through its phases."""

    def __init__(self, pool_id: Digest, spec: ModelSpec, secret: bytes, pool: PoolState) -> None:
        self.number = pool.next_round_number
        self._seed = derive_seed(secret, "round", self.number)
        self.opening = RoundOpening(
            round_number=self.number,
            previous_digest=pool.previous_digest,
            model=pool.model,
            shard_seed=derive_seed(secret, "shard", self.number),
            seed_digest=hash_tagged("round-seed", self._seed),
            validators=pool.get_active_validators(),
            data=pool.data,
            parameters=pool.parameters,
            reference=pool.reference,
            velocity=pool.velocity if pool.parameters.momentum else None,
        )
        self.windows = Windows(pool.parameters, pool.storage_health, pool.time_ms)
        self.submissions = Submissions(pool_id, spec, self.opening, pool.paid_workers)
        self.registry = TaskRegistry(self.opening.validators, self._seed)
        self.challenge: RoundChallenge | None = None
        self.disclosed_batches: dict[BatchPurpose, tuple[int, int]] = {}
        self.evaluation_vote: Vote | None = None
        self.attempt: Attempt | None = None
        self.final_model: FinalModel | None = None
        self.abandon_reason: str | None = None
        self.timeline_ms = {"opened": pool.time_ms}
        self._milestones: dict[str, int] = {}
        self._pool = pool
        self.spec = spec
        self._assignment: Assignment | None = None
        self._duplicate_index: DuplicateIndex | None = None
        self._duplicates: set[int] = set()
        self._reveal_seconds: Counter[int] = Counter()
        self._retry_ms: int | None = None
        self._finished_count = self._progress_ms = self._next_count_ms = 0

    @property
    def phase(self) -> Phase:
        """The phase, which is never `final` for an open round."""
        if self.attempt is not None:
            return Phase.MERGE if self.attempt.agreement.is_complete else Phase.SCORE
        return Phase.REVEAL if self.submissions.are_commits_closed else Phase.COMMIT

    @property
    def mean(self) -> BlobRef | None:
        """The mean of the current attempt, once its tree is summed."""
        return self.attempt.tree.mean if self.attempt and self._retry_ms is None else None

    @property
    def recipe(self) -> ModelRecipe | None:
        """What storage nodes must build, once a step other than 0 has been chosen."""
        if self.attempt is None or self.mean is None:
            return None
        step = choose_step(self.attempt.step_losses)
        return build_recipe(self.opening, self.mean, step) if step else None

    @property
    def overdue_ms(self) -> int:
        """For how long the operator has been allowed to abandon the round; negative before that.

        The pool's current parameters count too, so a window that was set far too long can be
        corrected. No round is shorter than a commit window, on which a restore relies.
        """
        candidates = (self.opening.parameters, self._pool.parameters)
        return self.registry.clock_ms - min(map(self._compute_overdue_clock_ms, candidates))

    def abandon(self, reason: str) -> None:
        """End the round with this batch. It keeps its submissions and its model."""
        if self.phase is Phase.COMMIT:
            self._close_commits()
        self.submissions.is_sealed = True
        self.timeline_ms.setdefault("reveal_deadline", self.windows.reveal_deadline_ms)
        self.abandon_reason, self.final_model = reason, FinalModel(self.opening.model)

    def process_time(self, uptime_ms: int, *, outage_ms: int) -> None:
        """Account for the time since the previous batch, before this batch's entries."""
        now_ms = self._pool.time_ms
        self.registry.clock_ms += uptime_ms
        if outage_ms and not self.submissions.is_sealed:
            self.windows.process_log_gap(now_ms - uptime_ms - outage_ms, now_ms, outage_ms)
        if self.phase is Phase.REVEAL:
            self.windows.process_storage_faults(now_ms, uptime_ms)
        elif self.phase is Phase.COMMIT and now_ms > self.windows.commit_deadline_ms:
            self._close_commits()

    def process_reveal(self, entry: RevealEntry) -> Receipt | Refusal:
        """Log a reveal that `Submissions.check_reveal` passed, if it arrived in time."""
        assert self._assignment is not None and self._duplicate_index is not None
        arrival_ms = min(entry.arrival_ms, self._pool.time_ms)
        if arrival_ms > self.windows.reveal_deadline_ms:
            return Refusal(
                ErrorCode.UNAVAILABLE,
                "the reveal is late unless an outage extends the deadline; retry for the result",
            )
        self.windows.restart_drain_timeout(self._pool.time_ms)
        receipt = self.submissions.add_reveal(entry)
        committee = self._assignment.committee_by_update[receipt.update_index]
        self.registry.publish_event(committee, self.submissions.reveals[receipt.update_index].event)
        self._assignment.backlog.add_update(committee, self.registry.clock_ms)
        self._duplicate_index.add_sketch(receipt.update_index, entry.sketch)
        self._reveal_seconds[max(0, arrival_ms - self.windows.commit_deadline_ms) // 1000] += 1
        return receipt

    def process_heartbeat(self, entry: HeartbeatEntry) -> None:
        """React to the faults that a storage node reports."""
        if self.phase is Phase.REVEAL:
            self.windows.process_heartbeat(entry, self._pool.time_ms)
        elif self.attempt is not None and entry.has_lost_uploads:
            self.attempt.tree.suspect_sums(entry.node)

    def process_model(self, entry: ModelEntry) -> None:
        """Accept the stored model if it was built from the current recipe."""
        recipe, built = self.recipe, entry.recipe
        if recipe and (built.mean.digest, built.step) == (recipe.mean.digest, recipe.step):
            self.final_model = self.final_model or FinalModel(
                entry.model, entry.velocity, entry.sketches
            )

    def advance(self) -> None:
        """Make the transitions that follow a batch's entries; the last one sets `final_model`."""
        if self.abandon_reason is not None:
            return
        now_ms = self._pool.time_ms
        self._record_progress()
        if self.phase is Phase.REVEAL and self.windows.is_seal_due(now_ms):
            self._seal_reveals()
        if self.evaluation_vote is not None:
            self.evaluation_vote.advance(can_widen=False)
        if self.attempt is None:
            return
        if self._retry_ms is not None:
            if self.registry.clock_ms >= self._retry_ms:
                self._retry_ms = self.evaluation_vote = None
                self.registry.start_attempt()
                self._start_attempt()
            return
        self.attempt.advance(self.windows.get_down_nodes())
        for name, value in self.attempt.get_milestones().items():
            if value != self._milestones.get(name, 0):
                self._milestones[name], self.timeline_ms[name] = value, now_ms
        if self._is_mass_suspension():
            delay_ms = RETRY_TIMEOUT_FACTOR * self.opening.parameters.task_timeout_ms
            self._retry_ms, self.final_model = self.registry.clock_ms + delay_ms, None
        elif self.attempt.is_complete and self.recipe is None:
            self.final_model = FinalModel(self.opening.model)

    def describe_delay(self) -> str | None:
        """Return what the round is waiting for, other than a deadline."""
        if self._retry_ms is not None:
            return (
                f"a new attempt: {len(self.registry.suspended)} of {len(self.opening.validators)} "
                "validators are suspended, which indicates a bug or mixed versions"
            )
        if self.phase is Phase.COMMIT:
            return None
        if missing_quorum := self.windows.describe_missing_quorum():
            return missing_quorum
        if self.attempt is not None:
            return self.attempt.describe_progress() or "storage nodes to store the model"
        return self.windows.describe_drain(self._pool.time_ms)

    def build_tree_view(self) -> TreeView:
        """Return the public progress of the task tree."""
        attempt, seconds = self.attempt, self._reveal_seconds
        return TreeView(
            round_number=self.number,
            leaves=attempt.agreement.build_views() if attempt else [],
            sums=attempt.tree.build_view() if attempt else [],
            juries=attempt.agreement.disputes.build_records() if attempt else [],
            token_counts=[conduct.token_count for conduct in self.registry.conduct],
            reveals_per_second=[seconds[index] for index in range(max(seconds, default=-1) + 1)],
        )

    def _record_progress(self) -> None:
        """Note when the finished work reaches a new maximum. Repeated work is no progress."""
        clock_ms = self.registry.clock_ms
        if clock_ms < self._next_count_ms:
            return
        self._next_count_ms = clock_ms + _PROGRESS_INTERVAL_MS
        count = len(self.submissions.reveals)
        if self.attempt is not None:
            leaves = self.attempt.agreement.build_views()
            count += sum(leaf.report_count + leaf.is_locked for leaf in leaves)
            count += sum(map(sum, self.attempt.tree.build_view())) + len(self.attempt.step_losses)
        if count > self._finished_count:
            self._finished_count, self._progress_ms = count, clock_ms

    def _compute_overdue_clock_ms(self, parameters: Parameters) -> int:
        """Allow a validator's whole work after both the windows and the last progress."""
        windows_ms = parameters.commit_window_ms + parameters.reveal_window_ms
        if not self.windows.describe_missing_quorum():  # else the extension has no end
            windows_ms += sum(
                extension.duration_ms
                for extension in self.windows.extensions
                if extension.cause is not ExtensionCause.LOG_OUTAGE  # the clock omits these
            )
        timeout_ms = OVERDUE_TIMEOUT_FACTOR * parameters.task_timeout_ms
        if self.attempt is not None and self.challenge is not None:
            costs = CostModel(self.spec, parameters, self.challenge.rules)
            update_count = compute_updates_per_validator(
                len(self.submissions.commits),
                len(self.opening.validators),
                self.opening.parameters.committee_size,
            )
            timeout_ms += costs.estimate_preparation_ms(update_count)
            timeout_ms += update_count * costs.estimate_update_ms()
        return max(windows_ms, self._progress_ms) + timeout_ms

    def _is_mass_suspension(self) -> bool:
        count, validator_count = len(self.registry.suspended), len(self.opening.validators)
        return count > max(1, validator_count // 3) or count == validator_count

    def _close_commits(self) -> None:
        pool, commits, clock_ms = self._pool, self.submissions.commits, self.registry.clock_ms
        self.submissions.are_commits_closed = True
        self.windows.open_reveal_window()
        self.timeline_ms["commit_deadline"] = self.windows.commit_deadline_ms
        assignment = Assignment(self.spec, self.opening, self._seed, len(commits), clock_ms)
        self._assignment = assignment
        self.challenge = RoundChallenge(self._seed, assignment.rules)
        if not commits:
            return
        self.disclosed_batches["score"] = pool.take_batch()
        self._duplicate_index = DuplicateIndex(b"".join(pool.update_sketches + pool.mean_sketches))
        shards = [(item.key, item.body.sequence_count, item.body.shard_nonce) for item in commits]
        for indexes, committee in zip(assignment.leaves, assignment.committees, strict=True):
            leaf = [shards[index] for index in indexes]
            self.registry.publish_event(committee, LeafAssigned(tuple(leaf)))
        self.evaluation_vote = open_evaluation_vote(
            self.registry, self.opening.parameters, self.spec, self.opening.reference
        )

    def _seal_reveals(self) -> None:
        self.submissions.is_sealed = True
        self.timeline_ms["reveal_deadline"] = self.windows.reveal_deadline_ms
        self.timeline_ms["sealed"] = self._pool.time_ms
        if self._duplicate_index is None or not self.submissions.reveals:
            self.final_model = FinalModel(self.opening.model)
            return
        self.disclosed_batches["step"] = self._pool.take_batch()
        self._duplicates = self._duplicate_index.find_duplicates()
        self._start_attempt()

    def _start_attempt(self) -> None:
        assert self._assignment is not None
        self.attempt = Attempt(
            self.registry,
            self.opening.parameters,
            self._assignment,
            self.submissions.reveals,
            self._duplicates,
        )
