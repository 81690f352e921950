"""What all parts of a storage node share, including its view of the pool's status."""

import asyncio
import contextlib
import logging
from collections.abc import Callable, Coroutine
from typing import Any, NamedTuple, TypeVar

import msgspec

from hearthline.client.concurrency import Notifier
from hearthline.client.coordinator import CoordinatorClient, Outcome
from hearthline.client.storage import StorageClient
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.arithmetic.tensors import build_update_header
from hearthline.protocol.crypto import PublicKey, Seed, Signed, is_signature_valid
from hearthline.protocol.entries import RevealEntry, StorageEntry
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec
from hearthline.protocol.messages import Commit, Receipt, Reveal, compute_commitment
from hearthline.protocol.parameters import Parameters, compute_write_quorum
from hearthline.protocol.records import Phase, RoundOpening, Status, StorageKeys
from hearthline.protocol.rounds.submissions import match_reveal
from hearthline.storage.store import BlobKind, BlobStore, Location

ResultT = TypeVar("ResultT")

RESERVED_MODEL_COUNT = 4  # a disk with less free space than this many models is full

_logger = logging.getLogger(__name__)


class RoundSeeds(NamedTuple):
    """The seeds of the linear functions of one round's uploads."""

    checksum: Seed  # secret
    challenge: Seed
    screened_workers: frozenset[PublicKey]


