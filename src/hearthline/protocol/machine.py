"""The pool's state machine: a pure function of the genesis record, the secret and the log."""

from collections.abc import Iterator
from typing import Any, NamedTuple

import msgspec

from hearthline.protocol import entries
from hearthline.protocol.arithmetic.sketch import SKETCH_SIZE
from hearthline.protocol.committees.committees import Committees
from hearthline.protocol.committees.entries import MeanEntry, ReportEntry, SchedulerEntry, SumEntry
from hearthline.protocol.committees.records import TreeView
from hearthline.protocol.committees.tasks import Feed, MeanInputs
from hearthline.protocol.crypto import PublicKey, Signed, derive_round_seed, derive_seed
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import Job, ModelSpec, compute_pool_id, decode_genesis
from hearthline.protocol.messages import (
    Commit,
    LeaveRequest,
    PayoutAddress,
    Receipt,
    Reservation,
    Reveal,
    Slot,
)
from hearthline.protocol.operator_entries import process_operator_entry, start_job
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import PoolState, build_initial_state
from hearthline.protocol.records import (
    DisclosedBatches,
    JobProgress,
    Phase,
    RoundChallenge,
    RoundOpening,
    RoundRecord,
    Status,
    StorageKeys,
)
from hearthline.protocol.rounds.finality import finalize_round
from hearthline.protocol.rounds.finality_cache import FinalityCache
from hearthline.protocol.rounds.round import Round
from hearthline.protocol.status import build_status, build_status_key
from hearthline.protocol.version import PROTOCOL_VERSION

FAST_TICK_MS = 50
FAST_TICK_DURATION_MS = 60_000  # a round that is delayed for longer stops filling the log
VERSIONS_PER_ROUND = 2**20  # keeps `Status.version` growing across rounds skipped after a restore

_LATE_CODES: dict[type, ErrorCode] = {
    Reservation: ErrorCode.COMMIT_LATE,
    Commit: ErrorCode.COMMIT_LATE,
    Reveal: ErrorCode.REVEAL_LATE,
}

Outcome = Slot | Receipt | Refusal | None
_WorkerEntry = entries.ReservationEntry | entries.CommitEntry | entries.RevealEntry
_AnswerEntry = ReportEntry | SumEntry


class BatchResult(NamedTuple):
    """One outcome per entry, and the record of the round that the batch finalized, if any."""

    outcomes: list[Outcome]
    record: RoundRecord | None


