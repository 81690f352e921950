"""Client of the storage nodes: resumable uploads with failover, and verified reads."""

import asyncio
import contextlib
import itertools
import math
import os
import uuid
from collections.abc import (
    AsyncGenerator,
    AsyncIterator,
    Awaitable,
    Callable,
    Coroutine,
    Iterable,
    Sequence,
)
from pathlib import Path
from typing import Annotated, Any, TypeVar

import aiohttp
import msgspec
from blake3 import blake3

from hearthline.client.concurrency import run_concurrently
from hearthline.client.failover import (
    REQUEST_ERRORS,
    FailoverOperation,
    FailoverPolicy,
    NodeRequest,
)
from hearthline.client.storage_reveals import RevealUpload
from hearthline.client.storage_transport import StorageTransport, read_file, split_buffer
from hearthline.client.warmup import warm_reader
from hearthline.pool.files import compute_blob_ref
from hearthline.protocol.arithmetic.tensors import Buffer, build_mean_header
from hearthline.protocol.committees.entries import SumPart
from hearthline.protocol.committees.messages import SumClaim
from hearthline.protocol.crypto import Count, Digest, Signed, hash_tagged
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef, ModelSpec, StorageNode
from hearthline.protocol.messages import Receipt, Reveal
from hearthline.protocol.placement import COPYSET_SIZE
from hearthline.timing import ABANDON_TIMEOUT_S, NODE_TIMEOUT_S, RESEND_TIMEOUT_S, STALL_TIMEOUT_S

ResultT = TypeVar("ResultT")

JOIN_NODE_COUNT = 3
MAX_BATCHED_BLOB_COUNT = 64
MAX_BATCHED_BLOB_SIZE = 2**18
MAX_ITEM_COUNT = 4096
MAX_ITEMS_SIZE = 2**24
MAX_SMALL_PREVIEW_SIZE = 2**21

# A node answers a file's upload when its copies exist, and shows no progress until then.
_FILE_STALL_S_PER_BYTE = 2e-7
_RELAY_ATTEMPT_COUNT = 2
_CONCURRENT_LISTINGS = 64
_LISTING_TIMEOUT = aiohttp.ClientTimeout(sock_connect=RESEND_TIMEOUT_S, sock_read=RESEND_TIMEOUT_S)

Digests = Annotated[list[Digest], msgspec.Meta(min_length=1, max_length=MAX_BATCHED_BLOB_COUNT)]


class FileWriteError(HearthlineError):
    """A download cannot be written to the local disk."""


class ItemsRequest(msgspec.Struct, frozen=True):
    """Selects the `item_size` bytes at `offset + index * item_size`, for each of `indexes`."""

    offset: Count
    item_size: Annotated[int, msgspec.Meta(ge=1, le=2**20)]
    indexes: Annotated[list[Count], msgspec.Meta(max_length=MAX_ITEM_COUNT)]