class NodeContext:
    """The store, clients and latest status of the storage node `name`."""

    def __init__(
        self,
        pool: PoolDirectory,
        name: str,
        store: BlobStore,
        coordinator: CoordinatorClient,
        peers: StorageClient,
    ) -> None:
        self.name = name
        self.pool_id = pool.pool_id
        self.genesis = pool.genesis
        self.job = pool.first_job  # that of `status`
        self.store = store
        self.coordinator = coordinator
        self.peers = peers
        self.parameters = pool.config.parameters
        # Only these permit a deletion: between rounds, `parameters` are those of the next one.
        self.opened_parameters: Parameters | None = None  # of the latest round, unless it is lost
        self.opening: RoundOpening | None = None  # of the latest round that the node saw open
        self.velocity: BlobRef | None = None  # with which the latest round opened
        self.build_lock = asyncio.Lock()  # held while the node builds a model
        self.is_build_awaited = False  # the node is to log or to hold the model that it builds
        self.unrevealed_commits: dict[PublicKey, Commit] = {}  # logged through this node
        self._keys: StorageKeys | None = None
        self._seeds: dict[int, RoundSeeds] = {}  # of the open round, once its commits are closed
        self._status: Status | None = None
        self._status_changed = Notifier()
        self._tasks: set[asyncio.Task[Any]] = set()

    @property
    def status(self) -> Status:
        """The latest status. Until the first one arrives, this raises `unavailable`."""
        if self._status is None:
            raise RefusedError(ErrorCode.UNAVAILABLE, "the node has not reached a coordinator yet")
        return self._status

    @property
    def spec(self) -> ModelSpec:
        """The model of the open round, else that of the next."""
        return self.job.model

    @property
    def update_size(self) -> int:
        """The bytes of an update's values."""
        return 2 * self.spec.value_count

    @property
    def has_peer_hosts(self) -> bool:
        """Whether the pool has several storage hosts."""
        return self.peers.placement.host_count > 1

    @property
    def is_member(self) -> bool:
        """Whether the pool lists this node."""
        return self.name in self.peers.urls

    @property
    def is_slow(self) -> bool:
        """Whether the log has this node's link or disk as slow."""
        return self.name in self.peers.health.slow_names

    @property
    def write_quorum(self) -> int:
        """The least number of fsynced copies that an acknowledgement needs."""
        return compute_write_quorum(self.parameters.replica_count, self.peers.placement.host_count)

    def is_expired(self, location: Location, delay_rounds: int = 0) -> bool:
        """Return whether the blobs of `location` have been due for deletion for `delay_rounds`."""
        age = self.status.final_round_number - location.round_number - delay_rounds
        if location.kind is BlobKind.UPDATE:
            for first, last in self.status.lost_rounds:
                end = min(last, self.status.final_round_number) + 1
                age -= len(range(max(first, location.round_number + 1), end))
            parameters = self.opened_parameters
            return parameters is not None and 0 < parameters.retention_rounds <= age
        return location.kind < BlobKind.UPDATE and age >= (location.kind > BlobKind.SUM)

    def has_seen_round(self, round_number: int) -> bool:
        """Return whether round `round_number` has opened, as far as the node knows."""
        return self._status is not None and self._status.round_number >= round_number

    def compute_transfer_s(self, size: int) -> float:
        """Return the time for which `size` bytes occupy the node's link."""
        return size / self.parameters.storage_bytes_per_s

    def check_link(self) -> None:
        """Send a client to another node if this one is slow."""
        if self.is_slow:
            message = f"the link or disk of {self.name} is far slower than those of its peers"
            raise RefusedError(ErrorCode.OVERLOADED, message)

    def check_signature(self, message: Signed[Any]) -> None:
        """Refuse `message` unless its key signed it for this pool."""
        if not is_signature_valid(self.pool_id, message):
            raise RefusedError(
                ErrorCode.BAD_SIGNATURE, f"key {message.key} did not sign this message for the pool"
            )

    def is_commit_receipt(self, text: str, message: Signed[Reveal]) -> bool:
        """Return whether `text` is the pool's receipt of the commit that `message` opens."""
        try:
            receipt = msgspec.json.decode(text, type=Signed[Receipt])
        except (msgspec.DecodeError, UnicodeError):
            return False
        opening, max_count = self.opening, self.parameters.training.shard_sequence_count
        return (
            opening is not None
            and message.body.round_number == opening.round_number
            and message.body.size <= build_update_header(self.spec, max_count)[1]
            and receipt.body.commitment
            == compute_commitment(self.pool_id, opening.model.digest, message.key, message.body)
            and (receipt.body.worker, receipt.key) == (message.key, self.genesis.pool_key)
            and is_signature_valid(self.pool_id, receipt)
        )

    async def check_reveal(self, message: Signed[Reveal]) -> Outcome:
        """Return whether `message` is logged, refused or worth storing.

        The first reveal of a commit that this node has logged needs no coordinator. Any later one
        does, so that a repetition gets its receipt without being stored again.
        """
        commit, opening = self.unrevealed_commits.pop(message.key, None), self.opening
        if (
            commit is not None
            and opening is not None
            and self.status.phase is Phase.REVEAL
            and commit.round_number == message.body.round_number == opening.round_number
        ):
            _, size = build_update_header(self.spec, commit.sequence_count)
            if match_reveal(self.pool_id, opening.model.digest, commit, size, message) is None:
                return Outcome(None, None)
        return await self.coordinator.check_reveal(message)

    async def append_entry(self, entry: StorageEntry) -> Outcome:
        """Return the outcome of `entry`, however long the coordinators are unavailable."""
        if isinstance(entry, RevealEntry):
            return await self.coordinator.append_reveal(entry)
        return (await self.coordinator.append_entries([entry]))[0]

    def get_seeds(self, round_number: int) -> RoundSeeds | None:
        """Return the seeds of a round, if the status already shows that its commits are closed."""
        return self._seeds.get(round_number) if self.has_seen_round(round_number) else None

    async def wait_for_seeds(self, round_number: int) -> RoundSeeds:
        """Return the seeds of a round whose commits a coordinator has already closed."""
        await self.wait_for_status(
            lambda status: (
                (status.round_number, status.phase != Phase.COMMIT) > (round_number, False)
            )
        )
        if round_number not in self._seeds:
            message = f"the node has no seeds of round {round_number}, which may be over"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)
        return self._seeds[round_number]

    async def follow_status(self) -> None:
        """Keep `status`, `parameters`, the secrets and the peers current, until cancelled."""
        await self.coordinator.get_pool()  # opens the streams
        while True:
            previous = self._status
            status = await self.coordinator.get_status(previous.version if previous else None)
            if previous is None or status.version != previous.version:
                job = await self.coordinator.get_named_job(status, self.job)
                await self._prepare_for_status(status, previous)
                if job is not self.job:
                    self.job = job
                    self.store.disk.reserved_size = RESERVED_MODEL_COUNT * job.initial_model.size
                if previous and status.final_round_number > previous.final_round_number:
                    self.store.clear_cache()
                self._status = status
                self._status_changed.notify_all()

    async def wait_for_status(
        self, predicate: Callable[[Status], object] = bool, timeout_s: float | None = None
    ) -> None:
        """Wait until there is a status that satisfies `predicate`, or for `timeout_s`."""
        await self._status_changed.wait_until(
            lambda: self._status and predicate(self._status), timeout_s
        )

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

    async def _prepare_for_status(self, status: Status, previous: Status | None) -> None:
        number = status.round_number
        is_new_round = previous is None or previous.round_number != number
        await self.peers.follow_status(status, self.coordinator)
        if is_new_round or not self._keys or self._keys.storage_version < status.storage_version:
            await self._fetch_keys()
        if status.phase is Phase.FINAL:
            self.parameters = await self.coordinator.get_parameters()
            if is_new_round:
                self.opened_parameters = await self._fetch_opened_parameters(number)
            return
        if is_new_round:
            self.unrevealed_commits = {
                key: commit
                for key, commit in self.unrevealed_commits.items()
                if commit.round_number >= number
            }
            self.opening = opening = await self.coordinator.get_opening(number)
            self.parameters, self.velocity = opening.parameters, opening.velocity
            self.opened_parameters = opening.parameters
            self.peers.set_declared_rate(opening.parameters)
        if status.phase is not Phase.COMMIT and number not in self._seeds:
            await self._fetch_keys()  # only now do they name the screened workers
            if (keys := self._keys) and keys.round_number == number:
                seed = (await self.coordinator.get_challenge(number)).seed
                self._seeds = {number: RoundSeeds(keys.checksum_seed, seed, keys.screened_workers)}

    async def _fetch_opened_parameters(self, round_number: int) -> Parameters | None:
        try:
            return (await self.coordinator.get_opening(round_number)).parameters
        except RefusedError as error:
            if error.code is not ErrorCode.NOT_FOUND:
                raise
            return None

    async def _fetch_keys(self) -> None:
        try:
            self._keys = await self.coordinator.get_storage_keys()
        except RefusedError as error:
            if error.code is not ErrorCode.UNAUTHORIZED:
                raise
            self._keys = None
            if self.is_member:
                _logger.error("the token of %s is revoked; restart with the new one", self.name)
        self.peers.peer_token = self._keys.peer_token if self._keys else None

    def _finish_task(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        with contextlib.suppress(RefusedError, asyncio.CancelledError):
            task.result()  # the event loop logs any other exception
