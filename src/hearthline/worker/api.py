"""The worker API. The standard worker and custom training loops both use it."""

import asyncio
import itertools
import logging
import math
import secrets
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterable
from contextlib import AsyncExitStack, asynccontextmanager
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from hearthline.client.accounts import change_payout_address
from hearthline.client.authentication import save_pool
from hearthline.client.reservations import reserve_slot
from hearthline.client.retries import compute_backoff_s
from hearthline.model.adapter import Adapter, build_lora_config
from hearthline.model.network import load_base_model
from hearthline.model.training import count_public_sequences
from hearthline.pool.files import lock_directory, remove_temporary_files
from hearthline.protocol.crypto import Digest, get_public_key
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import Job, count_training_sequences
from hearthline.protocol.ledger.accounts import Account
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import Phase, RoundOpening
from hearthline.protocol.scoring.measurements import MIN_SEQUENCE_COUNT, ZeroReason
from hearthline.protocol.shards import Shard, compute_shard_indexes
from hearthline.protocol.tokens import Tokens
from hearthline.worker.connection import PoolConnection, check_upload_limit
from hearthline.worker.delivery import SubmissionSender
from hearthline.worker.earnings import EarningsTracker
from hearthline.worker.jobs import JobChangedError, WorkerJob, WorkerSpec
from hearthline.worker.restart import Delivery, resume_connection
from hearthline.worker.round import TrainingRound
from hearthline.worker.state import PendingSubmission, RoundOutcome, WorkerDirectory
from hearthline.worker.submission import sign_submission
from hearthline.worker.timing import StepTimer, compute_commit_margin_s

if TYPE_CHECKING:
    from peft import PeftModel

__all__ = ["JobChangedError", "RoundOutcome", "TrainingRound", "Worker", "join_pool"]

_NO_SLOT_CODES = (ErrorCode.POOL_FULL, ErrorCode.POOL_STOPPED, ErrorCode.COMMIT_LATE)
_SLOW_UPLINK_REASON = "the uplink is too slow, or --max-mbit too low"
_ADDRESS_RETRY_OFFSET = 7  # starts the backoff at about 5 s, since a whole launch may be waiting
_MAX_ADDRESS_DELAY_S = 600.0

_logger = logging.getLogger(__name__)


