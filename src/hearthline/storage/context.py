"""What all parts of a storage node share, including its view of the pool's status."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.storage import StorageClient
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.arithmetic.sketch import SketchKey
from hearthline.protocol.crypto import Signed, is_signature_valid
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.parameters import compute_write_quorum
from hearthline.protocol.records import Phase, Status
from hearthline.storage.store import BlobStore

ResultT = TypeVar("ResultT")


class NodeContext:
    """The identity, store, clients and latest status of the storage `node`."""

    def __init__(
        self,
        pool: PoolDirectory,
        node: StorageNode,
        store: BlobStore,
        coordinator: CoordinatorClient,
        peers: StorageClient,
    ) -> None:
        self.node = node
        self.name = node.name
        self.store = store
        self.coordinator = coordinator
        self.peers = peers
        self.genesis = pool.genesis
        self.operator_token = pool.operator_token
        self.parameters = pool.genesis.parameters
        self.velocity: BlobRef | None = None  # of the latest opening
        self.sketch_key = SketchKey(pool.secret)
        self._pool_id = pool.pool_id
        self._status: Status | None = None
        self._status_changed = asyncio.Event()
        self._tasks: set[asyncio.Task[Any]] = set()

    @property
    def status(self) -> Status:
        """The latest status. Until the first one arrives, this raises `unavailable`."""
        if self._status is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the node has not reached a coordinator yet")
        return self._status

    @property
    def final_round_number(self) -> int:
        """The number of the latest round that is over."""
        return self.status.final_round_number

    @property
    def write_quorum(self) -> int:
        """The number of fsynced copies that an acknowledgement needs."""
        return compute_write_quorum(self.parameters.replica_count, len(self.peers.urls))

    def check_signature(self, message: Signed[Any]) -> None:
        """Refuse `message` unless its key signed it for this pool."""
        if not is_signature_valid(self._pool_id, message):
            raise RefusedError(
                ErrorCode.BAD_SIGNATURE, f"key {message.key} did not sign this message for the pool"
            )

    async def follow_status(self) -> None:
        """Keep `status`, `parameters` and the list of peers current, until cancelled."""
        while True:
            previous = self._status
            status = await self.coordinator.get_status(previous.version if previous else None)
            if previous is not None and status.version == previous.version:
                continue
            await self.peers.follow_status(status, self.coordinator)
            if status.phase is Phase.FINAL:
                self.parameters = await self.coordinator.get_parameters()
            elif previous is None or previous.round_number != status.round_number:
                opening = await self.coordinator.get_opening(status.round_number)
                self.parameters, self.velocity = opening.parameters, opening.velocity
            self._status = status
            self._status_changed.set()
            self._status_changed = asyncio.Event()

    async def wait_for_status(
        self, predicate: Callable[[Status], object] = bool, timeout_s: float | None = None
    ) -> None:
        """Wait until there is a status that satisfies `predicate`, or for `timeout_s`."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while self._status is None or not predicate(self._status):
                    await self._status_changed.wait()

    async def wait_for_change(self, version: int, timeout_s: float | None = None) -> None:
        """Wait until the status version exceeds `version`, or for `timeout_s`."""
        await self.wait_for_status(lambda status: status.version > version, timeout_s)

    def start_task(self, coroutine: Coroutine[Any, Any, ResultT]) -> asyncio.Task[ResultT]:
        """Run `coroutine` independently of any request. Only a caller sees its refusal."""
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)
        return task

    async def cancel_tasks(self) -> None:
        """Cancel all tasks from `start_task` and wait for them."""
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        with contextlib.suppress(RefusedError, asyncio.CancelledError):
            task.result()  # the event loop logs any other exception
