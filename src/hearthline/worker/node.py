"""The standard worker: in every round, it trains as much of its shard as the deadline allows."""

import asyncio
import contextlib
import logging
import time
from collections.abc import Callable, Coroutine, Sequence
from pathlib import Path

from hearthline.client.accounts import describe_vetting, warn_about_missing_address
from hearthline.client.failover import cancel_task
from hearthline.model.kernels import set_thread_count
from hearthline.model.memory import keep_freed_memory
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.service import serve_application
from hearthline.timing import CHECK_INTERVAL_S, MAX_RETRY_DELAY_S
from hearthline.worker.api import RoundOutcome, Worker, join_pool
from hearthline.worker.earnings import describe_account
from hearthline.worker.monitoring import WorkerMonitor
from hearthline.worker.state import PENDING_FILE

MAX_FINALITY_WAIT_S = 60.0  # after the reveal deadline, for a worker that is asked to stop

_logger = logging.getLogger(__name__)


async def run_worker(
    urls: Sequence[str],
    directory: Path,
    *,
    cache_directory: Path | None = None,
    pool_id: Digest | None = None,
    device: str = "cpu",
    max_mbit: float | None = None,
    thread_count: int | None = None,
    listen: str | None = None,
    round_count: int | None = None,
    payout_address: str | None = None,
    stop_request: asyncio.Event | None = None,
) -> None:
    """Work for the pool at `urls` until cancelled, or until `round_count` submissions are final.

    `listen` ("host:port") serves health and metrics. `thread_count` defaults to torch's choice.
    Setting `stop_request` ends the call too, but only after a committed round.
    """
    keep_freed_memory()
    monitor, stop_request = WorkerMonitor(), stop_request or asyncio.Event()
    worker: Worker | None = None

    async def join_and_work() -> None:
        nonlocal worker
        async with contextlib.AsyncExitStack() as stack:
            if listen is not None:
                await stack.enter_async_context(serve_application(monitor.application, listen))
            if thread_count is not None:
                set_thread_count(thread_count)
            worker = await stack.enter_async_context(
                join_pool(
                    urls,
                    directory,
                    cache_directory=cache_directory,
                    pool_id=pool_id,
                    device=device,
                    max_mbit=max_mbit,
                )
            )
            monitor.track_earnings(lambda: worker.earnings)
            _logger.info(
                "key %s in %s has %s", worker.key, directory, describe_account(worker.earnings)
            )
            _logger.info("this key is %s", describe_vetting(worker.earnings))
            if payout_address is None:
                warn_about_missing_address(worker.earnings)
            rounds = _run_rounds(worker, monitor, round_count, stop_request)
            await _run_with_address(rounds, worker, payout_address, directory)

    work = asyncio.create_task(join_and_work())
    request = asyncio.create_task(stop_request.wait())
    try:
        await asyncio.wait([work, request], return_when=asyncio.FIRST_COMPLETED)
        if not work.done():
            await _finish_committed_round(work, directory, lambda: worker)
    finally:
        request.cancel()
        work.cancel()
        await asyncio.wait([work])
        if work.cancelled() and (directory / PENDING_FILE).exists():
            _logger.warning(
                "stopped in a committed round: unless its reveal was acknowledged, it is paid only "
                "if this worker starts again before the reveal deadline"
            )
    if not work.cancelled():
        work.result()


async def _run_with_address(
    rounds: Coroutine[None, None, None], worker: Worker, address: str | None, directory: Path
) -> None:
    """Run `rounds` while `address` is set. An invalid one ends them, but no committed round."""
    if address is None:
        return await rounds
    work, change = (
        asyncio.create_task(rounds),
        asyncio.create_task(worker.set_payout_address(address)),
    )
    try:
        await asyncio.wait([work, change], return_when=asyncio.FIRST_COMPLETED)
        if change.done() and change.exception():
            while not work.done() and (directory / PENDING_FILE).exists():
                await asyncio.wait([work], timeout=CHECK_INTERVAL_S)
            change.result()
        await work
    finally:
        if not change.done():
            _logger.warning("the payout address is not set; use `hearthline payout-address`")
        cancel_task(change)
        cancel_task(work)
        await asyncio.wait([work, change])


async def _finish_committed_round(
    work: asyncio.Task[None], directory: Path, get_worker: Callable[[], Worker | None]
) -> None:
    """Wait for `work` while it has a saved submission, and its round is not long overdue."""
    if not (directory / PENDING_FILE).exists():
        _logger.info("stopping; no update is committed")
        return
    _logger.info("finishing the committed round before stopping; SIGINT (Ctrl-C) stops at once")
    start_s = deadline_s = time.monotonic()
    while not work.done() and time.monotonic() < deadline_s + MAX_FINALITY_WAIT_S:
        await asyncio.wait([work], timeout=CHECK_INTERVAL_S)
        if worker := get_worker():
            deadline_s = max(start_s, worker.get_reveal_deadline_s())


async def _run_rounds(
    worker: Worker, monitor: WorkerMonitor, round_count: int | None, stop_request: asyncio.Event
) -> None:
    outcome_count = 0
    while outcome_count != round_count:
        monitor.record_activity("waiting")
        try:
            outcome = await worker.resume_submission()
            if outcome is None and stop_request.is_set():
                return
            outcome = outcome or await _run_round(worker, monitor)
        except OSError as error:
            _logger.warning("cannot use the disk; retrying: %s", error)
            await asyncio.sleep(MAX_RETRY_DELAY_S)
            continue
        except RefusedError as error:  # such as for rows of which no copy is intact
            if not (error.code.is_retryable or error.code is ErrorCode.NOT_FOUND):
                raise
            _logger.warning("cannot finish the round; continuing: %s", error)
            await asyncio.sleep(MAX_RETRY_DELAY_S)
            continue
        monitor.record_outcome(outcome, worker.earnings)
        outcome_count += 1


async def _run_round(worker: Worker, monitor: WorkerMonitor) -> RoundOutcome:
    training_round = await worker.wait_for_round()

    def record_step(sequence_count: int) -> bool:
        monitor.record_progress(training_round, sequence_count)
        return False

    monitor.record_progress(training_round, 0)
    update, sequence_count = await worker.train_update(training_round, record_step)
    monitor.record_progress(training_round, sequence_count, is_finished=True)
    return await worker.submit_update(training_round, update, sequence_count)
