"""Both sides of the transfers that take new connections past TCP's slow start."""

import math
from collections.abc import AsyncGenerator, Callable
from typing import Annotated
from weakref import WeakKeyDictionary

import msgspec
from aiohttp import web

from hearthline import service
from hearthline.client.storage_transport import CHUNK_SIZE
from hearthline.client.warmup import MAX_WARMUP_SIZE, PEER_WARMUP_PATH, Warmup, run_warmups
from hearthline.protocol.arithmetic.tensors import Buffer, build_mean_header
from hearthline.protocol.placement import MIN_RELAY_FAN_OUT, SUBSTITUTE_COUNT
from hearthline.protocol.records import Phase
from hearthline.storage.bodies import read_chunks
from hearthline.storage.context import NodeContext
from hearthline.storage.copy_queues import MAX_CONCURRENT_COPIES
from hearthline.storage.reads import BlobSender
from hearthline.storage.replication import Replicator

_SUBSTITUTE_CONNECTION_COUNT = 3  # to each substitute
_ROOT_CONNECTION_COUNT = 6  # between roots, which pull whole sums and the mean at the same time
_MAX_LINK_S = 0.6  # for the warm-ups of copies, with which the first reveals share the link
_ZEROS = memoryview(bytes(CHUNK_SIZE))


class _WarmupQuery(msgspec.Struct, frozen=True):
    size: Annotated[int, msgspec.Meta(ge=0, le=MAX_WARMUP_SIZE)]


class ConnectionWarmer:
    """Answers warm-up requests, and warms the connections on which a round waits."""

    def __init__(
        self,
        context: NodeContext,
        replicator: Replicator,
        sender: BlobSender,
        record_bytes: Callable[[int], None],
    ) -> None:
        self._record_bytes = record_bytes  # of a peer, which share the link with reveals
        self._context = context
        self._replicator = replicator
        self._sender = sender
        self._sent_sizes: WeakKeyDictionary[object, int] = WeakKeyDictionary()

    @property
    def _mean_size(self) -> int:
        """About the size of an update."""
        return build_mean_header(self._context.spec)[1]

    async def answer_request(self, request: web.Request) -> web.StreamResponse:
        """Discard the body, and send `size` zeros unless the connection has already had as many."""
        size = min(service.read_parameters(request, _WarmupQuery).size, self._mean_size)
        async for chunk in read_chunks(request, min(request.content_length or 0, MAX_WARMUP_SIZE)):
            if request.path == PEER_WARMUP_PATH:
                self._record_bytes(len(chunk))
        if size <= self._sent_sizes.get(request.task, 0):  # aiohttp runs one task per connection
            return web.Response()
        self._sent_sizes[request.task] = size

        async def generate_zeros(start: int, end: int) -> AsyncGenerator[Buffer, None]:
            for offset in range(start, end, CHUNK_SIZE):
                yield _ZEROS[: end - offset]

        response = web.StreamResponse()
        return await self._sender.send_chunks(request, response, generate_zeros, range(size))

    async def warm_peers(self) -> None:
        """Warm the connections for copies and for the relay in each round, until cancelled."""
        context = self._context
        # The first warm-up has all the handshakes, so it does not wait for the first reveals.
        await context.wait_for_status(lambda status: status.phase in (Phase.COMMIT, Phase.REVEAL))
        while True:
            if context.is_member:
                await run_warmups(context.peers, self._list_warmups())
            await context.wait_for_status(lambda status: status.phase is not Phase.REVEAL)
            await context.wait_for_status(lambda status: status.phase is Phase.REVEAL)

    def _list_warmups(self) -> list[Warmup]:
        context, peers = self._context, self._context.peers
        tree = peers.placement.build_relay_tree(self._mean_size)
        sources = peers.health.sort_nodes(tree[context.name])[:1]
        counts = dict.fromkeys(sources, 1)
        # A root reads from any node. In a narrow tree, the transfer dwarfs the slow start.
        root_count = sum(not parents for parents in tree.values())
        max_size = _MAX_LINK_S * context.parameters.storage_bytes_per_s
        if not sources and root_count > MIN_RELAY_FAN_OUT:
            count = min(_ROOT_CONNECTION_COUNT, math.ceil(max_size / MAX_WARMUP_SIZE / root_count))
            counts = {name: 1 if tree[name] else count for name in peers.urls}
        warmups = {name: Warmup(name, count) for name, count in counts.items()}
        location = self._replicator.get_update_location(context.status.round_number)
        targets = self._replicator.list_targets(context.pool_id, location, [context.name])
        replica_count = context.parameters.replica_count
        target_count = (1 + SUBSTITUTE_COUNT) * replica_count if replica_count > 1 else 1
        for index, name in enumerate(targets[:target_count]):
            count = MAX_CONCURRENT_COPIES if index < replica_count else _SUBSTITUTE_CONNECTION_COUNT
            warmups[name] = Warmup(name, max(count, counts.get(name, 0)), is_for_uploads=True)
        warmups.pop(context.name, None)
        count = max(
            1, sum(item.connection_count for item in warmups.values() if item.is_for_uploads)
        )
        size = min(MAX_WARMUP_SIZE, int(max_size / count))
        return [
            item._replace(size=size) if item.is_for_uploads else item for item in warmups.values()
        ]
