"""The standard worker: in every round, it trains as much of its shard as the deadline allows."""

import asyncio
import contextlib
import logging
import threading
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from hearthline.client.accounts import warn_about_missing_address
from hearthline.client.retries import RETRY_DELAY_S
from hearthline.model.network import Network, set_thread_count
from hearthline.model.training import train_update
from hearthline.protocol.crypto import Digest
from hearthline.service import serve_application
from hearthline.worker.api import RoundOutcome, Worker, join_pool
from hearthline.worker.monitoring import WorkerMonitor
from hearthline.worker.round import StepTimer, TrainingRound

_logger = logging.getLogger(__name__)


async def run_worker(
    urls: Sequence[str],
    directory: Path,
    *,
    cache_directory: Path | None = None,
    pool_id: Digest | None = None,
    device: str = "cpu",
    thread_count: int | None = None,
    listen: str | None = None,
    round_count: int | None = None,
) -> None:
    """Work for the pool at `urls` until cancelled, or until `round_count` submissions are final.

    `listen` ("host:port") serves health and metrics. `thread_count` defaults to torch's choice.
    """
    monitor = WorkerMonitor()
    async with contextlib.AsyncExitStack() as stack:
        if listen is not None:
            await stack.enter_async_context(serve_application(monitor.application, listen))
        worker = await stack.enter_async_context(
            join_pool(urls, directory, cache_directory=cache_directory, pool_id=pool_id)
        )
        account = await worker.get_account()
        balance = account.balance
        monitor.record_balance(balance)
        _logger.info("key %s in %s has balance %s", worker.key, directory, f"{balance:,}")
        warn_about_missing_address(account)
        if thread_count is not None:
            set_thread_count(thread_count)
        network = Network(worker.spec, worker.base_directory, device=device)
        outcome_count = 0
        while outcome_count != round_count:
            monitor.record_activity("waiting")
            try:
                outcome = await worker.resume_submission()
                outcome = outcome or await _run_round(worker, network, monitor)
            except OSError as error:
                _logger.warning("cannot use the disk; retrying: %s", error)
                await asyncio.sleep(RETRY_DELAY_S)
                continue
            if outcome.round_number > account.last_round:
                balance += outcome.reward
            monitor.record_outcome(outcome, balance)
            outcome_count += 1


async def _run_round(worker: Worker, network: Network, monitor: WorkerMonitor) -> RoundOutcome:
    training_round = await worker.wait_for_round()
    cancellation = threading.Event()
    try:
        values, proof = await asyncio.to_thread(
            _train_until_deadline, network, training_round, monitor, cancellation
        )
    finally:
        cancellation.set()
    return await worker.submit_update(training_round, values, proof)


def _train_until_deadline(
    network: Network,
    training_round: TrainingRound,
    monitor: WorkerMonitor,
    cancellation: threading.Event,
) -> tuple[NDArray[np.int16], NDArray[np.uint8]]:
    opening, shard = training_round.opening, training_round.shard
    timer = StepTimer(training_round.stop_time_s)
    sequence_count = 0

    def should_stop() -> bool:
        nonlocal sequence_count
        sequence_count = min(len(shard), sequence_count + network.spec.training_batch_size)
        monitor.record_progress(training_round, sequence_count)
        return not timer.finish_step() or cancellation.is_set()

    monitor.record_progress(training_round, 0)
    values, proof = train_update(
        network,
        training_round.adapter,
        shard,
        opening.shard_seed,
        training_round.key,
        opening.reference.max_update_norm,
        should_stop,
    )
    monitor.record_progress(training_round, len(proof), is_finished=True)
    return values, proof
