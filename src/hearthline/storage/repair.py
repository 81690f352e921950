"""Anti-entropy and retention: every holder keeps its blobs on their first rendezvous nodes."""

import asyncio
import contextlib
import logging
import random
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from typing import TypeVar

import aiohttp
import msgspec

from hearthline.client.hedging import cancel_task
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import Phase
from hearthline.storage.context import NodeContext
from hearthline.storage.replication import Replicator, compute_copy_timeout_s
from hearthline.storage.store import PERMANENT, BlobKind, Location

ItemT = TypeVar("ItemT")

MAX_INVENTORY_LENGTH = 2000

_COPIES_PER_TARGET = 32  # concurrent, from all nodes together
_MAX_CONCURRENT_TARGETS = 16
_CONCURRENT_REMOVALS = 4
_INVENTORY_LENGTH_PER_COPY = 8  # short pages skip most blobs that another holder has just copied
_FULL_PASS_INTERVAL_S = 3600.0
_POLL_INTERVAL_S = 0.25
_RETRY_DELAY_S = 1.0
_MAX_MODEL_DOWNLOAD_S = 15.0  # repairs wait for the model download that follows a round
_STALLED_ROUND_MS = 120_000  # past the reveal deadline; such a round no longer defers repairs
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=5)
_PEER_ERRORS = (RefusedError, aiohttp.ClientError, TimeoutError)

_logger = logging.getLogger(__name__)


class InventoryRequest(msgspec.Struct, frozen=True):
    """Asks which of `digests` a node does not keep for at least as long as `location`."""

    location: Location
    digests: list[Digest]


class LossNotice(msgspec.Struct, frozen=True):
    """Tells a node that the sender may have lost blobs of `location`, or of any if it is None."""

    location: Location | None


