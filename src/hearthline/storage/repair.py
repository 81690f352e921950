"""Anti-entropy and retention: every holder keeps its blobs on the nodes of their placement."""

import asyncio
import contextlib
import logging
import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection
from typing import Any

import aiohttp
import msgspec

from hearthline.client.concurrency import run_concurrently
from hearthline.client.failover import REQUEST_ERRORS, describe_error
from hearthline.client.retries import compute_backoff_s
from hearthline.client.warmup import MAX_CONNECTED_NODE_COUNT
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.placement import COPYSET_SIZE
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.storage.idle_time import IdleTime
from hearthline.storage.replication import Replicator
from hearthline.storage.restore import Handover
from hearthline.storage.store import PERMANENT, BlobKind, Location
from hearthline.timing import CHECK_INTERVAL_S, REQUEST_TIMEOUT_S

MAX_INVENTORY_LENGTH = 2000

_COPIES_PER_TARGET = 32  # concurrent, from all nodes together
_MAX_CONCURRENT_TARGETS = 16
_CONCURRENT_REMOVALS = 4
_ROUTINE_LOCATIONS_PER_PASS = 100
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)

_logger = logging.getLogger(__name__)


class InventoryRequest(msgspec.Struct, frozen=True):
    """Asks which of `digests` a node does not keep for at least as long as `location`."""

    location: Location
    digests: list[Digest]


class LossNotice(msgspec.Struct, frozen=True):
    """Tells a node that `node` may have lost blobs of `location`, or of any if it is None."""

    node: str
    location: Location | None


