"""One open round, from its opening to its stored model."""

from collections import Counter
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.protocol.arithmetic.previews import has_previews
from hearthline.protocol.batch_usage import sort_round_batches
from hearthline.protocol.committees.attempt import RevealStage
from hearthline.protocol.committees.committees import ClosedCommits, Committees, RevealedUpdate
from hearthline.protocol.committees.entries import MeanEntry
from hearthline.protocol.committees.records import TreeView
from hearthline.protocol.committees.sizes import fit_committee_size
from hearthline.protocol.crypto import (
    Digest,
    PublicKey,
    Seed,
    Signed,
    derive_round_seed,
    hash_tagged,
)
from hearthline.protocol.entries import ModelEntry, RevealEntry
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.ledger.audit_queue import list_audit_queue
from hearthline.protocol.messages import Receipt, Reservation, Slot
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import PoolState
from hearthline.protocol.records import (
    BatchId,
    DisclosedBatches,
    ExtensionCause,
    ModelBuildInputs,
    Phase,
    RoundChallenge,
    RoundOpening,
    build_model_inputs,
    derive_challenge_seed,
)
from hearthline.protocol.rounds.admission import (
    RESERVATION_RETRY_MS,
    Admission,
    compute_backlog_limit_ms,
    compute_cutoff_ms,
)
from hearthline.protocol.rounds.screening import select_screened_indexes
from hearthline.protocol.rounds.submissions import Submissions
from hearthline.protocol.rounds.windows import Windows, compute_deadlines
from hearthline.protocol.scoring.decisions import FallbackReason
from hearthline.protocol.scoring.rules import (
    compute_capacity,
    compute_newcomer_capacity,
    compute_rules,
    compute_vetted_quota,
)
from hearthline.protocol.training.schedule import choose_step, compute_procedure

OVERDUE_TIMEOUT_FACTOR = 10  # task timeouts without progress after which a round is overdue
MAX_OVERDUE_DELAY_COUNT = 10  # such timeouts after the windows, in which progress still counts
# After the deadline, a wave closes whenever the draining storage nodes have fallen to this share.
STRAGGLER_DIVISOR = 5
_PROGRESS_INTERVAL_MS = 1000  # between two counts of the finished work, which take linear time


class FinalModel(NamedTuple):
    """What a round publishes. A round that leaves `model` unchanged resets the velocity."""

    model: BlobRef
    velocity: BlobRef | None = None


def build_opening(spec: ModelSpec, pool: PoolState, round_seed: Seed) -> RoundOpening:
    """Return the opening of `pool`'s next round."""
    validators = pool.get_active_validators()
    parameters = fit_committee_size(pool.parameters, len(validators))
    procedure = compute_procedure(parameters, pool.schedule)
    capacity = 0 if pool.get_stop_reason() else compute_capacity(spec, parameters, len(validators))
    newcomer_capacity = compute_newcomer_capacity(spec, parameters, len(validators))
    fallback_reason = pool.fallback.reason
    if fallback_reason is None and pool.vesting.list_refuted_targets():
        fallback_reason = FallbackReason.UNSETTLED_REFUTATION
    return RoundOpening(
        job_number=pool.job_number,
        job_digest=pool.job_digest,
        round_number=pool.next_round_number,
        previous_digest=pool.previous_digest,
        model=pool.model,
        velocity=pool.velocity if procedure.momentum else None,
        public_seed=hash_tagged("public-seed", round_seed),
        seed_digest=hash_tagged("round-seed", round_seed),
        deadlines=compute_deadlines(parameters, pool.time_ms),
        capacity=capacity,
        newcomer_capacity=min(capacity, newcomer_capacity),
        fallback_reason=fallback_reason,
        fallback_round_count=pool.fallback.round_count,
        excluded_auditors=pool.fallback.list_excluded_indexes(validators),
        ticket_bits=max(parameters.min_ticket_bits, pool.ticket_bits),
        reward_budget=pool.progress.compute_reward_budget(parameters),
        remaining_budget=pool.progress.compute_uncommitted_budget(parameters),
        max_suspect_percent=pool.vesting.refunds.compute_max_suspect_percent(
            parameters.round_reward
        ),
        validators=validators,
        data=pool.data,
        parameters=parameters,
        reference=pool.reference,
        schedule=pool.schedule,
        procedure=procedure,
    )


