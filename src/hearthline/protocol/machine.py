"""The pool's state machine: a pure function of the genesis record, the secret and the log."""

from typing import Any, NamedTuple

import msgspec

from hearthline.protocol import entries
from hearthline.protocol.committees.tasks import Feed
from hearthline.protocol.crypto import PublicKey, Signed
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import Genesis, compute_pool_id
from hearthline.protocol.messages import Commit, LeaveRequest, Receipt, Reveal
from hearthline.protocol.pool_state import BATCHES_PER_ROUND, PoolState, build_initial_state
from hearthline.protocol.records import (
    BatchPurpose,
    Phase,
    RoundChallenge,
    RoundOpening,
    RoundRecord,
    Status,
    TreeView,
)
from hearthline.protocol.rounds.finality import WorkerResults, build_worker_results, finalize_round
from hearthline.protocol.rounds.round import Round
from hearthline.protocol.scoring.duplicates import SKETCH_SIZE

FAST_TICK_MS = 50
FAST_TICK_DURATION_MS = 60_000  # a round that is delayed for longer stops filling the log
STEP_DISPATCH_MS = 200  # after the merge, by when validators have read their step tasks
RELEASE_DELAY_MS = 5000  # freeing a round takes 2.5 µs per worker, which would delay the results
VERSIONS_PER_ROUND = 2**20  # keeps `Status.version` growing across rounds skipped after a restore

_LATE_CODES: dict[type, ErrorCode] = {Commit: ErrorCode.COMMIT_LATE, Reveal: ErrorCode.REVEAL_LATE}
_MALFORMED_SKETCH = Refusal(ErrorCode.MALFORMED, f"sketch must have {SKETCH_SIZE} bytes")

Outcome = Receipt | Refusal | None


class BatchResult(NamedTuple):
    """One outcome per entry, and the record of the round that the batch finalized, if any."""

    outcomes: list[Outcome]
    record: RoundRecord | None