class StorageClient(StorageTransport):
    """Talks to all storage nodes of a pool. Use it as an async context manager.

    Failed nodes are retried for `timeout_s`, or with None until the call is cancelled. A read
    raises `not_found` if every node answers so. `peer_token` is that of `StorageKeys`.
    """

    def __init__(
        self,
        nodes: Iterable[StorageNode],
        *,
        peer_token: str | None = None,
        session: aiohttp.ClientSession | None = None,
        timeout_s: float | None = 5.0,
    ) -> None:
        super().__init__(nodes, peer_token, session)
        self.byte_count = 0  # blob bytes downloaded, including those of abandoned attempts
        self._retry_timeout_s = math.inf if timeout_s is None else timeout_s
        self._update_holders: tuple[int, dict[Digest, list[str]]] = (0, {})  # of one round
        self._listing_lock = asyncio.Lock()

    async def warm_connections(self) -> None:
        """Prepare the connections for a round's reads. Nodes that fail are skipped."""
        await warm_reader(self)

    async def upload_reveal(self, message: Signed[Reveal], data: Buffer) -> Signed[Receipt]:
        """Upload an update and return its receipt. Retries until refused or cancelled."""
        return await RevealUpload(self, message, data).obtain_receipt()

    async def upload_sum(
        self, message: Signed[SumClaim], data: Buffer, names: Iterable[str] = ()
    ) -> None:
        """Upload a sum or a gradient to a near node, preferably of `names`, which logs it."""

        async def run_attempt(attempt: NodeRequest) -> BlobRef:
            chunks = split_buffer(data)
            return await self.put_chunks(attempt, "/v1/sums", chunks, len(data), BlobRef, message)

        names = [*self.sort_by_distance(names), *self.sort_by_distance(self.urls)]
        description = f"the sum of task {message.body.task_id}"
        await self._run_with_failover(names, run_attempt, description, NODE_TIMEOUT_S)

    def rank_join_nodes(self, spec: ModelSpec, round_number: int) -> list[str]:
        """Return one live node of each host; the first JOIN_NODE_COUNT derive the round's mean.

        The roots of its relay tree come first, since they are connected to all nodes. Slow nodes
        come last.
        """
        parents = self.placement.build_relay_tree(build_mean_header(spec)[1])
        names = self.rank_live_nodes(hash_tagged("join-nodes", round_number))
        names.sort(key=lambda name: bool(parents[name]))
        return sorted(self.placement.spread_nodes(names), key=self.health.slow_names.__contains__)

    async def upload_public_file(self, path: Path) -> BlobRef:
        """Store the file at `path` permanently. This needs `peer_token`."""
        return await self._upload_file(path, "/internal/v1/files/{digest}")

    async def restore_blob(
        self, path: Path, round_number: int = 0, worker: str | None = None
    ) -> BlobRef:
        """Upload a lost blob: the update of `worker`, a model, a velocity or a public file."""
        query = f"?round_number={round_number}" + (f"&worker={worker}" if worker else "")
        return await self._upload_file(path, "/v1/blobs/{digest}" + query)

    async def fetch_blob(self, blob: BlobRef, *, is_relayed: bool = False) -> Buffer:
        """Return the verified bytes of `blob`.

        Set `is_relayed` for a mean, a model or a base model's file, which every node relays.
        """
        relay_names = self._choose_relays(blob) if is_relayed else []
        return await self.read_blob(blob, collect_chunks, relay_names)

    async def fetch_preview(self, blob: BlobRef) -> Buffer | None:
        """Return the verified preview `blob`, or None once each of its holders has failed.

        Only the first holder has it at once. The others derive it, which pays only for a large one.
        """

        async def run_attempt(attempt: NodeRequest) -> Buffer:
            async with contextlib.aclosing(self._stream_blob(attempt, blob, None, {})) as chunks:
                return await collect_chunks(chunks)

        # The last reveals are those of a lagging node. All their readers choose one substitute.
        holders = sorted(blob.holders, key=self.lagging_names.__contains__)
        first_names = holders[:1] if blob.size <= MAX_SMALL_PREVIEW_SIZE else []
        names = self.health.sort_nodes([*first_names, *self.sort_by_distance(blob.holders)])
        policy = FailoverPolicy(STALL_TIMEOUT_S, skips_not_found=True)
        operation = FailoverOperation(names, run_attempt, policy, self.health)
        with contextlib.suppress(RefusedError):
            return (await operation.collect_results(f"preview {blob.digest}"))[0]
        return None

    async def fetch_blobs(self, blobs: Sequence[BlobRef]) -> list[Buffer | None]:
        """Return the verified small `blobs`, which have the same holders, from one response.

        An item is None if it is corrupt, and all are once each holder has failed.
        """
        body = msgspec.json.encode([blob.digest for blob in blobs])
        offsets = [0, *itertools.accumulate(blob.size for blob in blobs)]

        async def run_attempt(attempt: NodeRequest) -> bytes:
            async with (
                self.read_slots.get(attempt.name, contextlib.nullcontext()),
                self.open_response(attempt.name, "POST", "/v1/blobs", data=body) as response,
            ):
                return await self._read_body(attempt, response, offsets[-1])

        names, data = self.sort_by_distance(blobs[0].holders), b""
        policy = FailoverPolicy(STALL_TIMEOUT_S, skips_not_found=True)
        operation = FailoverOperation(names, run_attempt, policy, self.health)
        with contextlib.suppress(RefusedError):
            data = (await operation.collect_results(f"{len(blobs)} blobs"))[0]
        parts = (data[start:end] for start, end in itertools.pairwise(offsets))
        return [
            part if blake3(part).hexdigest() == blob.digest else None
            for blob, part in zip(blobs, parts, strict=True)
        ]

    async def fetch_final_update(self, reveal: Reveal) -> Buffer:
        """Return the verified update of a final round, whose record does not name its holders."""
        async with self._listing_lock:
            if self._update_holders[0] != (number := reveal.round_number):
                self._update_holders = (number, await self._fetch_update_holders(number))
            holders = self._update_holders[1].get(reveal.digest, [])
        if holders:
            with contextlib.suppress(RefusedError):  # a repair may have moved it
                return await self.fetch_blob(BlobRef(reveal.digest, reveal.size, tuple(holders)))
        return await self.fetch_blob(BlobRef(reveal.digest, reveal.size))

    async def fetch_part(self, blob: BlobRef, part: SumPart) -> Buffer:
        """Return the verified bytes of `part` of the sum `blob`."""
        return await self.read_blob(blob, collect_chunks, part=part)

    async def fetch_items(
        self,
        blob: BlobRef,
        offset: int,
        item_size: int,
        indexes: Sequence[int],
        holder_index: int | None = None,
    ) -> bytes:
        """Return the bytes that `ItemsRequest` selects, not verified.

        The live holder with `holder_index` is asked first, or else a random near one.
        """
        if not len(indexes):
            return b""
        body = msgspec.json.encode(ItemsRequest(offset, item_size, list(map(int, indexes))))

        async def run_attempt(attempt: NodeRequest) -> bytes:
            path = f"/v1/blobs/{blob.digest}/items"
            async with self.open_response(attempt.name, "POST", path, data=body) as response:
                return await self._read_body(attempt, response, item_size * len(indexes))

        if holder_index is None:
            return await self._search_blob(blob, run_attempt)
        names = self.rank_live_nodes(blob.digest)[holder_index : holder_index + 1]
        return await self._search_blob(blob, run_attempt, names)

    async def download_blob(self, blob: BlobRef, path: Path) -> None:
        """Stream `blob` to a file, which appears at `path` only when verified and fsynced."""

        async def write_chunks(chunks: AsyncIterator[bytes]) -> None:
            temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}.partial")
            try:
                with temporary_path.open("wb") as file:
                    async for chunk in chunks:
                        file.write(chunk)
                    file.flush()
                    await asyncio.to_thread(os.fsync, file.fileno())
                temporary_path.replace(path)
            except (aiohttp.ClientError, TimeoutError, ConnectionError):
                raise
            except OSError as error:  # another node cannot help
                raise FileWriteError(f"cannot write {path}: {error}") from error
            finally:
                temporary_path.unlink(missing_ok=True)

        await self.read_blob(blob, write_chunks, self._choose_relays(blob))

    async def read_blob(
        self,
        blob: BlobRef,
        consume_chunks: Callable[[AsyncIterator[bytes]], Awaitable[ResultT]],
        relay_names: Sequence[str] = (),
        part: SumPart | None = None,
    ) -> ResultT:
        """Pass `blob`, or `part` of it, to `consume_chunks` once per attempt.

        The iterator raises instead of ending when the bytes do not match the digest. The nodes in
        `relay_names` are asked first, and pull the blob if they lack it.
        """

        async def run_attempt(attempt: NodeRequest) -> ResultT:
            query = {}
            if attempt.name in relay_names:
                query["size"] = str(blob.size)
                attempt.record_progress(STALL_TIMEOUT_S)  # the first bytes pass the relay tree
            async with contextlib.aclosing(self._stream_blob(attempt, blob, part, query)) as chunks:
                return await consume_chunks(chunks)

        return await self._search_blob(blob, run_attempt, relay_names)

    async def _search_blob(
        self,
        blob: BlobRef,
        run_attempt: Callable[[NodeRequest], Coroutine[Any, Any, ResultT]],
        relay_names: Sequence[str] = (),
    ) -> ResultT:
        """Ask `relay_names`, the holders, and then the nodes to which a repair copies `blob`.

        Only a blob without named holders is sought on every node.
        """
        holders = blob.holders or self.rank_live_nodes(blob.digest)[:COPYSET_SIZE]
        names = [*relay_names, *self.sort_by_distance(holders)]

        def list_fallback_names() -> list[str]:
            placement, down_names = self.placement, self.health.down_names
            if not blob.holders:
                return placement.rank_nodes(blob.digest)
            copyset = placement.copysets.get(blob.holders[0], ())
            ranking = placement.rank_copyset(copyset, self.round_number)
            targets = placement.spread_nodes(name for name in ranking if name not in down_names)
            return targets[:COPYSET_SIZE] + self.rank_live_nodes(blob.digest)[:COPYSET_SIZE]

        return await self._run_with_failover(
            names, run_attempt, f"blob {blob.digest}", list_fallback_names=list_fallback_names
        )

    async def _fetch_update_holders(self, round_number: int) -> dict[Digest, list[str]]:
        holders: dict[Digest, list[str]] = {}
        path = f"/v1/updates/{round_number}"

        async def add_node(name: str) -> None:
            with contextlib.suppress(*REQUEST_ERRORS):
                for digest in await self.send_request(
                    name, "GET", path, list[Digest], timeout=_LISTING_TIMEOUT
                ):
                    holders.setdefault(digest, []).append(name)

        names = self.urls.keys() - self.health.down_names
        await run_concurrently(add_node, names, _CONCURRENT_LISTINGS)
        return holders

    async def _run_with_failover(
        self,
        names: Iterable[str],
        run_attempt: Callable[[NodeRequest], Coroutine[Any, Any, ResultT]],
        description: str,
        stall_timeout_s: float = STALL_TIMEOUT_S,
        list_fallback_names: Callable[[], list[str]] = list,
    ) -> ResultT:
        policy = FailoverPolicy(
            stall_timeout_s,
            max(ABANDON_TIMEOUT_S, 10 * stall_timeout_s),
            self._retry_timeout_s,
            skips_not_found=True,
        )
        names = self.health.sort_nodes(names)
        operation = FailoverOperation(names, run_attempt, policy, self.health, list_fallback_names)
        return (await operation.collect_results(description))[0]

    def _choose_relays(self, blob: BlobRef) -> list[str]:
        """Prefer leaves: a parent that served clients would delay its children."""
        tree = self.placement.build_relay_tree(blob.size)
        leaves = tree.keys() - {parents[0] for parents in tree.values() if parents}
        return self.sort_by_distance(leaves)[:_RELAY_ATTEMPT_COUNT]

    async def _read_body(
        self, attempt: NodeRequest, response: aiohttp.ClientResponse, size: int
    ) -> bytes:
        if response.content_length != size:
            message = f"the response has {response.content_length} bytes, expected {size}"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)
        chunks = []
        async for chunk, _ in response.content.iter_chunks():
            self.byte_count += len(chunk)
            attempt.record_bytes(len(chunk), size)
            chunks.append(chunk)
        return b"".join(chunks)

    async def _stream_blob(
        self, attempt: NodeRequest, blob: BlobRef, part: SumPart | None, query: dict[str, str]
    ) -> AsyncGenerator[bytes, None]:
        hasher, size, expected = blake3(), 0, part or blob
        path = f"/v1/blobs/{blob.digest}"
        offset, end = (part.offset, part.offset + part.size) if part else (0, None)
        body = self._stream_body(attempt.name, path, query, offset, end)
        slot = self.read_slots.get(attempt.name, contextlib.nullcontext())
        async with slot, contextlib.aclosing(body) as chunks:
            async for chunk in chunks:
                self.byte_count += len(chunk)
                size += len(chunk)
                if size > expected.size:
                    break
                hasher.update(chunk)
                attempt.record_bytes(len(chunk), expected.size)
                yield chunk
        if size != expected.size or hasher.hexdigest() != expected.digest:
            await self.send_request(attempt.name, "POST", f"{path}/scrub", type(None))
            raise RefusedError(ErrorCode.UNAVAILABLE, f"its copy of {blob.digest} is corrupt")
        attempt.record_progress(math.inf)  # what remains, such as an fsync, is local

    async def _upload_file(self, path: Path, route: str) -> BlobRef:
        blob = await asyncio.to_thread(compute_blob_ref, path)

        async def run_attempt(attempt: NodeRequest) -> BlobRef:
            target = route.format(digest=blob.digest)
            return await self.put_chunks(attempt, target, read_file(path), blob.size, BlobRef)

        names = self.placement.rank_nodes(blob.digest)
        stall_timeout_s = 2 * NODE_TIMEOUT_S + blob.size * _FILE_STALL_S_PER_BYTE
        return await self._run_with_failover(
            names, run_attempt, f"a record of {path}", stall_timeout_s
        )


def remove_partial_files(path: Path) -> None:
    """Delete what killed downloads to `path` have left. No such download may be running."""
    for partial_path in path.parent.glob(f".{path.name}.*.partial"):
        partial_path.unlink()


async def collect_chunks(chunks: AsyncIterator[bytes]) -> bytearray:
    """Return the concatenation of `chunks`."""
    return bytearray().join([chunk async for chunk in chunks])
