"""The threads that run the model: one for a round's tasks, and one for replays, which yields."""

import asyncio
import copy
import itertools
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from hearthline.model.kernels import set_thread_count
from hearthline.model.network import Network
from hearthline.validator.processes import ScoringProcesses, count_scoring_processes

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")


class _ReplayCancelledError(Exception):
    """Unwinds the replay thread."""


class ModelThreads:
    """Runs tasks on `network`, and replays on a copy that shares its weights.

    A replay pauses before each layer while a task is queued or running, so no task waits for it.
    """

    def __init__(
        self,
        network: Network,
        thread_count: int,
        create_network: Callable[[], Network] | None = None,
    ) -> None:
        """With the picklable `create_network`, a small model's jobs run in `processes`."""
        self.network = network
        self.processes: ScoringProcesses | None = None
        if create_network and (process_count := count_scoring_processes(network, thread_count)):
            self.processes, thread_count = ScoringProcesses(create_network, process_count), 1
        weights = itertools.chain(network.model.parameters(), network.model.buffers())
        self._replay_network = copy.deepcopy(network, {id(tensor): tensor for tensor in weights})
        for layer, *_ in self._replay_network.layers:
            layer.register_forward_pre_hook(self._wait_until_idle)
        self._task_executor, self._replay_executor = (
            ThreadPoolExecutor(1, initializer=set_thread_count, initargs=(thread_count,))
            for _ in range(2)
        )
        self._changed = threading.Condition()
        self._pause_count = 0
        self._cancellation = threading.Event()  # of the running replay

    @property
    def token_count(self) -> int:
        """The tokens through the model on both threads and in `processes`."""
        own_count = self.network.token_count + self._replay_network.token_count
        return own_count + (self.processes.token_count if self.processes else 0)

    @property
    def cpu_s(self) -> float:
        """The CPU time of this process and of the jobs of `processes`."""
        return time.process_time() + (self.processes.cpu_s if self.processes else 0)

    def close(self) -> None:
        """Cancel all work without waiting, since a thread may be waiting for the event loop."""
        self._cancel_replay(self._cancellation)
        for executor in (self._task_executor, self._replay_executor):
            executor.shutdown(wait=False, cancel_futures=True)
        if self.processes:
            self.processes.close()

    def change_pause_count(self, change: int) -> None:
        """Add `change` to the number of reasons for which replays pause."""
        with self._changed:
            self._pause_count += change
            self._changed.notify()

    async def run_task(
        self, function: Callable[[*ArgumentTs], ResultT], *arguments: *ArgumentTs
    ) -> ResultT:
        """Run `function` on the only thread that may use `network`."""
        self.change_pause_count(1)
        future = self._task_executor.submit(function, *arguments)
        future.add_done_callback(lambda _: self.change_pause_count(-1))
        return await asyncio.wrap_future(future)

    async def run_job(
        self, function: Callable[[Network, *ArgumentTs], ResultT], *arguments: *ArgumentTs
    ) -> ResultT:
        """Call the picklable `function` with a network: in a child process, if there are any."""
        if not self.processes:
            return await self.run_task(lambda: function(self.network, *arguments))
        self.change_pause_count(1)
        try:
            return await self.processes.run_job(function, *arguments)
        finally:
            self.change_pause_count(-1)

    async def run_replay(self, function: Callable[[Network], ResultT]) -> ResultT:
        """Run `function` with the replay network. Cancellation stops it at the next layer."""
        cancellation = threading.Event()

        def run_function() -> ResultT:
            self._cancellation = cancellation
            return function(self._replay_network)

        try:
            return await asyncio.wrap_future(self._replay_executor.submit(run_function))
        finally:
            self._cancel_replay(cancellation)

    def _cancel_replay(self, cancellation: threading.Event) -> None:
        cancellation.set()
        self.change_pause_count(0)

    def _wait_until_idle(self, *_: object) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._pause_count or self._cancellation.is_set())
        if self._cancellation.is_set():
            raise _ReplayCancelledError