class Round:
    """Advances one round through its phases."""

    def __init__(self, pool_id: Digest, spec: ModelSpec, secret: bytes, pool: PoolState) -> None:
        self.number = pool.next_round_number
        self.seed = derive_round_seed(secret, "round", pool.job_number, self.number)
        self.opening = opening = build_opening(spec, pool, self.seed)
        self.windows = Windows(opening, pool.storage_health)
        admission = Admission(opening, pool)
        self.submissions = Submissions(pool_id, spec, opening, self.seed, admission)
        self.committees = Committees(spec, opening, self.seed)
        self.challenge: RoundChallenge | None = None
        self.screened_indexes: set[int] = set()
        self.screened_workers = frozenset[PublicKey]()  # if updates get previews
        self.disclosed_batches = DisclosedBatches()
        self.reused_batches: tuple[BatchId, ...] = ()
        self.final_model: FinalModel | None = None
        self.abandon_reason: str | None = None
        self.timeline_ms = {"opened": pool.time_ms}
        self._milestones: dict[str, int] = {}
        self._retry_end_ms = -1  # of reservations, after storage has lacked a write quorum
        self._pool = pool
        self._batch_usage = pool.batch_usage  # a new job replaces the pool's
        self._spec = spec
        self._step_batch: BatchId | None = None  # taken with the score batches, but still secret
        self._reveal_seconds: Counter[int] = Counter()
        self._stored_models: dict[tuple[Digest, int], ModelEntry] = {}  # by (mean, step)
        self._draining_count = 0  # of storage nodes, when their number last closed a wave
        self._finished_count = self._progress_ms = self._next_count_ms = 0
        self._open_audits(derive_round_seed(secret, "held-samples", pool.job_number, self.number))

    @property
    def phase(self) -> Phase:
        """The phase, which is never `final` for an open round."""
        if self.submissions.is_sealed:
            return Phase.MERGE if self.committees.is_scored else Phase.SCORE
        return Phase.REVEAL if self.submissions.are_commits_closed else Phase.COMMIT

    @property
    def next_deadline_ms(self) -> int:
        """The deadline of the open window, or the reveal deadline once all have closed."""
        deadlines = self.windows.deadlines
        if self.submissions.are_commits_closed:
            return deadlines.reveal_deadline_ms
        is_draw_closed = self.submissions.admission.is_draw_closed
        return deadlines.commit_deadline_ms if is_draw_closed else deadlines.draw_deadline_ms

    @property
    def recipe(self) -> ModelBuildInputs | None:
        """What storage nodes must build, once a step other than 0 has been chosen."""
        if (mean := self.committees.mean) is None:
            return None
        step = choose_step(self.committees.step_losses)
        return build_model_inputs(self.opening, mean, step) if step else None

    @property
    def overdue_ms(self) -> int:
        """For how long the operator has been allowed to abandon the round; negative before that.

        The pool's current parameters count too, so a window that was set far too long can be
        corrected.
        """
        candidates = (self.opening.parameters, self._pool.parameters)
        return self.committees.clock_ms - min(map(self._compute_overdue_clock_ms, candidates))

    @property
    def reveals_per_second(self) -> list[int]:
        """The number of arrivals in each second from the commit deadline on."""
        seconds = self._reveal_seconds
        return [seconds[index] for index in range(max(seconds, default=-1) + 1)]

    def count_undisclosed_batches(self) -> int:
        """Return the most held-out batches that the round could still take from the pool."""
        return 0 if self._step_batch else self.opening.parameters.scoring.gradient_batch_count + 1

    def abandon_round(self, reason: str) -> None:
        """End the round with this batch. It keeps its submissions and its model."""
        if self.phase is Phase.COMMIT:
            self._close_commits()
        self.submissions.is_sealed = True
        self.timeline_ms.setdefault("reveal_deadline", self.windows.deadlines.reveal_deadline_ms)
        self.abandon_reason, self.final_model = reason, FinalModel(self.opening.model)

    def process_time(self, elapsed_ms: int, uptime_ms: int) -> None:
        """Account for the time since the previous batch, before this batch's entries."""
        now_ms = self._pool.time_ms
        self.committees.clock_ms += uptime_ms
        self.windows.process_interval(now_ms - elapsed_ms, now_ms, uptime_ms)
        if not self.submissions.admission.is_cutoff_over:
            self._advance_admission()
        self._advance_commit_window()

    def process_reservation(self, message: Signed[Reservation]) -> Slot:
        """Record a reservation that `Submissions.check_reservation` passed."""
        slot = self.submissions.add_reservation(message)
        if self.submissions.admission.is_cutoff_over:
            self.committees.replays.add_late_key(message.key)
            self._extend_for_replays()
        return slot

    def process_reveal(self, entry: RevealEntry) -> Receipt | Refusal:
        """Log a reveal that `Submissions.check_reveal` passed, if it arrived in time."""
        # Both the stamp and the batch's time are upper bounds of the arrival.
        arrival_ms, deadlines = min(entry.arrival_ms, self._pool.time_ms), self.windows.deadlines
        if arrival_ms > deadlines.reveal_deadline_ms:
            is_final = self.windows.is_reveal_deadline_final
            return Refusal(
                ErrorCode.REVEAL_LATE if is_final else ErrorCode.UNAVAILABLE,
                f"the last byte arrived {arrival_ms - deadlines.reveal_deadline_ms} ms after the "
                f"reveal deadline of round {self.number}",
            )
        self.windows.process_reveal(entry.message.key)
        if arrival_ms < entry.arrival_ms:
            entry = replace(entry, arrival_ms=arrival_ms)
        receipt = self.submissions.add_reveal(entry)
        index, reveal = receipt.update_index, entry.message.body
        blob, shard = (
            BlobRef(reveal.digest, reveal.size, entry.holders),
            self.submissions.shards[index],
        )
        self.committees.add_reveal(
            RevealedUpdate(
                index,
                shard,
                blob,
                entry.checksum,
                entry.sketch,
                entry.preview,
                is_screened=index in self.screened_indexes,
                standing=self.submissions.standings[index],
            )
        )
        self._reveal_seconds[max(0, arrival_ms - deadlines.commit_deadline_ms) // 1000] += 1
        return receipt

    def process_mean(self, entry: MeanEntry) -> None:
        """Take the mean that a storage node has derived, if it is needed."""
        if merge := self.committees.merge:
            slow_nodes = self._pool.get_slow_storage_nodes()
            merge.process_mean(entry, self._list_silent_nodes().union(slow_nodes))

    def process_model(self, entry: ModelEntry) -> None:
        """Keep the first stored model of each candidate step."""
        self._stored_models.setdefault((entry.recipe.mean.digest, entry.recipe.step), entry)

    def advance_phase(self) -> None:
        """Make the transitions that follow a batch's entries; the last one sets `final_model`."""
        if self.abandon_reason is not None:
            return
        now_ms, committees = self._pool.time_ms, self.committees
        self._record_progress()
        self.windows.advance_deadline(now_ms, bool(self._pool.get_congested_storage_nodes()))
        self._advance_commit_window()
        self._close_window_early()
        if self.phase is Phase.REVEAL and self.windows.is_seal_due():
            self._seal_reveals()
        elif self.phase is Phase.REVEAL:
            self._advance_drain()
        committees.advance_tasks()
        for name, value in committees.get_milestones().items():
            if value != self._milestones.get(name, 0):
                self._milestones[name], self.timeline_ms[name] = value, now_ms
        if not self.submissions.is_sealed:
            return
        if not self.submissions.reveals or (committees.is_complete and self.recipe is None):
            self.final_model = FinalModel(self.opening.model)
        elif committees.is_complete and (stored := self._find_stored_model()):
            self.final_model = FinalModel(stored.model, stored.velocity)

    def describe_delay(self) -> str | None:
        """Return what the round is waiting for, other than a deadline."""
        if self.final_model is not None:
            return "storage nodes to archive the round's log"
        missing_quorum = self.windows.describe_missing_quorum()
        if missing_quorum:
            return missing_quorum
        if self.submissions.is_sealed:
            return self.committees.describe_delay() or "storage nodes to store the model"
        return self.windows.describe_drain(self._pool.time_ms)

    def build_tree_view(self) -> TreeView:
        """Return the public progress. Before the seal, token counts would identify samples."""
        view = self.committees.build_tree_view()
        counts = view.token_counts if self.submissions.is_sealed else [0] * len(view.token_counts)
        return replace(view, token_counts=counts, reveals_per_second=self.reveals_per_second)

    def _find_stored_model(self) -> ModelEntry | None:
        recipe = self.recipe
        return self._stored_models.get((recipe.mean.digest, recipe.step)) if recipe else None

    def _list_silent_nodes(self) -> set[str]:
        timeout_ms = self.opening.parameters.storage_timeout_ms
        return self._pool.storage_health.get_silent_nodes(timeout_ms)

    def _advance_admission(self) -> None:
        """Close the draw and end the cutoff, unless a timely reservation could still lose by it."""
        now_ms, admission = self._pool.time_ms, self.submissions.admission
        draw_ms = self.windows.deadlines.draw_deadline_ms
        if self.windows.describe_missing_quorum():
            self._retry_end_ms = now_ms + RESERVATION_RETRY_MS
        if not admission.is_draw_closed:
            if now_ms <= draw_ms or (
                admission.is_full and self._has_unlogged_reservations(draw_ms)
            ):
                return
            admission.close_draw()
        overtime_ms = self.committees.clock_ms - compute_cutoff_ms(self.opening.parameters)
        due_ms = max(draw_ms, now_ms - overtime_ms)
        if overtime_ms > 0 and not (
            admission.has_held_slots and self._has_unlogged_reservations(due_ms)
        ):
            self._end_cutoff()

    def _has_unlogged_reservations(self, due_ms: int) -> bool:
        """Return whether storage may hold, or may have failed, a reservation sent by `due_ms`."""
        storage, parameters = self._pool.storage_health, self.opening.parameters
        if self._pool.time_ms > due_ms + compute_backlog_limit_ms(parameters):
            return False
        if self._pool.time_ms <= self._retry_end_ms:
            return True
        down_nodes = storage.get_down_nodes(parameters.storage_timeout_ms)
        return not set(down_nodes).issuperset(storage.get_undrained_nodes(due_ms))

    def _advance_commit_window(self) -> None:
        now_ms, deadline_ms = self._pool.time_ms, self.windows.deadlines.commit_deadline_ms
        self.submissions.has_commit_deadline_passed = now_ms > deadline_ms
        if self.phase is Phase.COMMIT and self.windows.is_commit_close_due(now_ms):
            self._close_commits()

    def _close_window_early(self) -> None:
        """Close a window that awaits no slot, once newcomers and the sample have had their time."""
        submissions, min_age_ms = self.submissions, self.opening.parameters.early_close_ms
        admission, is_commit_phase = submissions.admission, self.phase is Phase.COMMIT
        if not (0 < min_age_ms <= self.committees.clock_ms and admission.is_cutoff_over):
            return
        expected_count = len(admission.standings if is_commit_phase else submissions.commits)
        count = len(submissions.commits if is_commit_phase else submissions.reveals)
        replays = self.committees.replays
        if not 0 < count == expected_count or replays.get_remaining_ms(count):
            return
        if replays.has_busy_auditors():
            return
        if self.windows.close_window_early(self.phase, self._pool.time_ms) and is_commit_phase:
            self._close_commits()

    def _extend_for_replays(self) -> None:
        if self.opening.parameters.sequence_replay_us:
            key_count, now_ms = len(self.submissions.admission.standings), self._pool.time_ms
            remaining_ms = self.committees.replays.get_remaining_ms(key_count)
            self.windows.extend_commit_window(now_ms + remaining_ms, now_ms)

    def _advance_drain(self) -> None:
        """Close ever smaller waves as the storage nodes that still send heartbeats drain."""
        deadline_ms, storage = self.windows.deadlines.reveal_deadline_ms, self._pool.storage_health
        is_due = self._pool.time_ms > deadline_ms + self.opening.parameters.task_timeout_ms
        is_due |= self._is_large_wave_nearly_complete()
        # Scoring discloses nothing, so it does not wait for a slow confirmation.
        may_score = is_due or self.windows.is_reveal_deadline_final
        if self._pool.time_ms <= deadline_ms or not may_score:
            return
        draining = set(self.windows.list_draining_nodes()) - self._list_silent_nodes()
        if self.committees.reveal_stage is RevealStage.OPEN:
            if len(draining) > len(storage.nodes) // STRAGGLER_DIVISOR and not is_due:
                return
            self._draining_count = len(draining)
            # The new stage closes the wave. The mean and the step wait for the seal.
            self.committees.reveal_stage = RevealStage.DRAINING
        elif len(draining) <= self._draining_count // STRAGGLER_DIVISOR:
            self._draining_count = len(draining) or self._draining_count
            self.committees.close_wave()

    def _is_large_wave_nearly_complete(self) -> bool:
        """Return whether the open wave needs range sums, and can grow by at most a half.

        The later reveals may then need one step less, so this wave must not wait for them.
        """
        attempt, submissions = self.committees.attempt, self.submissions
        if attempt is None or self.committees.reveal_stage is not RevealStage.OPEN:
            return False
        missing_count = len(submissions.commits) - len(submissions.reveals)
        is_nearly_complete = 2 * missing_count < attempt.waves.open_update_count
        return is_nearly_complete and attempt.merge.needs_range_sums

    def _open_audits(self, seed: Seed) -> None:
        vesting, proven_keys = self._pool.vesting, self._pool.established.list_proven_keys()
        vesting.drop_disputes(set(self._pool.fallback.excluded_auditors))
        queue = list_audit_queue(vesting, self.opening, proven_keys)
        requests = vesting.build_requests(queue, self.opening.parameters, seed)
        opened_count = self.committees.open_audits(map(self._pool.add_replay_time, requests))
        vesting.start_audits(queue[:opened_count])

    def _record_progress(self) -> None:
        """Note when the finished work reaches a new maximum. Repeated work is no progress."""
        clock_ms = self.committees.clock_ms
        if clock_ms < self._next_count_ms:
            return
        self._next_count_ms = clock_ms + _PROGRESS_INTERVAL_MS
        count = len(self.submissions.reveals) + self.committees.count_finished_work()
        if count > self._finished_count:
            self._finished_count, self._progress_ms = count, clock_ms

    def _compute_overdue_clock_ms(self, parameters: Parameters) -> int:
        """Allow a validator's whole work after both the windows and the last progress."""
        windows_ms = parameters.commit_window_ms + parameters.reveal_window_ms
        if not self.windows.describe_missing_quorum():  # else `extension_ms` grows without bound
            windows_ms += sum(
                extension.duration_ms
                for extension in self.windows.extensions
                if extension.cause is not ExtensionCause.LOG_OUTAGE  # the clock omits these
            )
        timeout_ms = OVERDUE_TIMEOUT_FACTOR * parameters.task_timeout_ms
        if self.submissions.is_sealed:
            timeout_ms += self.committees.estimate_work_ms(parameters)
        # Colluders can ration their answers.
        progress_ms = min(self._progress_ms, windows_ms + MAX_OVERDUE_DELAY_COUNT * timeout_ms)
        return max(windows_ms, progress_ms) + timeout_ms

    def _end_cutoff(self) -> None:
        if not (admission := self.submissions.admission).is_cutoff_over:
            admission.end_cutoff()
            self.committees.replays.announce_replays(admission.standings)
            self._extend_for_replays()

    def _close_commits(self) -> None:
        opening, submissions, shards = self.opening, self.submissions, self.submissions.shards
        self._end_cutoff()
        submissions.are_commits_closed = True
        self.windows.expect_reveals(submissions.indexes, self._pool.time_ms)
        self.timeline_ms["commit_deadline"] = self.windows.deadlines.commit_deadline_ms
        keys, admission = list(submissions.indexes), submissions.admission
        standings = submissions.standings
        quota = compute_vetted_quota(self._spec, opening.parameters, len(opening.validators))
        self.screened_indexes = screened = select_screened_indexes(
            self.seed, keys, standings, self._pool.established.list_flagged_keys(), quota
        )
        if has_previews(opening.parameters, self._spec.value_count):
            self.screened_workers = frozenset(keys[index] for index in screened)
        rules = compute_rules(self._spec, opening, len(screened), len(keys) - len(screened))
        self.challenge = RoundChallenge(derive_challenge_seed(self.seed), rules)
        if shards:
            batches = self._take_batches(rules.gradient_batch_count)
            self.disclosed_batches = DisclosedBatches(batches)
            commits = ClosedCommits(
                shards, submissions.declarations, standings, screened, admission.established_keys
            )
            self.committees.close_commits(commits, self.challenge, batches, self._get_fallback())

    def _get_fallback(self) -> FallbackReason | None:
        """Return the opening's fallback, unless audits have cleared every refuted sample since."""
        reason = self.opening.fallback_reason
        if reason is FallbackReason.UNSETTLED_REFUTATION:
            passed = self.committees.list_passed_targets()
            if all(target in passed for target in self._pool.vesting.list_refuted_targets()):
                return None
        return reason

    def _take_batches(self, score_count: int) -> tuple[BatchId, ...]:
        """Return the score batches, and take the step batch too."""
        usage, data, parameters = self._batch_usage, self.opening.data, self.opening.parameters
        used_counts = list(map(usage.get_used_count, data))
        batches = usage.take_batches(
            data, score_count + 1, self.seed, may_reuse=parameters.reuse_held_out
        )
        self.reused_batches = tuple(item for item in batches if item[1] < used_counts[item[0]])
        batches = sort_round_batches(data, batches)
        self._step_batch = batches[-1]
        return batches[:-1]

    def _seal_reveals(self) -> None:
        self.submissions.is_sealed = True
        self.timeline_ms["reveal_deadline"] = self.windows.deadlines.reveal_deadline_ms
        self.timeline_ms["sealed"] = self._pool.time_ms
        if self.submissions.reveals:  # after the seal, no worker can adapt to the step batch
            assert self._step_batch is not None
            self.disclosed_batches = replace(self.disclosed_batches, step=self._step_batch)
            self.committees.close_reveals(RevealStage.SEALED, self._step_batch)