class Repairer:
    """Restores, moves and expires copies.

    Repairs wait for the idle time unless one more fault could destroy the last copy of a blob. Even
    then, a backlog of reveals comes first, and while a round ends, only such last copies are
    copied. Named losses go first, and then the newest locations.
    """

    def __init__(
        self, context: NodeContext, replicator: Replicator, is_overloaded: Callable[[], bool]
    ) -> None:
        self.pending_locations: set[Location] = set()
        # Whether a bucket holds an update, so that a node which lacks it needs no new copy.
        self.is_archived: Callable[[BlobRef, Location], Awaitable[bool]] | None = None
        self.idle_time = IdleTime(context)
        self._context = context
        self._replicator = replicator
        self._is_overloaded = is_overloaded
        self._handover = Handover(context)
        self._faulty_names: set[str] = set()  # since all copies were last complete
        self._is_repairing = False
        self._lost_locations: set[Location] = set()  # pending, and named by a notice
        self._deferred_locations: set[Location] = set()  # until their holders are not avoided
        self._postponed_locations: set[Location] = set()  # pending, until the round has ended
        self._routine_locations: list[Location] = []  # that a full pass has yet to compare
        self._fault_count = 0
        # The permanent blobs that had all their copies since the last fault. Their number grows
        # with the pool's age, and every round adds to their location.
        self._copied_digests: set[Digest] = set()
        self._notice_slots = asyncio.Semaphore(MAX_CONNECTED_NODE_COUNT)
        self._unsent_notices: set[tuple[str, LossNotice]] = set()

    def count_pending_repairs(self) -> int:
        """Return how many locations may lack copies, plus 1 if a loss may be unannounced."""
        context, down_names = self._context, self._context.peers.health.down_names
        has_unannounced_losses = (
            context.store.has_unverified_files
            or any(name not in down_names for name, _ in self._unsent_notices)
            or (context.name in down_names and context.store.disk.error is None)
        )
        locations = self.pending_locations | self._deferred_locations
        locations |= self._replicator.incomplete_locations
        locations.update(  # only a peer can replace these, and all its copies may be corrupt too
            location
            for blob, location in context.store.list_corrupt_blobs()
            if location.kind >= BlobKind.UPDATE
            and context.name in self.list_holders(blob, location)
        )
        return self._is_repairing + len(locations) + has_unannounced_losses

    def list_holders(
        self, blob: BlobRef, location: Location, down_names: frozenset[str] = frozenset()
    ) -> list[str]:
        """Return the nodes that should hold `blob` of `location` while `down_names` are down."""
        context, ranking = self._context, self._replicator.rank_nodes(blob.digest, location)
        live_names = (name for name in ranking if name not in down_names)
        return context.peers.placement.spread_nodes(live_names)[: context.parameters.replica_count]

    def list_missing_digests(self, request: InventoryRequest) -> list[Digest]:
        """Answer another node's inventory `request`."""
        store, location = self._context.store, request.location
        return [item for item in request.digests if not store.has_durable_copy(item, location)]

    def process_loss(self, notice: LossNotice) -> None:
        """Schedule the repair of what another node may have lost."""
        self._faulty_names.add(notice.node)
        self._schedule_repairs(lambda location: notice.location in (None, location))
        self._lost_locations.update(self.pending_locations.intersection([notice.location]))

    def announce_loss(self, location: Location | None = None) -> None:
        """Ask all other nodes to restore what this node should hold of `location`."""
        notice = LossNotice(self._context.name, location)
        for name in self._context.peers.urls.keys() - {notice.node}:
            if (name, notice) not in self._unsent_notices:
                self._unsent_notices.add((name, notice))
                self._context.start_task(self._deliver_notice(name, notice))

    async def follow_pool(self) -> None:
        """Schedule repairs when a round ends or the placement of blobs changes, until cancelled."""
        context, previous = self._context, self._context.status
        previous_names, previous_counts = set(context.peers.urls), self._get_replica_counts()
        self.announce_loss()
        while True:
            await context.wait_for_change(previous.version)
            status = context.status
            has_new_nodes = status.storage_version != previous.storage_version
            if has_new_nodes or status.down_storage_nodes != previous.down_storage_nodes:
                self._faulty_names |= {*status.down_storage_nodes, *previous.down_storage_nodes}
                self._faulty_names |= previous_names - context.peers.urls.keys()
                self._schedule_repairs()
            if (counts := self._get_replica_counts()) != previous_counts:
                self._schedule_repairs()
            if status.round_number != previous.round_number:  # it may open with a new velocity
                self.pending_locations.add(PERMANENT)
            if status.final_round_number != previous.final_round_number:
                first_location = Location(BlobKind.UPDATE, previous.final_round_number + 1)
                self.pending_locations.update(filter(first_location.__le__, self._list_locations()))
            previous, previous_names, previous_counts = status, set(context.peers.urls), counts

    async def schedule_full_passes(self) -> None:
        """Compare all locations periodically, in case a loss went unannounced."""
        self._schedule_repairs()
        while True:
            await asyncio.sleep(timing.FULL_REPAIR_INTERVAL_S)
            self._routine_locations = self._routine_locations or self._list_locations()

    async def run_repairs(self) -> None:
        """Process the scheduled repairs and apply retention, until cancelled."""
        context, retry_count = self._context, 0
        avoided_names = context.peers.health.avoided_names
        while True:
            await asyncio.sleep(CHECK_INTERVAL_S + compute_backoff_s(retry_count))
            if self.idle_time.is_pool_idle():
                for location in filter(context.is_expired, context.store.list_locations()):
                    await context.store.remove_location(location)
                    self._deferred_locations.discard(location)
            if avoided_names != (avoided_names := context.peers.health.avoided_names):
                self._add_locations(self._deferred_locations)
                self._deferred_locations = set()
            is_finished = await self._run_pass()
            retry_count = retry_count + 1 if is_finished and self.pending_locations else 0
            if is_finished and self._routine_locations and self.idle_time.is_pool_idle():
                self._add_locations(self._routine_locations[:_ROUTINE_LOCATIONS_PER_PASS])
                del self._routine_locations[:_ROUTINE_LOCATIONS_PER_PASS]

    async def _run_pass(self) -> bool:
        """Return whether each pending location was tried. A pause or a new fault ends the pass."""
        while self._replicator.incomplete_locations:
            self.pending_locations.add(location := self._replicator.incomplete_locations.pop())
            self._postponed_locations.discard(location)
            self._faulty_names.add(self._context.name)
        faulty_names, fault_count, are_all_copied = set(self._faulty_names), self._fault_count, True
        lost_locations, self._lost_locations = self._lost_locations, set()
        locations = sorted(self.pending_locations - lost_locations, reverse=True)
        for location in sorted(self.pending_locations & lost_locations, reverse=True) + locations:
            if not self._may_copy() or self._fault_count != fault_count:
                self._lost_locations |= lost_locations & self.pending_locations
                return False
            if not self.idle_time.is_round_ending():
                self._postponed_locations.clear()
            is_postponed = location in self._postponed_locations
            are_all_copied &= not is_postponed and await self._repair_location(location)
        if are_all_copied and not self._deferred_locations:
            self._faulty_names -= faulty_names
        return True

    def _get_replica_counts(self) -> tuple[int, int | None]:
        """Return the current `replica_count`, and that with which the latest round opened."""
        opened = self._context.opened_parameters
        return self._context.parameters.replica_count, opened.replica_count if opened else None

    def _may_copy(self) -> bool:
        hosts = self._context.peers.placement.hosts
        faulty_hosts = {hosts.get(name, name) for name in self._faulty_names}
        is_high_priority = len(faulty_hosts) >= max(1, self._context.write_quorum - 1)
        return (is_high_priority and not self._is_overloaded()) or self.idle_time.is_pool_idle()

    def _list_locations(self) -> list[Location]:
        locations = self._context.store.list_locations()
        return [location for location in locations if location.kind >= BlobKind.UPDATE]

    def _schedule_repairs(self, predicate: Callable[[Location], bool] = bool) -> None:
        self._add_locations(list(filter(predicate, self._list_locations())))
        self._fault_count += 1

    def _add_locations(self, locations: Collection[Location]) -> None:
        """Schedule `locations`, with the blobs that earlier passes found complete."""
        self.pending_locations.update(locations)
        self._postponed_locations.difference_update(locations)
        if PERMANENT in locations:
            self._copied_digests = set()

    async def _deliver_notice(self, name: str, notice: LossNotice) -> None:
        peers, body, retry_count = self._context.peers, msgspec.json.encode(notice), 0
        while name in peers.urls and self._context.is_member:
            headers = {"Connection": "close"} if len(peers.urls) > MAX_CONNECTED_NODE_COUNT else {}
            options: dict[str, Any] = {
                "data": body,
                "headers": headers,
                "timeout": _REQUEST_TIMEOUT,
            }
            with contextlib.suppress(*REQUEST_ERRORS):
                async with self._notice_slots:
                    await peers.send_request(
                        name, "POST", "/internal/v1/losses", type(None), **options
                    )
                break
            await asyncio.sleep(compute_backoff_s(retry_count := retry_count + 1))
        self._unsent_notices.discard((name, notice))

    async def _repair_location(self, location: Location) -> bool:
        """Return whether all copies exist. `location` stays pending while surplus ones do too."""
        self.pending_locations.discard(location)  # a fault during the repair adds it again
        self._is_repairing, is_copied, is_complete = True, False, False
        try:
            if not self._context.is_member:
                is_complete = await self._handover.upload_location(location, self._may_copy)
            elif is_copied := await self._copy_location(location):
                is_complete = await self._remove_surplus(location)
        except RefusedError as error:
            _logger.warning("cannot repair %s: %s", location, error)
        finally:
            self._is_repairing = False
            if not is_complete:
                self.pending_locations.add(location)
        return is_copied or is_complete

    async def _copy_location(self, location: Location) -> bool:
        """Put each blob on its first `replica_count` live nodes; return whether that succeeded."""
        context = self._context
        if location != PERMANENT:
            return await self._copy_blobs(location, context.store.list_blobs(location))
        for blob in filter(None, (context.status.model, context.velocity)):
            await self._retain_last_copy(blob)
        copied_digests, is_copied = self._copied_digests, True
        blobs = context.store.list_blobs(location, excluded_digests=copied_digests)[::-1]
        for start in range(0, len(blobs), MAX_INVENTORY_LENGTH):  # a pause keeps the progress
            page = blobs[start : start + MAX_INVENTORY_LENGTH]
            if self._may_copy() and await self._copy_blobs(location, page):
                copied_digests.update(blob.digest for blob in page)
            else:
                is_copied = False
        return is_copied

    async def _copy_blobs(self, location: Location, blobs: list[BlobRef]) -> bool:
        """An avoided holder gets a substitute, because its copies would delay all other repairs."""
        context, peers, fault_count = self._context, self._context.peers, self._fault_count
        down_names, avoided_names = peers.health.down_names, peers.health.avoided_names
        source_count = COPYSET_SIZE if location.copyset else len(peers.urls)
        concurrency = max(1, _COPIES_PER_TARGET // source_count)
        blobs_by_node: dict[str, list[BlobRef]] = defaultdict(list)
        for blob in blobs:
            names = self.list_holders(blob, location, down_names)
            if avoided_names.intersection(names) - {context.name}:
                self._deferred_locations.add(location)
                names = self.list_holders(blob, location, avoided_names - {context.name})
            for name in names:
                blobs_by_node[name].append(blob)
            await asyncio.sleep(0)
        blobs_by_node.pop(context.name, None)
        if is_round_ending := self.idle_time.is_round_ending():
            blobs_by_node = await self._keep_last_copies(location, blobs_by_node)

        async def copy_to_node(name: str) -> bool:
            async def copy_blob(blob: BlobRef) -> bool:
                if not self._may_copy() or peers.health.avoided_names != avoided_names:
                    return False
                if self.idle_time.is_round_ending() and not is_round_ending:
                    return False
                is_archived = self.is_archived and await self.is_archived(blob, location)
                if not is_archived and context.store.get_path(blob.digest) is not None:
                    await self._replicator.copy_blob(blob, location, [name])
                return True

            try:
                blobs = await self._find_missing_blobs(name, location, blobs_by_node[name])
                random.shuffle(blobs)  # the other holders then copy different blobs
                return await run_concurrently(copy_blob, blobs, concurrency)
            except REQUEST_ERRORS as error:
                # A peer that has just started does not know the peer token yet.
                if not (isinstance(error, RefusedError) and error.code is ErrorCode.UNAUTHORIZED):
                    reason = describe_error(error)
                    _logger.warning("cannot repair %s on %s: %s", location, name, reason)
                return False

        is_copied = await run_concurrently(copy_to_node, blobs_by_node, _MAX_CONCURRENT_TARGETS)
        if not is_copied or self._fault_count != fault_count:
            self._postponed_locations.discard(location)
        return is_copied and not is_round_ending

    async def _keep_last_copies(
        self, location: Location, blobs_by_node: dict[str, list[BlobRef]]
    ) -> dict[str, list[BlobRef]]:
        """Return `blobs_by_node` without the blobs that any of these nodes has, and postpone those.

        After the loss of a site, their repair would take all the capacity that the round needs.
        """
        copied_blobs: set[BlobRef] = set()

        async def compare_blobs(name: str) -> None:
            with contextlib.suppress(*REQUEST_ERRORS):
                missing_blobs = await self._find_missing_blobs(name, location, blobs_by_node[name])
                copied_blobs.update(set(blobs_by_node[name]).difference(missing_blobs))

        await run_concurrently(compare_blobs, blobs_by_node, _MAX_CONCURRENT_TARGETS)
        self._postponed_locations.add(location)
        return {
            name: [blob for blob in blobs if blob not in copied_blobs]
            for name, blobs in blobs_by_node.items()
        }

    async def _retain_last_copy(self, blob: BlobRef) -> None:
        """Make a cached copy of the published `blob` permanent if all its live holders lack one."""
        context, location = self._context, self._context.store.get_location(blob.digest)
        if location is None or location.kind is not BlobKind.RELAYED:
            return
        for name in self.list_holders(blob, PERMANENT, context.peers.health.down_names):
            try:
                if name != context.name and not await self._find_missing_blobs(
                    name, Location(BlobKind.CANDIDATE), [blob]
                ):
                    return
            except REQUEST_ERRORS:
                self.pending_locations.add(PERMANENT)
                return
        await context.store.make_permanent(blob.digest, location)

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
        """Delete each update that its `replica_count` holders have verified and fsynced.

        The order of two nodes is the same in every view, so the first holder never defers.
        """
        context, peers = self._context, self._context.peers
        is_final = location.round_number <= context.status.final_round_number
        if location.kind is not BlobKind.UPDATE or not is_final:
            return True

        async def remove_if_surplus(blob: BlobRef) -> bool:
            await asyncio.sleep(0)
            replica_count, opened_count = self._get_replica_counts()
            names = self.list_holders(blob, location)
            if opened_count is None or len(names) < max(replica_count, opened_count):
                return True
            if context.name in names or peers.health.avoided_names.intersection(names):
                return True
            if not self.idle_time.is_pool_idle():
                return False
            await self._replicator.copy_blob(blob, location, names, len(names), len(names))
            await context.store.remove_blob(blob.digest, location)
            return True

        blobs = context.store.list_blobs(location)
        return await run_concurrently(remove_if_surplus, blobs, _CONCURRENT_REMOVALS)
