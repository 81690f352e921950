"""Runs independent jobs on one base model at the same time, and reports their progress.

Threads inside one pass synchronize after every operation, thousands of times per pass. Separate
passes need no synchronization.
"""

import copy
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import CancelledError, Future, ThreadPoolExecutor, wait
from contextlib import contextmanager
from typing import Concatenate, ParamSpec, TypeVar

import torch

from hearthline.model.kernels import limit_thread_count
from hearthline.model.network import Network
from hearthline.timing import CHECK_INTERVAL_S

ParametersT = ParamSpec("ParametersT")
ResultT = TypeVar("ResultT")
ProgressCallback = Callable[[int, float], None]  # tokens through the model, and elapsed seconds

_THREAD_DIVISOR = 8  # trial passes are short, so they keep fewer threads busy than whole ones


def count_pass_threads(network: Network) -> int:
    """Return the most threads that speed up one short pass of `network`."""
    return max(1, network.max_thread_count // _THREAD_DIVISOR)


class JobRunner:
    """Gives each job a copy of `network` that shares its weights. Create it with `start_jobs`."""

    def __init__(
        self, network: Network, executor: ThreadPoolExecutor, report_progress: ProgressCallback
    ) -> None:
        self.cancellation = threading.Event()
        self._network = network
        self._executor = executor
        self._report_progress = report_progress
        self._copies: list[Network] = []
        self._start_s = time.monotonic()

    def submit_job(
        self,
        job: Callable[Concatenate[Network, ParametersT], ResultT],
        *arguments: ParametersT.args,
        **options: ParametersT.kwargs,
    ) -> Future[ResultT]:
        """Schedule `job(network, *arguments, **options)`."""
        model = self._network.model
        shared = {id(tensor): tensor for tensor in (*model.parameters(), *model.buffers())}
        network = copy.deepcopy(self._network, shared)
        network.token_count = 0
        network.model.register_forward_pre_hook(self._check_cancellation)
        self._copies.append(network)
        return self._executor.submit(job, network, *arguments, **options)

    def wait_for_result(self, future: Future[ResultT]) -> ResultT:
        """Return the result of `future`, and report the progress of all jobs meanwhile."""
        while wait([future], CHECK_INTERVAL_S).not_done:
            token_count = sum(network.token_count for network in self._copies)
            self._report_progress(token_count, time.monotonic() - self._start_s)
        return future.result()

    def _check_cancellation(self, *_: object) -> None:
        if self.cancellation.is_set():
            raise CancelledError


@contextmanager
def start_jobs(
    network: Network, max_job_count: int, report_progress: ProgressCallback
) -> Iterator[JobRunner]:
    """Divide torch's threads among concurrent jobs. On exit, jobs stop before their next pass."""
    job_count = min(max_job_count, torch.get_num_threads())
    thread_count = min(count_pass_threads(network), torch.get_num_threads() // job_count)
    with limit_thread_count(thread_count), ThreadPoolExecutor(job_count) as executor:
        runner = JobRunner(network, executor, report_progress)
        try:
            yield runner
        finally:
            runner.cancellation.set()
