"""Child processes that measure updates and losses, each with its own copy of a small model.

Threads do not help there: small operations spend their time on the GIL, and take it from the
downloads. A child also uses the processor's fastest kernels, since it never replays.
"""

import asyncio
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from typing import Any, TypeVar, TypeVarTuple

from hearthline.model import PINNED_KERNELS
from hearthline.model.kernels import set_thread_count
from hearthline.model.memory import keep_freed_memory
from hearthline.model.network import Network
from hearthline.model.scorer import RoundScorer
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.committees.tasks import UpdateRevealed
from hearthline.protocol.committees.votes import Row
from hearthline.protocol.tokens import Tokens

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")

MAX_PARAMETER_COUNT = 2**25  # of a model that is copied; a larger one has use for threads


def count_scoring_processes(network: Network, thread_count: int) -> int:
    """Return how many child processes a validator with `thread_count` cores starts."""
    is_small = sum(tensor.numel() for tensor in network.model.parameters()) <= MAX_PARAMETER_COUNT
    return thread_count if thread_count > 1 and is_small and network.device.type == "cpu" else 0


class ScoringProcesses:
    """Runs picklable functions in `process_count` children, and counts what they use."""

    def __init__(self, create_network: Callable[[], Network], process_count: int) -> None:
        self.token_count = 0
        self.cpu_s = 0.0
        context = multiprocessing.get_context("spawn")
        self._job_counts = {
            ProcessPoolExecutor(1, context, _initialize_child, (create_network,)): 0
            for _ in range(process_count)
        }

    def __len__(self) -> int:
        return len(self._job_counts)

    def close(self) -> None:
        """Cancel the queued jobs. Each child exits after its current one."""
        for executor in self._job_counts:
            executor.shutdown(wait=False, cancel_futures=True)

    async def run_job(
        self, function: Callable[[Network, *ArgumentTs], ResultT], *arguments: *ArgumentTs
    ) -> ResultT:
        """Call `function` with the network of the least busy child, and `arguments`."""
        executor = min(self._job_counts, key=self._job_counts.__getitem__)
        return await self._submit_job(executor, function, arguments)

    async def broadcast_job(
        self, function: Callable[[Network, *ArgumentTs], object], *arguments: *ArgumentTs
    ) -> None:
        """Call `function` in every child, before any later job."""
        jobs = (self._submit_job(executor, function, arguments) for executor in self._job_counts)
        await asyncio.gather(*jobs)

    async def _submit_job(
        self,
        executor: ProcessPoolExecutor,
        function: Callable[..., ResultT],
        arguments: tuple[Any, ...],
    ) -> ResultT:
        self._job_counts[executor] += 1
        try:
            future = executor.submit(_call_in_child, function, arguments)
            result, token_count, cpu_s = await asyncio.wrap_future(future)
        finally:
            self._job_counts[executor] -= 1
        self.token_count += token_count
        self.cpu_s += cpu_s
        return result


class _Child:
    """The state of a child process."""

    network: Network
    scorer: RoundScorer
    checked_rows: Tokens


def set_child_scorer(network: Network, build_scorer: Callable[..., RoundScorer]) -> None:
    """Build the scorer of `score_in_child`. `build_scorer` takes a network and `read_rows`."""
    _Child.scorer = build_scorer(network, read_rows=lambda indexes: _Child.checked_rows)


def score_in_child(_network: Network, update: UpdateRevealed, data: bytes, rows: Tokens) -> Row:
    """Return the measurement and the row check of `update`, whose selected rows are `rows`."""
    _Child.checked_rows = rows
    return score_update(_Child.scorer, update, data)


def score_update(scorer: RoundScorer, update: UpdateRevealed, data: Buffer) -> Row:
    """Return the measurement and the row check of the file `data` of `update`."""
    shard = update.shard
    return (*scorer.measure_update(shard, data), *scorer.check_rows(shard, data, update.check_seed))


def _initialize_child(create_network: Callable[[], Network]) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent handles Ctrl-C
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    for name in PINNED_KERNELS:
        os.environ.pop(name, None)
    keep_freed_memory()
    set_thread_count(1)
    _Child.network = create_network()


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(0)


def _call_in_child(
    function: Callable[..., ResultT], arguments: tuple[Any, ...]
) -> tuple[ResultT, int, float]:
    network = _Child.network
    token_count, cpu_s = network.token_count, time.process_time()
    result = function(network, *arguments)
    return result, network.token_count - token_count, time.process_time() - cpu_s