class Repairer:
    """Completes, restores, moves and expires copies, outside the reveal-to-final window."""

    def __init__(self, context: NodeContext, replicator: Replicator) -> None:
        self.pending_locations: set[Location] = set()
        self._context = context
        self._replicator = replicator
        self._is_open_round_degraded = False
        self._is_repairing = False
        self._idle_from_s = 0.0
        self._unsent_notices: set[tuple[str, LossNotice]] = set()

    def count_pending_repairs(self) -> int:
        """Return how many locations of final rounds may still lack copies."""
        return self._is_repairing + sum(
            location.round_number <= self._context.final_round_number
            for location in self.pending_locations
        )

    def is_expired(self, location: Location) -> bool:
        """Return whether the blobs of `location` are due for deletion."""
        age = self._context.final_round_number - location.round_number
        if location.kind is BlobKind.UPDATE:
            return 0 < self._context.parameters.retention_rounds <= age
        return location.kind is not BlobKind.PERMANENT and age >= (location.kind > BlobKind.SUM)

    def list_missing_digests(self, request: InventoryRequest) -> list[Digest]:
        """Answer another node's inventory `request`."""
        locations = map(self._context.store.get_location, request.digests)
        return [
            digest
            for digest, location in zip(request.digests, locations, strict=True)
            if location is None or location < request.location
        ]

    def schedule_repair(self, location: Location | None = None) -> None:
        """Compare `location`, or all locations, with the other nodes, since copies may be lost."""
        self.pending_locations.update(
            [location] if location else self._context.store.list_locations()
        )
        self._is_open_round_degraded = True

    def announce_loss(self, location: Location | None = None) -> None:
        """Ask all other nodes to restore what this node should hold of `location`."""
        for name in self._context.peers.urls.keys() - {self._context.name}:
            if (name, notice := LossNotice(location)) not in self._unsent_notices:
                self._unsent_notices.add((name, notice))
                self._context.start_task(self._deliver_notice(name, notice))

    async def follow_pool(self) -> None:
        """Schedule repairs when a round ends or the set of live nodes changes, until cancelled."""
        context = self._context
        final_round_number, membership = context.final_round_number, None
        self.announce_loss()
        while True:
            status = context.status
            if membership != (status.storage_version, status.down_storage_nodes):
                membership = (status.storage_version, status.down_storage_nodes)
                self.schedule_repair()
            if final_round_number != context.final_round_number:
                self.pending_locations.update(
                    location
                    for location in context.store.list_locations()
                    if location == PERMANENT or location.round_number > final_round_number
                )
                final_round_number = context.final_round_number
                delay_s = min(_MAX_MODEL_DOWNLOAD_S, context.parameters.commit_window_ms / 10_000)
                self._idle_from_s = time.monotonic() + delay_s
            await context.wait_for_change(status.version)

    async def schedule_full_passes(self) -> None:
        """Compare all locations periodically, in case a loss went unannounced."""
        while True:
            await asyncio.sleep(_FULL_PASS_INTERVAL_S)
            self.pending_locations.update(self._context.store.list_locations())

    async def run_repairs(self) -> None:
        """Process the scheduled repairs and apply retention, until cancelled."""
        while True:
            await asyncio.sleep(_POLL_INTERVAL_S)
            if self._is_open_round_degraded:
                self._is_open_round_degraded = False
                if not await self._repair_open_round():
                    self._is_open_round_degraded = True
            if self.is_pool_idle():
                for location in filter(self.is_expired, self._context.store.list_locations()):
                    await self._context.store.remove_location(location)
                if not await self._repair_pending_locations():
                    await asyncio.sleep(_RETRY_DELAY_S)

    def is_pool_idle(self) -> bool:
        """Return whether background traffic would not compete with a round."""
        status = self._context.status
        if status.phase in (Phase.COMMIT, Phase.FINAL):
            return time.monotonic() >= self._idle_from_s
        return (
            self._context.coordinator.get_pool_time_ms()
            > status.reveal_deadline_ms + _STALLED_ROUND_MS
        )

    async def _deliver_notice(self, name: str, notice: LossNotice) -> None:
        peers, body = self._context.peers, msgspec.json.encode(notice)
        while name in peers.urls:
            with contextlib.suppress(*_PEER_ERRORS):
                path = "/internal/v1/losses"
                await peers.send_request(
                    name, "POST", path, type(None), data=body, timeout=_REQUEST_TIMEOUT
                )
                break
            await asyncio.sleep(_RETRY_DELAY_S)
        self._unsent_notices.discard((name, notice))

    async def _repair_open_round(self) -> bool:
        """Bring the open round's reveals back to a write quorum, which cannot wait."""
        location = Location(BlobKind.UPDATE, self._context.final_round_number + 1)
        return await self._copy_location(location, self._context.write_quorum, lambda: True)

    async def _repair_pending_locations(self) -> bool:
        context, is_complete = self._context, True
        for location in sorted(self.pending_locations, reverse=True):
            if not self.is_pool_idle():
                return False
            if location.round_number > context.final_round_number:
                continue
            self.pending_locations.discard(location)
            if location.kind >= BlobKind.UPDATE and not await self._repair_location(location):
                self.pending_locations.add(location)
                is_complete = False
        return is_complete

    async def _repair_location(self, location: Location) -> bool:
        self._is_repairing = True
        try:
            copy_count = self._context.parameters.replica_count
            is_copied = await self._copy_location(location, copy_count, self.is_pool_idle)
            return is_copied and await self._remove_surplus(location)
        finally:
            self._is_repairing = False

    async def _copy_location(
        self, location: Location, copy_count: int, may_continue: Callable[[], bool]
    ) -> bool:
        """Put each blob on its first `copy_count` live nodes; return whether that succeeded."""
        context, peers = self._context, self._context.peers
        down_names = peers.health.down_names
        blobs_by_node: dict[str, list[BlobRef]] = defaultdict(list)
        for blob in context.store.list_blobs(location):
            for name in peers.rank_live_nodes(blob.digest)[:copy_count]:
                blobs_by_node[name].append(blob)
            await asyncio.sleep(0)
        blobs_by_node.pop(context.name, None)

        def is_current() -> bool:
            return may_continue() and peers.health.down_names == down_names

        async def copy_to_node(name: str) -> bool:
            try:
                return await self._copy_blobs(name, location, blobs_by_node[name], is_current)
            except _PEER_ERRORS as error:
                _logger.warning("cannot repair %s on %s: %r", location, name, error)
                return False

        return await _run_concurrently(copy_to_node, blobs_by_node, _MAX_CONCURRENT_TARGETS)

    async def _copy_blobs(
        self, name: str, location: Location, blobs: list[BlobRef], may_continue: Callable[[], bool]
    ) -> bool:
        """Give the node `name` those of `blobs` that it lacks, and return whether it has all."""

        async def copy_blob(blob: BlobRef) -> bool:
            return may_continue() and await self._request_replica(name, blob, location)

        concurrency = max(1, _COPIES_PER_TARGET // len(self._context.peers.urls))
        page_length, is_complete = concurrency * _INVENTORY_LENGTH_PER_COPY, True
        blobs = await self._find_missing_blobs(name, location, blobs)
        random.shuffle(blobs)  # the other holders then copy different blobs
        for start in range(0, len(blobs), page_length):
            if not may_continue():
                return False
            page = blobs[start : start + page_length]
            page = await self._find_missing_blobs(name, location, page) if start else page
            is_complete &= await _run_concurrently(copy_blob, page, concurrency)
        return is_complete

    async def _find_missing_blobs(
        self, name: str, location: Location, blobs: list[BlobRef]
    ) -> list[BlobRef]:
        missing_digests: set[Digest] = set()
        for start in range(0, len(blobs), MAX_INVENTORY_LENGTH):
            digests = [blob.digest for blob in blobs[start : start + MAX_INVENTORY_LENGTH]]
            missing_digests.update(
                await self._context.peers.send_request(
                    name,
                    "POST",
                    "/internal/v1/inventory",
                    list[Digest],
                    data=msgspec.json.encode(InventoryRequest(location, digests)),
                    timeout=_REQUEST_TIMEOUT,
                )
            )
        return [blob for blob in blobs if blob.digest in missing_digests]

    async def _remove_surplus(self, location: Location) -> bool:
        """Delete each update that `replica_count` nodes of a higher rank have verified and fsynced.

        The order of two nodes is the same in every view, so two holders never defer to each other.
        """
        context, peers = self._context, self._context.peers
        if location.kind is not BlobKind.UPDATE or context.name not in peers.urls:
            return True

        async def remove_if_surplus(blob: BlobRef) -> bool:
            await asyncio.sleep(0)
            names = peers.placement.rank_nodes(blob.digest)[: context.parameters.replica_count]
            if context.name in names or peers.health.down_names.intersection(names):
                return True
            for name in names:
                if not (self.is_pool_idle() and await self._request_replica(name, blob, location)):
                    return False
            await context.store.remove_blob(blob.digest, location)
            return True

        try:
            blobs = context.store.list_blobs(location)
            return await _run_concurrently(remove_if_surplus, blobs, _CONCURRENT_REMOVALS)
        except _PEER_ERRORS:
            return False

    async def _request_replica(self, name: str, blob: BlobRef, location: Location) -> bool:
        """Return False if the node refuses this blob, and raise if the node is unreachable."""
        try:
            timeout_s = compute_copy_timeout_s(blob)
            await self._replicator.request_replica(name, blob, location, timeout_s)
        except RefusedError as error:
            _logger.warning("%s refuses blob %s: %s", name, blob.digest, error)
            return False
        return True


async def _run_concurrently(
    operation: Callable[[ItemT], Awaitable[bool]], items: Iterable[ItemT], concurrency: int
) -> bool:
    """Return whether `operation` is true for all `items`. An exception cancels the others."""
    remaining_items = iter(items)

    async def process_items() -> bool:
        return all([await operation(item) for item in remaining_items])

    tasks = [asyncio.create_task(process_items()) for _ in range(concurrency)]
    try:
        return all(await asyncio.gather(*tasks))
    finally:
        for task in tasks:
            cancel_task(task)
