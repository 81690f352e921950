"""The threads that run the model for a round's tasks, its updates and replays."""

import asyncio
import copy
import itertools
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import TypeVar, TypeVarTuple

import numpy as np

from hearthline.model.adapter import Adapter
from hearthline.model.kernels import initialize_thread
from hearthline.model.network import Network, count_targets, quantize_loss
from hearthline.protocol.tokens import Tokens

ResultT = TypeVar("ResultT")
ArgumentTs = TypeVarTuple("ArgumentTs")


class _ReplayCancelledError(Exception):
    """Unwinds the replay thread."""


def _copy_network(network: Network) -> Network:
    """Return a copy that shares the weights of `network`."""
    weights = itertools.chain(network.model.parameters(), network.model.buffers())
    network = copy.deepcopy(network, {id(tensor): tensor for tensor in weights})
    network.token_count = 0
    return network


class ModelThreads:
    """Runs tasks on `network`, and replays on a copy that shares its weights.

    A replay pauses before each layer while a task is queued or running, so no task waits for it.
    If the layers are too small to keep `thread_count` threads busy, each measures its own updates.
    """

    def __init__(self, network: Network, thread_count: int) -> None:
        self.network = network
        self._replay_network = _copy_network(network)
        for layer, *_ in self._replay_network.layers:
            layer.register_forward_pre_hook(self._wait_until_idle)
        self._task_executor, self._replay_executor = (
            ThreadPoolExecutor(1, initializer=initialize_thread, initargs=(thread_count,))
            for _ in range(2)
        )
        self.update_thread_count = thread_count if thread_count >= network.max_thread_count else 1
        self._update_executor = self._task_executor
        self._update_networks: dict[int, Network] = {}  # by thread ID
        if self.update_thread_count > 1:
            copies = [_copy_network(network) for _ in range(thread_count)]
            self._update_executor = ThreadPoolExecutor(
                thread_count, initializer=self._initialize_update_thread, initargs=(copies,)
            )
        self._changed = threading.Condition()
        self._pause_count = 0
        self._cancellation = threading.Event()  # of the running replay

    @property
    def token_count(self) -> int:
        """The tokens through the model on all threads."""
        networks = (self.network, self._replay_network, *self._update_networks.values())
        return sum(network.token_count for network in networks)

    def close(self) -> None:
        """Cancel all work without waiting, since a thread may be waiting for the event loop."""
        self._cancel_replay(self._cancellation)
        for executor in (self._task_executor, self._update_executor, self._replay_executor):
            executor.shutdown(wait=False, cancel_futures=True)

    def change_pause_count(self, change: int) -> None:
        """Add `change` to the number of reasons for which replays pause."""
        with self._changed:
            self._pause_count += change
            self._changed.notify()

    async def run_task(
        self, function: Callable[[*ArgumentTs], ResultT], *arguments: *ArgumentTs
    ) -> ResultT:
        """Run `function` on the only thread that may use `network`."""
        return await self._run_before_replays(self._task_executor, lambda: function(*arguments))

    async def run_measurement(self, function: Callable[[Network], ResultT]) -> ResultT:
        """Run `function` with the network of one of `update_thread_count` threads."""
        return await self._run_before_replays(
            self._update_executor,
            lambda: function(self._update_networks.get(threading.get_ident(), self.network)),
        )

    async def compute_loss(self, adapter: Adapter, tokens: Tokens) -> int:
        """Return `Network.compute_loss`, with the rows divided among the update threads."""

        def compute_total_loss(rows: Tokens, network: Network) -> float:
            factors = network.merge_adapter(network.load_vector(adapter))
            return network.compute_mean_loss(factors, rows) * count_targets(rows)

        parts = np.array_split(tokens, min(len(tokens), self.update_thread_count))
        jobs = (self.run_measurement(partial(compute_total_loss, rows)) for rows in parts)
        return quantize_loss(sum(await asyncio.gather(*jobs)) / count_targets(tokens))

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

    async def _run_before_replays(
        self, executor: ThreadPoolExecutor, function: Callable[[], ResultT]
    ) -> ResultT:
        self.change_pause_count(1)
        future = executor.submit(function)
        future.add_done_callback(lambda _: self.change_pause_count(-1))
        return await asyncio.wrap_future(future)

    def _initialize_update_thread(self, unused_networks: list[Network]) -> None:
        initialize_thread(1)
        self._update_networks[threading.get_ident()] = unused_networks.pop()

    def _cancel_replay(self, cancellation: threading.Event) -> None:
        cancellation.set()
        self.change_pause_count(0)

    def _wait_until_idle(self, *_: object) -> None:
        with self._changed:
            self._changed.wait_for(lambda: not self._pause_count or self._cancellation.is_set())
        if self._cancellation.is_set():
            raise _ReplayCancelledError
