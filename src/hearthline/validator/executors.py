"""Executors of model jobs: a thread, or a child process with its own copy of a small model.

Threads do not help a small model: its operations spend their time on the GIL, and take it from the
downloads. A child also uses the processor's fastest kernels, since it never replays.
"""

import asyncio
import contextlib
import gc
import logging
import multiprocessing
import os
import pickle
import signal
import threading
import time
from collections.abc import Awaitable, Callable
from concurrent.futures import Executor, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from functools import partial
from typing import Any, TypeVar, TypeVarTuple

from hearthline.model import PINNED_KERNELS
from hearthline.model.kernels import set_thread_count
from hearthline.model.memory import keep_freed_memory, release_freed_memory
from hearthline.model.network import Network
from hearthline.model.scorer import UpdateScorer
from hearthline.protocol.errors import HearthlineError
from hearthline.validator.child_process import ChildProcess

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")
ScorerFactory = Callable[[Network], UpdateScorer]

_MIN_SHARED_SIZE = 2**25  # bytes through which a job's arrays reach a child; others use its pipe
_ALIGNMENT = 64

_logger = logging.getLogger(__name__)


class _ModelState:
    """What the jobs of one executor share."""

    def __init__(self, network: Network) -> None:
        self.network = network
        self.scorer: UpdateScorer | None = None

    def call_with_network(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        return function(self.network, *arguments)

    def call_with_scorer(self, function: Callable[..., ResultT], *arguments: object) -> ResultT:
        return function(self.scorer, *arguments)

    def set_scorer(self, create_scorer: ScorerFactory) -> None:
        self.scorer = create_scorer(self.network)

    def release_memory(self) -> None:
        self.scorer = None
        self.network.clear_factors()
        release_freed_memory()


class ModelExecutor:
    """Runs one job at a time on `network`, in a thread. Cancellation stops no started job."""

    def __init__(self, network: Network, thread_count: int) -> None:
        self.child_token_count = 0
        self.child_cpu_s = 0.0
        self._state = _ModelState(network)
        self._thread_count = thread_count
        self._executor = self._create_executor()
        self._lock = asyncio.Lock()
        self._scorer_factory: ScorerFactory | None = None

    def close(self) -> None:
        """Accept no further job. A child exits after its current one."""
        self._executor.shutdown(wait=False, cancel_futures=True)

    async def call_with_network(
        self, function: Callable[[Network, *ArgumentTs], ResultT], *arguments: *ArgumentTs
    ) -> ResultT:
        """Call the picklable `function` with the network and `arguments`."""
        result: ResultT = await self._start_job(None, function, *arguments)
        return result

    async def call_with_scorer(
        self,
        create_scorer: ScorerFactory,
        function: Callable[[UpdateScorer, *ArgumentTs], ResultT],
        *arguments: *ArgumentTs,
    ) -> ResultT:
        """Call `function` with the result of `create_scorer`, which is kept for later calls."""
        result: ResultT = await self._start_job(create_scorer, function, *arguments)
        return result

    async def release_memory(self) -> None:
        """Free the scorer, and return unused memory to the operating system."""
        async with self._lock:
            self._scorer_factory = None
            with contextlib.suppress(BrokenProcessPool):  # the next job replaces the process
                await self._call_method(_ModelState.release_memory)

    async def _start_job(self, create_scorer: ScorerFactory | None, *call: object) -> Any:
        def finish_job(job: asyncio.Task[Any]) -> None:
            self._lock.release()
            if not job.cancelled():
                job.exception()  # nobody else retrieves it after a cancellation

        await self._lock.acquire()
        job = asyncio.create_task(self._run_job(create_scorer, *call))
        job.add_done_callback(finish_job)
        return await asyncio.shield(job)

    async def _run_job(self, create_scorer: ScorerFactory | None, *call: object) -> Any:
        if create_scorer is None:
            return await self._call_method(_ModelState.call_with_network, *call)
        if create_scorer is not self._scorer_factory:
            await self._call_method(_ModelState.set_scorer, create_scorer)
            self._scorer_factory = create_scorer
        return await self._call_method(_ModelState.call_with_scorer, *call)

    def _create_executor(self) -> Executor:
        return ThreadPoolExecutor(1, initializer=set_thread_count, initargs=(self._thread_count,))

    async def _call_method(self, method: Callable[..., Any], *arguments: object) -> Any:
        return await asyncio.wrap_future(self._executor.submit(method, self._state, *arguments))


class ChildExecutor(ModelExecutor):
    """Runs the jobs in a child process, which is replaced if it dies."""

    def __init__(
        self,
        network: Network,
        create_network: Callable[[], Network],
        fetch_base_files: Callable[[], Awaitable[object]] | None = None,
    ) -> None:
        self._fetch_base_files = fetch_base_files
        self._create_network = create_network
        self._shared = multiprocessing.RawArray(
            "B", max(_MIN_SHARED_SIZE, 5 * network.spec.value_count)
        )
        super().__init__(network, 1)

    def _create_executor(self) -> Executor:
        return ChildProcess(partial(_initialize_child, self._create_network, self._shared))

    async def _run_job(self, create_scorer: ScorerFactory | None, *call: object) -> Any:
        try:
            return await super()._run_job(create_scorer, *call)
        except BrokenProcessPool:
            _logger.warning("a scoring process has died, perhaps for lack of memory; replacing it")
            if self._fetch_base_files is not None:  # the cache may have been cleaned
                await self._fetch_base_files()
            self._executor, self._scorer_factory = self._create_executor(), None
        try:
            return await super()._run_job(create_scorer, *call)
        except BrokenProcessPool:
            message = "a scoring process and its replacement died; add memory or lower --threads"
            raise HearthlineError(message) from None

    async def _call_method(self, method: Callable[..., Any], *arguments: object) -> Any:
        shared = memoryview(self._shared).cast("B")
        spans: list[slice] = []

        def needs_pipe(buffer: pickle.PickleBuffer) -> bool:
            start = -(-spans[-1].stop // _ALIGNMENT) * _ALIGNMENT if spans else 0
            span = slice(start, start + buffer.raw().nbytes)
            if span.stop > len(shared) or method is _ModelState.set_scorer:  # it keeps its arrays
                return True
            shared[span] = buffer.raw()
            spans.append(span)
            return False

        call = pickle.dumps((method, arguments), 5, buffer_callback=needs_pipe)
        future = self._executor.submit(_call_in_child, call, spans)
        result, token_count, cpu_s = await asyncio.wrap_future(future)
        self.child_token_count += token_count
        self.child_cpu_s += cpu_s
        return result


class _Child:
    """The globals of a child process."""

    state: _ModelState
    shared: memoryview


def _initialize_child(create_network: Callable[[], Network], shared: Any) -> None:
    signal.signal(signal.SIGINT, signal.SIG_IGN)  # the parent handles Ctrl-C
    threading.Thread(target=_exit_with_parent, daemon=True).start()
    for name in PINNED_KERNELS:
        os.environ.pop(name, None)
    keep_freed_memory()
    set_thread_count(1)
    _Child.state, _Child.shared = _ModelState(create_network()), memoryview(shared).cast("B")
    gc.freeze()  # full collections then skip the imported modules


def _exit_with_parent() -> None:
    if parent := multiprocessing.parent_process():
        parent.join()
        os._exit(0)


def _call_in_child(call: bytes, spans: list[slice]) -> tuple[Any, int, float]:
    network = _Child.state.network
    token_count, cpu_s = network.token_count, time.process_time()
    method, arguments = pickle.loads(call, buffers=[_Child.shared[span] for span in spans])
    result = method(_Child.state, *arguments)
    return result, network.token_count - token_count, time.process_time() - cpu_s
