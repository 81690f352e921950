"""Schedules the model: a round's jobs by priority, and replays in the time that remains."""

import asyncio
import contextlib
import copy
import enum
import gc
import heapq
import itertools
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from hearthline.model.kernels import set_thread_count
from hearthline.model.memory import release_freed_memory
from hearthline.model.network import Network
from hearthline.validator.executors import ChildExecutor, ModelExecutor

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")

_REPLAY_IDLE_S = 3.0  # after which the memory of replays is released


class JobPriority(enum.IntEnum):
    """The order in which waiting jobs get an executor."""

    VOTE = 0
    SLICE = 1
    ARRIVAL = 2  # the row gradients of a revealed update
    BASELINE = 3  # the loss of a step, which must not delay a report
    REPEAT = 4  # another validator's row check, for which no round waits long
    PRECOMPUTATION = 5


_Waiter = tuple[JobPriority, int, int, asyncio.Future[ModelExecutor]]  # with rank and sequence


class _ReplayCancelledError(Exception):
    """Unwinds the replay thread."""


class ModelThreads:
    """Runs jobs on `executors`, and replays on a copy of `network` that shares its weights.

    A replay pauses before each layer while a job is queued or running, so no job waits for it.
    """

    def __init__(
        self,
        network: Network,
        thread_count: int,
        create_network: Callable[[], Network] | None = None,
        fetch_base_files: Callable[[], Awaitable[object]] | None = None,
    ) -> None:
        """With the picklable `create_network`, a small model gets one process per thread."""
        self.executors: list[ModelExecutor]
        if create_network and thread_count > 1 and network.is_small:
            self.executors = [
                ChildExecutor(network, create_network, fetch_base_files)
                for _ in range(thread_count)
            ]
            thread_count = 1
        else:
            self.executors = [ModelExecutor(network, thread_count)]
        self.earlier_job_token_count = 0  # of the replays on other networks
        self._network = network
        self._idle_executors = list(self.executors)
        self._waiters: list[_Waiter] = []  # a heap
        self._sequence_numbers = itertools.count()
        weights = itertools.chain(network.model.parameters(), network.model.buffers())
        self._replay_network = copy.deepcopy(network, {id(tensor): tensor for tensor in weights})
        self.add_pause_hooks(self._replay_network)
        self._replay_executor = ThreadPoolExecutor(
            1, initializer=set_thread_count, initargs=(thread_count,)
        )
        self._changed = threading.Condition()
        self._pause_count = 0
        self._cancellation = threading.Event()  # of the running replay
        self._release_timer: asyncio.TimerHandle | None = None

    @property
    def token_count(self) -> int:
        """The tokens through the model, for every purpose."""
        own_count = self._network.token_count + self.replay_token_count
        return own_count + sum(executor.child_token_count for executor in self.executors)

    @property
    def replay_token_count(self) -> int:
        """The part of `token_count` that replays have used."""
        return self._replay_network.token_count + self.earlier_job_token_count

    @property
    def cpu_s(self) -> float:
        """The CPU time of this process and of its children's jobs."""
        return time.process_time() + sum(executor.child_cpu_s for executor in self.executors)

    def add_pause_hooks(self, network: Network) -> None:
        """Make the passes of `network` in `run_replay` pause and stop like any other replay."""
        for layer, *_ in network.layers:
            layer.register_forward_pre_hook(self._wait_until_idle)

    def close(self) -> None:
        """Cancel all work without waiting, since a thread may be waiting for the event loop."""
        self._cancel_replay(self._cancellation)
        self._cancel_release()
        self._replay_executor.shutdown(wait=False, cancel_futures=True)
        for executor in self.executors:
            executor.close()

    async def release_memory(self) -> None:
        """Return what finished work has used to the operating system."""
        gc.collect()  # the tasks of a round form reference cycles
        await asyncio.gather(*(executor.release_memory() for executor in self.executors))
        await asyncio.to_thread(release_freed_memory)

    def change_pause_count(self, change: int) -> None:
        """Add `change` to the number of reasons for which replays pause."""
        with self._changed:
            self._pause_count += change
            self._changed.notify()

    @contextlib.contextmanager
    def pause_replays(self) -> Iterator[None]:
        """Run no replay inside the block."""
        self.change_pause_count(1)
        try:
            yield
        finally:
            self.change_pause_count(-1)

    @contextlib.asynccontextmanager
    async def reserve_executor(
        self, priority: JobPriority, rank: int = 0
    ) -> AsyncIterator[ModelExecutor]:
        """Wait for an executor, in the order of `priority`, then of `rank`, then of the calls."""
        waiter: asyncio.Future[ModelExecutor] = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiters, (priority, rank, next(self._sequence_numbers), waiter))
        with self.pause_replays():
            try:
                self._assign_executors()
                yield await waiter
            finally:
                if not (waiter.cancel() or waiter.cancelled()):
                    self._idle_executors.append(waiter.result())
                    self._assign_executors()

    async def run_job(
        self,
        function: Callable[[Network, *ArgumentTs], ResultT],
        *arguments: *ArgumentTs,
        priority: JobPriority = JobPriority.VOTE,
        rank: int = 0,
    ) -> ResultT:
        """Call the picklable `function` with a network, by default ahead of the backlog."""
        async with self.reserve_executor(priority, rank) as executor:
            return await executor.call_with_network(function, *arguments)

    async def run_replay(self, function: Callable[[Network], ResultT]) -> ResultT:
        """Run `function` with the replay network. Cancellation stops it at the next layer."""
        cancellation = threading.Event()

        def run_function() -> ResultT:
            self._cancellation = cancellation
            return function(self._replay_network)

        self._cancel_release()
        try:
            return await asyncio.wrap_future(self._replay_executor.submit(run_function))
        finally:
            self._cancel_replay(cancellation)
            self._cancel_release()
            loop = asyncio.get_running_loop()
            self._release_timer = loop.call_later(_REPLAY_IDLE_S, self._release_replay_memory)

    def _cancel_release(self) -> None:
        if self._release_timer is not None:
            self._release_timer.cancel()

    def _release_replay_memory(self) -> None:
        if not self._pause_count:  # otherwise a round is busy, and reuses the memory
            with contextlib.suppress(RuntimeError):  # it is shut down
                self._replay_executor.submit(self._replay_network.clear_factors)
                self._replay_executor.submit(release_freed_memory)

    def _assign_executors(self) -> None:
        while self._idle_executors and self._waiters:
            if not (waiter := heapq.heappop(self._waiters)[-1]).done():
                waiter.set_result(self._idle_executors.pop())

    def _cancel_replay(self, cancellation: threading.Event) -> None:
        cancellation.set()
        self.change_pause_count(0)

    def _wait_until_idle(self, *_: object) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._pause_count or self._cancellation.is_set())
        if self._cancellation.is_set():
            raise _ReplayCancelledError