class Worker:
    """One key's membership in a pool. Create it with `join_pool`."""

    def __init__(
        self,
        connection: PoolConnection,
        directory: WorkerDirectory,
        earnings: EarningsTracker,
        job: WorkerJob,
        resumed_delivery: Delivery | None,
    ) -> None:
        self.key = get_public_key(directory.signing_key)
        self.pool_id = connection.pool.pool_id
        self._connection = connection
        self._coordinator = connection.coordinator
        self._home = connection.home
        self._directory = directory
        self._earnings = earnings
        self._job = job
        self._resumed_delivery = resumed_delivery
        self._last_round_number = 0
        self._last_step = 0  # of the round of the last submission
        self._peft_job: Job | None = None  # of the caller's model from `load_peft_model`

    @property
    def spec(self) -> WorkerSpec:
        """The model of the current job. `wait_for_round` follows the pool to its next job."""
        return self._job.spec

    @property
    def base_directory(self) -> Path:
        """The current job's base model, as a Hugging Face directory with verified files."""
        return self._job.base_directory

    @property
    def earnings(self) -> Account:
        """This key's totals after the last round that the worker followed; needs no request."""
        return self._earnings.account

    def load_peft_model(self) -> "PeftModel":
        """Return the base model in float32, without dropout, with the pool's adapter layers."""
        from peft import PeftModelForCausalLM  # the standard worker starts faster without PEFT

        model = PeftModelForCausalLM(
            load_base_model(self.base_directory), build_lora_config(self.spec)
        )
        self._peft_job = self._job.job
        return model.eval()

    def cancel_downloads(self) -> None:
        """Stop the downloads that run in the background."""
        self._job.models.cancel_download()

    async def get_account(self) -> Account:
        """Return this key's balance and its latest ledger entries."""
        return await self._coordinator.get_account(self.key)

    async def wait_for_round(self) -> TrainingRound:
        """Reserve a slot in the next round that leaves time to train and to upload.

        After `load_peft_model`, a new job raises `JobChangedError` once: load that model again.
        """
        await self.resume_submission()
        retry_count = 0
        while True:
            opening = await self._wait_for_opening()
            number = opening.round_number if opening else self._last_round_number + 1
            try:
                if opening is None:
                    await self._follow_job()
                    self._check_peft_job()
                    continue
                self._check_peft_job()
                result = await self._fetch_round(opening)
            except RefusedError as error:
                if error.code not in _NO_SLOT_CODES:
                    _logger.warning("round %d: cannot start; retrying: %s", number, error)
                    await asyncio.sleep(compute_backoff_s(retry_count := retry_count + 1))
                    await self._home.get_status()
                    continue
                result = f"it has no slot for this key ({error})"
            self._last_round_number = number
            if isinstance(result, TrainingRound):
                return result
            _logger.warning("round %d: skipped, because %s", number, result)
            if statement := await self._connection.wait_for_statement(number, self.key):
                await self._earnings.follow_statement(number, statement)

    async def train_update(
        self,
        training_round: TrainingRound,
        should_stop: Callable[[int], bool] = lambda sequence_count: False,
    ) -> tuple[NDArray[np.int16], int]:
        """Run the pool's procedure until time runs out; return the update and its sequence count.

        After each step, `should_stop` receives the count so far, on the training thread.
        """
        opening, tokens = training_round.opening, training_round.tokens
        cancellation, count = threading.Event(), 0

        def start_steps() -> Callable[[], bool]:
            return partial(finish_step, self._job.budget.start_steps(training_round.stop_time_s))

        def finish_step(timer: StepTimer) -> bool:
            nonlocal count
            count = min(len(tokens), count + opening.procedure.training_batch_size)
            is_finished = should_stop(count) or not timer.finish_step()
            return (is_finished and count >= MIN_SEQUENCE_COUNT) or cancellation.is_set()

        read_rows = self._job.assets.build_row_reader(opening.data)
        try:
            update = await asyncio.to_thread(
                self._job.builder.train_update, training_round, tokens, read_rows, start_steps
            )
        finally:
            cancellation.set()
        return update.values, update.sequence_count

    async def submit_update(
        self, training_round: TrainingRound, update: NDArray[np.int16], proof: int
    ) -> RoundOutcome:
        """Commit to `update`, reveal it, and return its outcome when the round is final.

        `proof` is the number of sequences that it was trained on, from the start of the shard.
        """
        start_s = time.monotonic()
        self._check_update(training_round, update, proof)
        self._check_not_pending()
        if proof < len(training_round.tokens):
            _logger.warning(
                "round %d: the shard was cut short at %d of %d sequences, which lowers the reward; "
                "training it whole needs a faster machine or a longer commit_window_ms",
                *(training_round.number, proof, len(training_round.tokens)),
            )
        opening, signing_key = training_round.opening, self._directory.signing_key
        read_rows = self._job.assets.build_row_reader(opening.data)
        data = await asyncio.to_thread(
            self._job.builder.build_file, training_round, update, proof, read_rows
        )
        self._check_not_pending()  # a concurrent call may have saved its salt meanwhile
        salt = secrets.token_hex(32)
        messages = sign_submission(signing_key, self.pool_id, opening, data, proof, salt=salt)
        pending = PendingSubmission(self.pool_id, messages, data)
        save_pool(self._directory.path, self._home.describe_pool())
        self._directory.save_pending(pending)
        self._job.uplink.record_update_size(len(data))
        self._job.budget.finish_file(start_s)
        self._earnings.add_commit(opening, proof)
        return await self._deliver_submission(pending)

    async def resume_submission(self) -> RoundOutcome | None:
        """Finish the submission that a crash or cancellation interrupted, if there is one."""
        pending = self._directory.load_pending(self.pool_id)
        if pending is None:
            return None
        _logger.info("round %d: resuming the saved submission", pending.round_number)
        return await self._deliver_submission(pending)

    async def check_machine(self, parameters: Parameters) -> None:
        """Raise unless this machine reproduces the pool's training, if `parameters` need that."""
        await self._job.check_machine(parameters, self._coordinator)

    async def set_payout_address(self, address: str) -> None:
        """Have this key's pay settled to `address`. A pool at its limits can take many rounds."""
        signing_key = self._directory.signing_key
        for retry_count in itertools.count():
            current = (await self.get_account()).payout_address
            if current is not None and current.address == address:
                return
            try:
                await change_payout_address(
                    self._coordinator, signing_key, address, is_optional=True
                )
                _logger.info("the payout address is now %s", address)
                return
            except RefusedError as error:
                if error.code not in (ErrorCode.OVERLOADED, ErrorCode.POOL_FULL):
                    raise
                if not retry_count:
                    _logger.warning("the payout address is not set yet; retrying: %s", error)
            delay_s = compute_backoff_s(retry_count + _ADDRESS_RETRY_OFFSET, _MAX_ADDRESS_DELAY_S)
            await asyncio.sleep(delay_s)

    def get_reveal_deadline_s(self) -> float:
        """Return the value of `time.monotonic()` at the last known reveal deadline."""
        status = self._home.latest_status
        return self._home.convert_to_local_s(status.reveal_deadline_ms if status else 0)

    def _check_not_pending(self) -> None:
        if pending := self._directory.load_pending(self.pool_id):
            raise HearthlineError(
                f"the submission of round {pending.round_number} is pending; call resume_submission"
            )

    def _check_update(
        self, training_round: TrainingRound, update: NDArray[np.int16], proof: int
    ) -> None:
        if update.dtype != np.int16 or update.shape != (self.spec.value_count,):
            raise HearthlineError(
                f"update is {update.dtype} with shape {update.shape}, "
                f"expected int16 with shape ({self.spec.value_count},); use compute_update"
            )
        max_count = len(training_round.tokens)
        min_count = min(MIN_SEQUENCE_COUNT, max_count)
        if not isinstance(proof, int) or not min_count <= proof <= max_count:
            raise HearthlineError(
                f"proof is {proof!r}, expected a sequence count from {min_count} to {max_count}; "
                "record only the first pass over the shard"
            )

    async def _deliver_submission(self, pending: PendingSubmission) -> RoundOutcome:
        sender = SubmissionSender(self._connection, self._job.models, pending)
        delivery, self._resumed_delivery = self._resumed_delivery, None
        outcome, statement = await (delivery or sender.run_until_final())
        self._last_step = outcome.header.step if outcome.header else 0
        self._directory.record_outcome(outcome)
        if statement is not None:
            await self._earnings.follow_statement(pending.round_number, statement)
        if outcome.zero_reason == ZeroReason.NOT_REVEALED:
            self._job.uplink.forget_rate()
        return outcome

    async def _follow_job(self) -> None:
        """Load the job of the latest status, before a reservation that could not be used."""
        status, parameters = await self._home.get_status(), await self._coordinator.get_parameters()
        if status.job_digest != self._job.job.digest:
            job = await self._coordinator.get_named_job(status, self._connection.pool.first_job)
            self._job, self._last_step = self._job.create_successor(job, parameters), 0
        await self._job.load_model()
        await self.check_machine(parameters)
        await self._home.get_status()

    def _check_peft_job(self) -> None:
        if self._peft_job not in (None, self._job.job):
            self._peft_job = None
            raise JobChangedError(
                f"the pool has started job {self._job.job.number} ({self.spec.name}); call "
                "load_peft_model again"
            )

    async def _wait_for_opening(self) -> RoundOpening | None:
        """Return the next opening, or None as soon as its job is not the loaded one."""
        # The last statement's status saves a request; `_fetch_round` checks that it is current.
        status = self._home.latest_status or await self._home.get_status()
        logged_cause = None
        while True:
            await self._earnings.follow_final_rounds(status)
            status = self._home.latest_status or status
            if status.job_digest != self._job.job.digest or not self._job.is_loaded:
                return None
            if status.phase is Phase.COMMIT and status.round_number > self._last_round_number:
                assert self._home.opening is not None
                return self._home.opening
            is_open = status.phase is not Phase.FINAL
            cause = f"round {status.round_number} to end" if is_open else status.waiting_for
            if cause and cause != logged_cause:
                _logger.info("waiting for %s", logged_cause := cause)
            status = await self._home.get_status(status.version)

    async def _fetch_round(self, opening: RoundOpening) -> TrainingRound | str:
        """Return the round with a reserved shard, or the reason to skip it."""
        is_late = self._home.get_pool_time_ms() > opening.deadlines.draw_deadline_ms
        await self._home.choose_home()
        # A reservation after the cutoff has no weight, so it precedes every check and download.
        # But one without an update costs the next round's weight.
        was_too_slow, signing_key = self._job.uplink.is_too_slow, self._directory.signing_key
        if was_too_slow and not await self._job.uplink.can_upload_update(opening.parameters):
            return _SLOW_UPLINK_REASON
        seed = await reserve_slot(self._home, signing_key, self.pool_id, opening)
        await self.check_machine(opening.parameters)
        if not (was_too_slow or await self._job.uplink.can_upload_update(opening.parameters)):
            return _SLOW_UPLINK_REASON
        adapter = await self._job.models.fetch_adapter(opening.model, self._last_step)
        shard = Shard(self.key, seed, opening.procedure.shard_sequence_count)
        indexes = compute_shard_indexes(shard, count_training_sequences(opening.data))
        tokens = await self._job.assets.fetch_rows(opening.data, indexes)
        tokens.flags.writeable = False  # the check before a submission relies on them
        # A worker that arrived in time would gain nothing by waiting for the next round.
        min_time_s = await self._estimate_min_work_s(opening, adapter, tokens) if is_late else 0
        if (time_left_s := await self._measure_time_left_s(opening)) <= min_time_s:
            return "its commit deadline is too close"
        stop_time_s = self._job.budget.start_round(time_left_s)
        return TrainingRound(self.spec, opening, self.key, adapter, tokens, stop_time_s)

    async def _estimate_min_work_s(
        self, opening: RoundOpening, adapter: Adapter, tokens: Tokens
    ) -> float:
        """Return the time that the shortest valid update of the shard `tokens` needs."""
        sequence_s = await asyncio.to_thread(
            self._job.builder.measure_sequence_time_s, adapter, tokens
        )
        batch_size = opening.procedure.training_batch_size
        sequence_count = min(len(tokens), math.ceil(MIN_SEQUENCE_COUNT / batch_size) * batch_size)
        setup_s = sequence_s * count_public_sequences(opening.procedure)
        return self._job.budget.estimate_work_s(setup_s, sequence_s * sequence_count)

    async def _measure_time_left_s(self, opening: RoundOpening) -> float:
        """Return the time until the commit of the round of `opening` must be sent."""
        # Just after an outage of the log, a node's cached status may lack the extension.
        is_late = self._home.get_pool_time_ms() > opening.deadlines.draw_deadline_ms
        status = await (self._home.get_current_status() if is_late else self._home.get_status())
        if (status.round_number, status.phase) != (opening.round_number, Phase.COMMIT):
            return 0.0
        remaining_s = (status.commit_deadline_ms - self._home.get_pool_time_ms()) / 1000
        return remaining_s - compute_commit_margin_s(opening.parameters.commit_window_ms)