class StateMachine:
    """Applies log batches. Between rounds, its whole state is `pool`."""

    def __init__(self, genesis: Genesis, secret: bytes, checkpoint: bytes | None = None) -> None:
        self.pool_id = compute_pool_id(genesis)
        self.pool = (
            build_initial_state(genesis)
            if checkpoint is None
            else msgspec.msgpack.decode(checkpoint, type=PoolState)
        )
        self._spec = genesis.model
        self._secret = secret
        self._round: Round | None = None
        self._worker_results: WorkerResults | None = None
        self._final_tree_view: TreeView | None = None
        self._unreleased_round: Round | None = None
        self._release_ms = 0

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
        return 0 < self.time_ms - self._round.windows.reveal_deadline_ms <= FAST_TICK_DURATION_MS

    def apply_batch(self, batch: entries.Batch) -> BatchResult:
        """Apply the next batch of the log."""
        pool, previous_key = self.pool, self._get_status_key()
        self._process_time(batch.time_ms)
        outcomes = [self._process_entry(entry) for entry in batch.entries]
        record = None
        if pool.time_ms >= self._release_ms:
            self._unreleased_round = None
        if self._round is not None:
            self._round.advance()
            if self._round.final_model is not None:
                record = finalize_round(pool, self._round, self._worker_results)
                self._unreleased_round = self._round
                self._release_ms = pool.time_ms + RELEASE_DELAY_MS
                self._final_tree_view, self._round = self._round.build_tree_view(), None
                self._worker_results = None
            elif self._worker_results is None and _is_step_search_running(
                self._round, pool.time_ms
            ):
                self._worker_results = build_worker_results(self._round)
        elif pool.get_opening_blocker() is None:
            self._round = Round(self.pool_id, self._spec, self._secret, pool)
            pool.status_version = max(pool.status_version, self._round.number * VERSIONS_PER_ROUND)
            pool.advance_round_number()
        pool.status_version += self._get_status_key() != previous_key
        return BatchResult(outcomes, record)

    def check_message(self, message: Signed[Any]) -> Outcome:
        """Return the outcome of a message that would change nothing, else None.

        The signature is not checked.
        """
        body, round_ = message.body, self._round
        latest_number = round_.number if round_ else self.pool.final_round_number
        if body.round_number > latest_number:
            return Refusal(ErrorCode.WRONG_ROUND, f"round {body.round_number} has not opened")
        if isinstance(body, LeaveRequest):
            return self._check_leave_request(message, latest_number)
        if round_ is None or body.round_number < latest_number:
            code = _LATE_CODES.get(type(body), ErrorCode.TASK_CLOSED)
            return Refusal(code, f"round {body.round_number} is over")
        if isinstance(body, Commit):
            return round_.submissions.check_commit(message)
        if isinstance(body, Reveal):
            return round_.submissions.check_reveal(message)
        return round_.registry.check_answer(message)

    def get_checkpoint(self) -> bytes | None:
        """Return the serialized state between rounds, or None while a round is open."""
        return None if self._round else msgspec.msgpack.encode(self.pool)

    def get_tick_interval_ms(self) -> int:
        """Return how long after the last batch an empty batch is due."""
        interval_ms = self._get_idle_interval_ms()
        if self._round is None:
            return interval_ms if self.pool.get_opening_blocker() else 0
        windows, is_commit = self._round.windows, self._round.phase is Phase.COMMIT
        deadline_ms = windows.commit_deadline_ms if is_commit else windows.reveal_deadline_ms
        remaining_ms = deadline_ms + 1 - self.time_ms
        if remaining_ms < -FAST_TICK_DURATION_MS:
            return interval_ms
        return min(interval_ms, remaining_ms if remaining_ms > 0 else FAST_TICK_MS)

    def get_status(self) -> Status:
        """Return the status at the time of the last batch."""
        pool, round_ = self.pool, self._round
        return Status(
            version=pool.status_version,
            now_ms=pool.time_ms,
            round_number=round_.number if round_ else pool.final_round_number,
            phase=round_.phase if round_ else Phase.FINAL,
            model=pool.model,
            commit_deadline_ms=round_.windows.commit_deadline_ms if round_ else 0,
            reveal_deadline_ms=round_.windows.reveal_deadline_ms if round_ else 0,
            extension_ms=round_.windows.extension_ms if round_ else 0,
            commit_count=len(round_.submissions.commits) if round_ else 0,
            reveal_count=len(round_.submissions.reveals) if round_ else 0,
            ticket_bits=round_.submissions.admission.ticket_bits if round_ else 0,
            recipe=round_.recipe if round_ else None,
            mean=round_.mean if round_ else None,
            storage_version=pool.storage_version,
            down_storage_nodes=self._get_down_storage_nodes(),
            is_paused=pool.is_paused,
            remaining_round_count=pool.remaining_round_count,
            waiting_for=round_.describe_delay() if round_ else pool.get_opening_blocker(),
            extensions=round_.windows.extensions if round_ else (),
            is_overdue=round_ is not None and round_.overdue_ms >= 0,
        )

    def get_opening(self) -> RoundOpening | None:
        """Return the opening of the open round."""
        return self._round.opening if self._round else None

    def get_challenge(self) -> RoundChallenge | None:
        """Return the seed and rules of the open round, once its commits have closed."""
        return self._round.challenge if self._round else None

    def get_disclosed_batches(self) -> dict[BatchPurpose, tuple[int, int]]:
        """Return (segment index, batch index) of each batch that the open round has disclosed."""
        return self._round.disclosed_batches if self._round else {}

    def get_feed(self, round_number: int, key: PublicKey, cursor: int) -> Feed:
        """Return the events of validator `key` from index `cursor` on."""
        if self._round is None or self._round.number != round_number:
            return Feed([], is_finished=round_number < self.pool.next_round_number)
        registry = self._round.registry
        validator = registry.indexes.get(key)
        events = [] if validator is None else registry.feeds[validator][cursor:]
        return Feed(events, is_finished=False)

    def pop_notified_validators(self) -> set[PublicKey]:
        """Return the validators whose feeds have grown since the last call."""
        if self._round is None:
            return set()
        registry = self._round.registry
        notified, registry.notified = registry.notified, set()
        return {registry.keys[validator] for validator in notified}

    def get_tree_view(self) -> TreeView | None:
        """Return the open round's tree once its commits close, else the last final round's."""
        if self._round is not None and self._round.phase is not Phase.COMMIT:
            return self._round.build_tree_view()
        return self._final_tree_view

    def _get_down_storage_nodes(self) -> tuple[str, ...]:
        return self.pool.storage_health.get_down_nodes(self.pool.parameters.storage_timeout_ms)

    def _get_status_key(self) -> tuple[object, ...]:
        pool, round_ = self.pool, self._round
        key = (pool.is_paused, pool.storage_version, self._get_down_storage_nodes())
        if round_ is None:
            return key
        progress = (round_.phase, round_.mean, round_.recipe)
        return (*key, round_.number, round_.windows.extension_ms, *progress)

    def _process_time(self, time_ms: int) -> None:
        elapsed_ms = max(0, time_ms - self.pool.time_ms)
        self.pool.time_ms += elapsed_ms
        # One tick of every gap counts as uptime, so a log that is always slow still ends rounds.
        is_outage = elapsed_ms > self.pool.parameters.outage_threshold_ms
        uptime_ms = self._get_idle_interval_ms() if is_outage else elapsed_ms
        self.pool.storage_health.add_elapsed_time(uptime_ms)
        if self._round is not None:
            self._round.process_time(uptime_ms, outage_ms=elapsed_ms - uptime_ms)

    def _get_idle_interval_ms(self) -> int:
        return max(1, self.pool.parameters.outage_threshold_ms // 4)

    def _process_entry(self, entry: entries.Entry) -> Outcome:
        match entry:
            case (
                entries.CommitEntry()
                | entries.RevealEntry()
                | entries.ReportEntry()
                | entries.SumEntry()
            ):
                return self.check_message(entry.message) or self._process_round_entry(entry)
            case entries.HeartbeatEntry() if entry.round_number >= self.pool.next_round_number:
                # The node counts as down, so no round with public seeds and batches finishes again.
                return Refusal(
                    ErrorCode.WRONG_ROUND,
                    f"{entry.node} has seen round {entry.round_number}, which has not opened: the "
                    "coordinators have lost their log; run `hearthline pool restore`",
                )
            case entries.HeartbeatEntry():
                if self._round is not None:
                    self._round.process_heartbeat(entry)
                health = self.pool.storage_health
                health.process_heartbeat(entry.node, entry.drained_ms, self.time_ms)
            case entries.ModelEntry():
                if any(len(sketch) != SKETCH_SIZE for sketch in entry.sketches):
                    return _MALFORMED_SKETCH
                if self._round is not None and self._round.number == entry.round_number:
                    self._round.process_model(entry)
            case entries.LeaveEntry():
                refusal = self.check_message(entry.message)
                return refusal or self.pool.retire_validator(entry.message.key)
            case entries.PayoutAddressEntry():
                pass
            case entries.AbandonRound():
                return self._abandon_round(entry)
            case _:
                if isinstance(entry, entries.SkipRounds):
                    self._discard_round(entry.next_round_number)
                return self.pool.process_operator_entry(entry)
        return None

    def _process_round_entry(
        self,
        entry: entries.CommitEntry | entries.RevealEntry | entries.ReportEntry | entries.SumEntry,
    ) -> Outcome:
        assert self._round is not None
        match entry:
            case entries.CommitEntry():
                return self._round.submissions.add_commit(entry.message)
            case entries.RevealEntry() if len(entry.sketch) == SKETCH_SIZE:
                return self._round.process_reveal(entry)
            case entries.ReportEntry():
                self._round.registry.process_report(entry.message)
            case entries.SumEntry() if len(entry.sketch) in (0, SKETCH_SIZE):
                self._round.registry.process_sum(entry)
            case _:
                return _MALFORMED_SKETCH
        return None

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
        round_.abandon(entry.reason)
        self.pool.is_paused = True
        return None

    def _discard_round(self, next_round_number: int) -> None:
        if self._round is not None and self._round.number < next_round_number:
            self.pool.used_batch_count += BATCHES_PER_ROUND - len(self._round.disclosed_batches)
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


def _is_step_search_running(round_: Round, now_ms: int) -> bool:
    """Return whether the scores are fixed and coordinators are idle until validators vote."""
    is_merged = round_.attempt is not None and round_.attempt.tree.is_complete
    return is_merged and now_ms >= round_.timeline_ms["merged"] + STEP_DISPATCH_MS