class StateMachine:
    """Applies log batches. Between rounds, its whole state is `pool`."""

    def __init__(self, genesis_json: bytes, secret: bytes, pool: PoolState | None = None) -> None:
        genesis = decode_genesis(genesis_json)
        self.pool_id = compute_pool_id(genesis_json)
        if pool is None:
            if genesis.configuration is None:
                raise ValueError("an earlier genesis record needs a converted `pool` state")
            pool = build_initial_state(genesis, self.pool_id, genesis.configuration)
        self.pool = pool
        self._genesis = genesis
        self._secret = secret
        self._finality_cache = FinalityCache(self._secret)
        self._prepared_version: int | None = None  # of the status
        self._final_round: Round | None = None  # freeing it at finality would take 50 ms
        self._round: Round | None = None
        self._final_tree_view: TreeView | None = None
        self._unix_time_s: int | None = None  # of the batch that has decided the open round

    @property
    def job(self) -> Job:
        """The job of the open round, else that of the next."""
        return self.get_round_job(
            self._round.number if self._round else self.pool.next_round_number
        )

    @property
    def spec(self) -> ModelSpec:
        """The model of `job`."""
        return self.job.model

    @property
    def committees(self) -> Committees | None:
        """The committees of the open round."""
        return self._round.committees if self._round else None

    @property
    def is_before_cutoff(self) -> bool:
        """Whether the open round still holds the slots of established keys."""
        return self._round is not None and not self._round.submissions.admission.is_cutoff_over

    @property
    def phase(self) -> Phase:
        """The value of `Status.phase`."""
        return self._round.phase if self._round else Phase.FINAL

    @property
    def overdue_ms(self) -> int | None:
        """`Round.overdue_ms` of the open round."""
        return self._round.overdue_ms if self._round else None

    @property
    def parameters(self) -> Parameters:
        """The parameters in force: those of the open round, else those of the next."""
        return self._round.opening.parameters if self._round else self.pool.parameters

    @property
    def time_ms(self) -> int:
        """The pool time of the last batch."""
        return self.pool.time_ms

    @property
    def status_version(self) -> int:
        """The value of `Status.version`."""
        return self.pool.status_version

    @property
    def is_finalizing(self) -> bool:
        """Whether the open round's reveal deadline passed in the last FAST_TICK_DURATION_MS."""
        if self._round is None:
            return False
        deadline_ms = self._round.windows.deadlines.reveal_deadline_ms
        return 0 < self.time_ms - deadline_ms <= FAST_TICK_DURATION_MS

    @property
    def is_round_decided(self) -> bool:
        """Whether the open round has its result. Time and the round's entries no longer apply."""
        return self._round is not None and self._round.final_model is not None

    @property
    def _undecided_round(self) -> Round | None:
        return None if self.is_round_decided else self._round

    def apply_batch(self, batch: entries.Batch) -> BatchResult:
        """Apply the next batch of the log."""
        pool, previous_key, was_decided = self.pool, self._get_status_key(), self.is_round_decided
        self._process_time(batch.time_ms)
        outcomes = [self._process_entry(entry) for entry in batch.entries]
        record = self._final_round = None
        if self._round is None and self._can_open_round(batch.max_round_number):
            self._round = Round(self.pool_id, self.spec, self._secret, pool)
            self._finality_cache = FinalityCache(self._secret)  # the last one is slow to free
            pool.advance_round_number()
        elif round_ := self._undecided_round:
            round_.advance_phase()
        if not was_decided:
            self._unix_time_s = batch.unix_time_s
        if self.is_round_decided and not batch.defers_finality:
            record = self._close_round()
        self._advance_status_version(previous_key)
        return BatchResult(outcomes, record)

    def finalize_round(self) -> RoundRecord:
        """Make the decided round final. Its record depends only on the batches so far."""
        previous_key, record = self._get_status_key(), self._close_round()
        self._advance_status_version(previous_key)
        return record

    def prepare_finality(self) -> Iterator[None]:
        """Do a part of the open round's finalization in advance, one short slice per iteration.

        It changes no state, and batches may be applied between two slices. Call it after every
        batch: it works at most once per status, as soon as the scores are unlikely to change.
        """
        round_, version = self._round, self.status_version
        attempt = round_.committees.attempt if round_ else None
        if not (round_ and attempt and attempt.is_scored) or version == self._prepared_version:
            return
        if attempt.are_scores_settled or attempt.step_losses:  # the latter leaves nothing to delay
            for _ in self._finality_cache.prepare_in_slices(self.pool, round_):
                yield
                if round_ is not self._round:
                    return
            if round_.committees.mean is not None:
                round_.committees.build_results()
            self._prepared_version = version

    def check_message(
        self, message: Signed[Any], arrival_ms: int | msgspec.UnsetType = msgspec.UNSET
    ) -> Outcome:
        """Return the outcome of a message that would change nothing, else None.

        The signature is not checked. `arrival_ms` is a storage node's stamp of a commit.
        """
        body, round_ = message.body, self._round
        if isinstance(body, PayoutAddress):
            return None  # a coordinator checks the format, since a regular expression can be slow
        latest_number = round_.number if round_ else self.pool.final_round_number
        if body.round_number > latest_number:
            return Refusal(ErrorCode.WRONG_ROUND, f"round {body.round_number} has not opened")
        if isinstance(body, LeaveRequest):
            return self._check_leave_request(message, latest_number)
        if round_ is None or body.round_number < latest_number:
            code = _LATE_CODES.get(type(body), ErrorCode.TASK_CLOSED)
            return Refusal(code, f"round {body.round_number} is over")
        if isinstance(body, Reservation):
            return round_.submissions.check_reservation(message)
        if isinstance(body, Commit):
            deadline_ms = round_.windows.deadlines.commit_deadline_ms
            has_timely_stamp = arrival_ms is not msgspec.UNSET and arrival_ms <= deadline_ms
            return round_.submissions.check_commit(message, has_timely_stamp)
        if isinstance(body, Reveal):
            return round_.submissions.check_reveal(message)
        if self.is_round_decided:
            return Refusal(ErrorCode.TASK_CLOSED, f"round {body.round_number} is decided")
        return round_.committees.check_answer(message)

    def list_jobs(self) -> tuple[Job, ...]:
        """Return all jobs in order."""
        return self.pool.list_jobs(self._genesis)

    def get_round_job(self, round_number: int) -> Job:
        """Return the job of round `round_number`."""
        return self.list_jobs()[self.pool.find_job_number(round_number) - 1]

    def list_job_progress(self) -> tuple[JobProgress, ...]:
        """Return the rounds and the data of each job."""
        return self.pool.list_job_progress(self._count_open_batches())

    def get_checkpoint(self) -> bytes | None:
        """Return the serialized state between rounds, or None while a round is open."""
        return None if self._round else msgspec.msgpack.encode(self.pool)

    def count_undisclosed_batches(self) -> int:
        """Return the most held-out batches that the open round can still take."""
        return self._round.count_undisclosed_batches() if self._round else 0

    def get_tick_interval_ms(self, max_round_number: int | None = None) -> int:
        """Return how long after the last batch an empty batch is due."""
        interval_ms = self._get_idle_interval_ms()
        if self._round is None:
            return 0 if self._can_open_round(max_round_number) else interval_ms
        remaining_ms = self._round.next_deadline_ms + 1 - self.time_ms
        if remaining_ms < -FAST_TICK_DURATION_MS:
            return interval_ms
        return min(interval_ms, remaining_ms if remaining_ms > 0 else FAST_TICK_MS)

    def get_status(self) -> Status:
        """Return the status at the time of the last batch."""
        return build_status(self.pool, self.spec, self._round, self.get_down_storage_nodes())

    def get_opening(self) -> RoundOpening | None:
        """Return the opening of the open round."""
        return self._round.opening if self._round else None

    def get_challenge(self) -> RoundChallenge | None:
        """Return the seed and rules of the open round, once its commits have closed."""
        return self._round.challenge if self._round else None

    def get_disclosed_batches(self) -> DisclosedBatches:
        """Return the held-out batches that the open round has disclosed."""
        return self._round.disclosed_batches if self._round else DisclosedBatches()

    def get_storage_keys(self) -> StorageKeys:
        """Return the secrets that storage nodes need in the latest round."""
        number, version = self.pool.next_round_number - 1, self.pool.storage_version
        job_number = self.pool.find_job_number(number)
        return StorageKeys(
            round_number=number,
            checksum_seed=derive_round_seed(self._secret, "checksum", job_number, number),
            storage_version=version,
            peer_token=derive_seed(self._secret, "storage-peer", version),
            screened_workers=self._round.screened_workers if self._round else frozenset(),
        )

    def get_feed(self, round_number: int, key: PublicKey, cursor: int) -> Feed:
        """Return the events of validator `key` from index `cursor` on."""
        if self._round is None or self._round.number != round_number:
            return Feed([], is_finished=round_number < self.pool.next_round_number)
        return Feed(self._round.committees.get_feed(key, cursor), is_finished=False)

    def get_mean_inputs(self, round_number: int) -> MeanInputs:
        """Return the finished sums of the mean, or none unless round `round_number` is open."""
        round_ = self._round
        merge = round_.committees.merge if round_ and round_.number == round_number else None
        return merge.inputs if merge else MeanInputs()

    def get_logged_reveal(self, round_number: int, key: PublicKey) -> Reveal | None:
        """Return the acknowledged reveal of `key`, or None unless round `round_number` is open."""
        if self._round is None or self._round.number != round_number:
            return None
        submissions = self._round.submissions
        entry = submissions.reveals.get(submissions.indexes.get(key, -1))
        return entry.message.body if entry else None

    def pop_notified_validators(self) -> set[PublicKey]:
        """Return the validators whose feeds have grown since the last call."""
        return self._round.committees.pop_notified_validators() if self._round else set()

    def get_tree_view(self) -> TreeView | None:
        """Return the open round's tree once its commits close, else the last final round's."""
        if self._round is not None and self._round.phase is not Phase.COMMIT:
            return self._round.build_tree_view()
        return self._final_tree_view

    def get_down_storage_nodes(self) -> tuple[str, ...]:
        """Return the storage nodes without a recent heartbeat."""
        return self.pool.storage_health.get_down_nodes(self.parameters.storage_timeout_ms)

    def _close_round(self) -> RoundRecord:
        round_, cache = self._round, self._finality_cache
        assert round_ is not None
        record = finalize_round(
            self.pool_id, self._secret, self.pool, round_, cache, self._unix_time_s
        )
        self._final_tree_view = round_.build_tree_view()
        self._final_round, self._round = round_, None
        return record

    def _advance_status_version(self, previous_key: tuple[object, ...]) -> None:
        pool = self.pool
        number = self._round.number if self._round else pool.next_round_number
        pool.status_version = max(pool.status_version, number * VERSIONS_PER_ROUND)
        pool.status_version += self._get_status_key() != previous_key

    def _count_open_batches(self) -> int:
        """Return the most batches that the open round can still take from the latest job."""
        is_latest = self._round and self._round.opening.job_number == self.pool.job_number
        return self.count_undisclosed_batches() if is_latest else 0

    def _can_open_round(self, max_round_number: int | None) -> bool:
        is_archived = max_round_number is None or self.pool.next_round_number <= max_round_number
        return is_archived and self.pool.get_opening_blocker() is None

    def _get_status_key(self) -> tuple[object, ...]:
        return build_status_key(self.pool, self._round, self.get_down_storage_nodes())

    def _process_time(self, time_ms: int) -> None:
        elapsed_ms = max(0, time_ms - self.pool.time_ms)
        self.pool.time_ms += elapsed_ms
        # One tick of every gap counts as uptime, so a log that is always slow still ends rounds.
        is_outage = elapsed_ms > self.parameters.outage_threshold_ms
        uptime_ms = self._get_idle_interval_ms() if is_outage else elapsed_ms
        self.pool.storage_health.add_elapsed_time(uptime_ms)
        if round_ := self._undecided_round:
            round_.process_time(elapsed_ms, uptime_ms)

    def _get_idle_interval_ms(self) -> int:
        return max(1, self.parameters.outage_threshold_ms // 4)

    def _process_entry(self, entry: entries.Entry) -> Outcome:
        if isinstance(entry, _WorkerEntry):
            outcome = self.check_message(entry.message, entries.get_commit_stamp(entry))
            return outcome or self._process_worker_entry(entry)
        round_ = self._undecided_round
        if isinstance(entry, _AnswerEntry):
            if round_ is None or round_.number != entry.message.body.round_number:
                return self.check_message(entry.message)
            return round_.committees.process_entry(entry)
        if isinstance(entry, SchedulerEntry):
            if round_ is None or round_.number != entry.round_number:
                return Refusal(ErrorCode.WRONG_ROUND, f"round {entry.round_number} is not open")
            return round_.committees.process_entry(entry)
        match entry:
            case entries.HeartbeatEntry() if entry.round_number >= self.pool.next_round_number:
                # The node counts as down, so no round with public seeds and batches finishes again.
                return Refusal(
                    ErrorCode.WRONG_ROUND,
                    f"{entry.node} has seen round {entry.round_number}, which has not opened: the "
                    "coordinators have lost their log; run `hearthline pool restore`",
                )
            case entries.HeartbeatEntry():
                if round_ is not None:
                    round_.windows.process_heartbeat(entry, self.time_ms)
                self.pool.storage_health.process_heartbeat(entry, self.time_ms)
            case entries.SlowLinksEntry():
                self.pool.slow_links.process_report(entry, self.time_ms)
            case entries.StorageStopped():
                self.pool.storage_health.process_stop(entry)
            case entries.ValidatorsOffline():
                if round_ is not None and round_.number == entry.round_number:
                    round_.committees.registry.set_offline_validators(entry.validators)
            case entries.EvaluationEntry():
                if entry.model_digest == self.pool.model.digest:
                    self.pool.progress.add_evaluation(entry.model_digest, entry.loss)
            case entries.AwaitValidators():
                if not (entry.is_waiting and self.pool.storage_nodes):
                    self.pool.awaits_validators = entry.is_waiting
            case MeanEntry():
                if round_ is not None and round_.number == entry.round_number:
                    round_.process_mean(entry)
            case entries.ModelEntry():
                if round_ is not None and round_.number == entry.round_number:
                    round_.process_model(entry)
            case entries.LeaveEntry():
                refusal = self.check_message(entry.message)
                return refusal or self.pool.retire_validator(entry.message.key)
            case entries.PayoutAddressEntry():
                pattern = self.pool.parameters.payout_address_pattern
                if entry.pattern not in (msgspec.UNSET, pattern):
                    return Refusal(ErrorCode.UNAVAILABLE, "payout_address_pattern has just changed")
            case entries.SetParameters(is_initial=False) | entries.StartJob() if (
                refusal := self.pool.progress.check_total_budget(
                    self.pool.parameters.total_budget,
                    entry.parameters.total_budget,
                    round_.opening.reward_budget if round_ else 0,
                )
            ):
                return refusal
            # Earlier versions cut releases and refunds to `total_budget`. This one pays them whole.
            case entries.SetProtocolVersion() if self.pool.protocol_version < PROTOCOL_VERSION and (
                refusal := self.pool.progress.check_total_budget(
                    0, self.pool.parameters.total_budget, 0
                )
            ):
                return refusal
            case entries.StartJob():
                spec = self.list_jobs()[-1].model
                return start_job(self.pool, entry, spec, self._count_open_batches())
            case entries.AbandonRound():
                return self._abandon_round(entry)
            case _:
                if isinstance(entry, entries.SkipRounds):
                    self._discard_round(entry.next_round_number)
                return process_operator_entry(self.pool, entry)
        return None

    def _process_worker_entry(self, entry: _WorkerEntry) -> Outcome:
        assert self._round is not None
        match entry:
            case entries.ReservationEntry():
                return self._round.process_reservation(entry.message)
            case entries.CommitEntry():
                return self._round.submissions.add_commit(entry)
            case entries.RevealEntry():
                if len(entry.sketch) != SKETCH_SIZE:
                    return Refusal(ErrorCode.MALFORMED, f"sketch must have {SKETCH_SIZE} bytes")
                return self._round.process_reveal(entry)

    def _abandon_round(self, entry: entries.AbandonRound) -> Refusal | None:
        round_, number = self._round, entry.round_number
        if round_ is None or round_.number != number or round_.final_model is not None:
            return Refusal(ErrorCode.WRONG_ROUND, f"round {number} is not open")
        if round_.overdue_ms < 0:
            return Refusal(
                ErrorCode.WRONG_ROUND,
                f"round {number} is not overdue; without further progress, it can be abandoned "
                f"in {-(round_.overdue_ms // 1000)} s",
            )
        round_.abandon_round(entry.reason)
        self.pool.is_paused = True
        return None

    def _discard_round(self, next_round_number: int) -> None:
        if self._round is not None and self._round.number < next_round_number:
            self.pool.skip_batches(self._round.count_undisclosed_batches())
            self._round = None

    def _check_leave_request(
        self, message: Signed[LeaveRequest], latest_number: int
    ) -> Refusal | None:
        if message.key not in self.pool.stakes:
            return Refusal(ErrorCode.NOT_FOUND, f"key {message.key} has no stake")
        if message.body.round_number < latest_number - 1:
            return Refusal(
                ErrorCode.WRONG_ROUND,
                f"round_number is {message.body.round_number}, expected {latest_number}",
            )
        return None