@asynccontextmanager
async def join_pool(
    urls: str | Iterable[str],
    directory: Path | str,
    *,
    cache_directory: Path | str | None = None,
    pool_id: Digest | None = None,
    device: str = "cpu",
    max_mbit: float | None = None,
) -> AsyncIterator[Worker]:
    """Join the pool at `urls` with the key in `directory`, which is created on first use.

    The base model is downloaded into `cache_directory` and checked against the digests in its
    job. With `pool_id`, any other pool is refused. The library's passes run on `device`.
    `max_mbit` limits the uploads of updates.
    """
    check_upload_limit(max_mbit)
    urls = [url.strip() for url in urls.split(",")] if isinstance(urls, str) else list(urls)
    cache_directory = None if cache_directory is None else Path(cache_directory)
    state = WorkerDirectory(Path(directory))
    with lock_directory(state.path):
        remove_temporary_files(state.path)
        async with AsyncExitStack() as stack:
            connection, delivery = await resume_connection(stack, state, urls, pool_id, max_mbit)
            pool, coordinator, home = connection.pool, connection.coordinator, connection.home
            _logger.info("joined pool %s", pool.pool_id)
            status = await home.get_status()  # names the storage nodes that are down
            account = await coordinator.get_account(get_public_key(state.signing_key))
            last_number = state.read_last_round_number() or math.inf
            seen_losses = tuple(item for item in status.lost_rounds if item[1] < last_number)
            earnings = EarningsTracker(
                coordinator, account, replace(status, lost_rounds=seen_losses)
            )
            await earnings.follow_status(status)  # logs the restores since the last outcome
            parameters = await coordinator.get_parameters()
            named_job = await coordinator.get_named_job(status, pool.first_job)
            job = WorkerJob(named_job, parameters, home, cache_directory, device)
            stack.callback(job.models.cancel_download)
            if pending := state.load_pending(pool.pool_id):
                earnings.log_transfers(pending.round_number)
            else:
                await job.uplink.can_upload_update(parameters)
            await job.load_model()
            worker = Worker(connection, state, earnings, job, delivery)
            del job  # the worker frees its model when the next job starts
            stack.callback(worker.cancel_downloads)
            await worker.check_machine(parameters)
            yield worker
