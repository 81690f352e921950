"""Client of the storage nodes: resumable uploads with failover, and hedged, verified reads."""

import asyncio
import contextlib
import os
import random
import time
import uuid
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Sequence
from pathlib import Path
from typing import Any, Self, TypeVar

import aiohttp
import msgspec
from blake3 import blake3

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import create_session
from hearthline.client.hedging import (
    Attempt,
    HedgedOperation,
    HedgePolicy,
    NodeHealth,
    cancel_task,
)
from hearthline.protocol.crypto import Digest, Signed
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.messages import Receipt, Reveal, SumClaim
from hearthline.protocol.placement import Placement, list_relay_leaves
from hearthline.protocol.records import Status
from hearthline.protocol.tensors import Buffer

ResultT = TypeVar("ResultT")

MESSAGE_HEADER = "Hearthline-Message"
CHUNK_SIZE = 256 * 1024

_REVEAL_POLICY = HedgePolicy(stall_timeout_s=1.5, retries_nodes=True)
_PROBE_INTERVAL_S = 0.5
_MIN_READ_STALL_S = 0.15
_MAX_READ_STALL_S = 10.0
_MAX_HEDGED_READS = 8
_READ_RETRY_S = 5.0
_MIN_NODE_BYTES_PER_S = 10_000_000  # a node that relays or stores more slowly is hedged
_LIKELY_NODE_COUNT = 3
_RELAY_ATTEMPT_COUNT = 4
_RANDOM = random.SystemRandom()  # training scripts seed the global generator, often equally


class UploadState(msgspec.Struct, frozen=True):
    """One node's state of a worker's reveal."""

    offset: int  # bytes received; an interrupted upload resumes here
    is_finishing: bool  # all bytes have arrived, and the node is replicating or logging them


class StorageClient:
    """Talks to all storage nodes of a pool. Use it as an async context manager."""

    def __init__(
        self,
        nodes: Iterable[StorageNode],
        *,
        operator_token: str | None = None,
        session: aiohttp.ClientSession | None = None,
    ) -> None:
        self.byte_count = 0  # blob bytes downloaded, including those of abandoned attempts
        self.health = NodeHealth()
        self.departed_urls: dict[str, str] = {}  # of nodes that left the pool and hand over blobs
        self._headers = {"Authorization": f"Bearer {operator_token}"} if operator_token else {}
        self._session = session
        self._owns_session = session is None
        self._storage_version: int | None = None
        self._mean_read_gap_s = 0.1
        self.set_nodes(nodes)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        if self._owns_session and self._session is not None:
            await self._session.close()

    def set_nodes(self, nodes: Iterable[StorageNode], down: Iterable[str] = ()) -> None:
        """Replace the list of nodes. Nodes named in `down` are tried last."""
        self.urls = {node.name: node.url.rstrip("/") for node in nodes}
        self.placement = Placement(self.urls)
        self.health.down_names = frozenset(down)

    async def follow_status(self, status: Status, coordinator_client: CoordinatorClient) -> None:
        """Adopt the list of nodes and the down nodes of `status`."""
        if status.storage_version != self._storage_version:
            if nodes := (await coordinator_client.get_pool()).storage_nodes:
                self.set_nodes(nodes)
            self._storage_version = status.storage_version
        self.health.down_names = frozenset(status.down_storage_nodes)

    async def upload_reveal(self, message: Signed[Reveal], data: Buffer) -> Signed[Receipt]:
        """Upload an update and return its receipt. Retries until refused or cancelled."""

        async def run_attempt(attempt: Attempt) -> Signed[Receipt]:
            monitor = asyncio.create_task(self._monitor_upload(attempt, message))
            try:
                return await self._send_reveal(attempt, message, memoryview(data))
            finally:
                cancel_task(monitor)

        names = self.health.sort_nodes(self.placement.rank_nodes(message.body.digest))
        operation = HedgedOperation(names, run_attempt, _REVEAL_POLICY, self.health)
        return (await operation.collect_results(f"the reveal of {message.key}"))[0]

    async def upload_sum(self, message: Signed[SumClaim], data: Buffer) -> None:
        """Upload a sum to one node, which logs it."""

        async def run_attempt(attempt: Attempt) -> BlobRef:
            chunks = _split_buffer(memoryview(data))
            return await self._put_chunks(attempt, "/v1/sums", chunks, len(data), BlobRef, message)

        # Unlike the digest, the signature differs between the seats of one task.
        names = self.health.sort_nodes(self.placement.rank_nodes(message.signature))
        policy = HedgePolicy(0.5 + len(data) / _MIN_NODE_BYTES_PER_S, retries_nodes=True)
        operation = HedgedOperation(names, run_attempt, policy, self.health)
        await operation.collect_results(f"the sum of task {message.body.task_id}")

    async def upload_public_file(self, path: Path) -> BlobRef:
        """Store the file at `path` permanently. This needs the operator token."""
        return await self._upload_file(path, "/internal/v1/files/{digest}")

    async def restore_blob(
        self, path: Path, round_number: int = 0, worker: str | None = None
    ) -> BlobRef:
        """Upload a lost blob again: the update of `worker`, a round's model, or a public file."""
        query = f"?round_number={round_number}" + (f"&worker={worker}" if worker else "")
        return await self._upload_file(path, "/v1/blobs/{digest}" + query)

    async def fetch_blob(self, blob: BlobRef, *, is_popular: bool = False) -> Buffer:
        """Return the verified bytes of `blob`.

        Set `is_popular` for a mean, a model or a public file, which every node relays. Raises
        `not_found` if no node has the blob, and `unavailable` after a few seconds of failures.
        """

        async def collect_chunks(chunks: AsyncIterator[bytes]) -> bytearray:
            return bytearray().join([chunk async for chunk in chunks])

        return await self._search_blob(blob, collect_chunks, is_popular)

    async def download_blob(self, blob: BlobRef, path: Path, *, is_popular: bool = True) -> None:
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
            finally:
                temporary_path.unlink(missing_ok=True)

        await self._search_blob(blob, write_chunks, is_popular)

    async def read_blob(
        self,
        blob: BlobRef,
        names: Sequence[str],
        consume_chunks: Callable[[AsyncIterator[bytes]], Awaitable[ResultT]],
        *,
        relay_names: Sequence[str] = (),
        is_for_relay: bool = False,
    ) -> ResultT:
        """Pass `blob` from the nodes `names`, in order and hedged, to `consume_chunks`.

        The iterator raises instead of ending when the bytes do not match `blob`. The nodes in
        `relay_names` may pull the blob first. With `is_for_relay`, only popular blobs are served.
        """

        async def run_attempt(attempt: Attempt) -> ResultT:
            query = {"for_relay": "true"} if is_for_relay else {}
            if attempt.name in relay_names:
                query |= {"size": str(blob.size), "holders": ",".join(blob.holders)}
            async with contextlib.aclosing(self._stream_blob(attempt, blob, query)) as chunks:
                result = await consume_chunks(chunks)
            if not relay_names:
                self._mean_read_gap_s += (attempt.longest_gap_s - self._mean_read_gap_s) / 8
            return result

        stall_timeout_s = max(_MIN_READ_STALL_S, 3 * self._mean_read_gap_s)
        if relay_names:
            stall_timeout_s += 0.5 + blob.size / _MIN_NODE_BYTES_PER_S
        policy = HedgePolicy(
            min(stall_timeout_s, _MAX_READ_STALL_S),
            max(HedgePolicy.abandon_timeout_s, 3 * stall_timeout_s),
            max_hedged_operations=_MAX_HEDGED_READS,
        )
        operation = HedgedOperation(names, run_attempt, policy, self.health)
        return (await operation.collect_results(f"blob {blob.digest}"))[0]

    def rank_live_nodes(self, digest: Digest) -> list[str]:
        """Return the nodes that are not down, in the rendezvous order of `digest`."""
        ranking = self.placement.rank_nodes(digest)
        return [name for name in ranking if name not in self.health.down_names]

    def list_likely_holders(self, blob: BlobRef) -> list[str]:
        """Return the named holders in random order, then the first nodes in rendezvous order."""
        holders = [name for name in blob.holders if name in self.urls]
        _RANDOM.shuffle(holders)
        ranking = self.placement.rank_nodes(blob.digest)
        return self.health.sort_nodes(holders + ranking[:_LIKELY_NODE_COUNT])

    async def send_request(
        self, name: str, method: str, path: str, result_type: type[ResultT], **options: Any
    ) -> ResultT:
        """Send one request to the node `name` and decode its response."""
        async with self._open_response(name, method, path, **options) as response:
            return _decode_body(await response.read(), result_type, response.status)

    @contextlib.asynccontextmanager
    async def _open_response(
        self,
        name: str,
        method: str,
        path: str,
        headers: dict[str, str] | None = None,
        **options: Any,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        url = self.urls.get(name) or self.departed_urls.get(name)
        if url is None:
            raise RefusedError(ErrorCode.NOT_FOUND, f"storage node {name} has left the pool")
        if self._session is None:
            self._session = create_session()
        options.setdefault("timeout", aiohttp.ClientTimeout())
        async with self._session.request(
            method, url + path, headers=self._headers | (headers or {}), **options
        ) as response:
            if response.status != 200:
                refusal = _decode_body(await response.read(), Refusal, response.status)
                raise RefusedError(refusal.code, refusal.message)
            yield response

    async def _search_blob(
        self,
        blob: BlobRef,
        consume_chunks: Callable[[AsyncIterator[bytes]], Awaitable[ResultT]],
        is_popular: bool,
    ) -> ResultT:
        """Read from the likely holders, and only if they all fail from every other node."""
        deadline_s = time.monotonic() + _READ_RETRY_S
        backoff_s = 0.1
        while True:
            relays = self._choose_relays(blob) if is_popular else []
            names = relays + self.list_likely_holders(blob)
            other_names = (name for name in list(self.urls) if name not in names)
            errors: dict[ErrorCode, RefusedError] = {}
            for group in map(self.health.sort_nodes, (names, other_names)):
                try:
                    return await self.read_blob(blob, group, consume_chunks, relay_names=relays)
                except RefusedError as error:
                    errors[error.code] = error
            if ErrorCode.UNAVAILABLE not in errors:
                raise next(iter(errors.values()))
            if time.monotonic() + backoff_s > deadline_s:
                raise errors[ErrorCode.UNAVAILABLE]
            await asyncio.sleep(backoff_s)
            backoff_s *= 2

    def _choose_relays(self, blob: BlobRef) -> list[str]:
        live_names = self.rank_live_nodes(blob.digest)
        leaves = list_relay_leaves(
            live_names, [name for name in blob.holders if name in live_names]
        )
        _RANDOM.shuffle(leaves)
        return self.health.sort_nodes(leaves)[:_RELAY_ATTEMPT_COUNT]

    async def _stream_blob(
        self, attempt: Attempt, blob: BlobRef, query: dict[str, str]
    ) -> AsyncGenerator[bytes, None]:
        hasher, size = blake3(), 0
        path = f"/v1/blobs/{blob.digest}"
        async with self._open_response(
            attempt.name, "GET", path, params=query, read_bufsize=CHUNK_SIZE
        ) as response:
            async for chunk, _ in response.content.iter_chunks():
                self.byte_count += len(chunk)
                size += len(chunk)
                if size > blob.size:
                    break
                hasher.update(chunk)
                attempt.record_progress()
                yield chunk
        if size != blob.size or hasher.hexdigest() != blob.digest:
            await self._report_corruption(attempt.name, blob.digest)
            raise RefusedError(ErrorCode.UNAVAILABLE, f"its copy of {blob.digest} is corrupt")

    async def _report_corruption(self, name: str, digest: Digest) -> None:
        await self.send_request(name, "POST", f"/v1/blobs/{digest}/scrub", type(None))

    async def _put_chunks(
        self,
        attempt: Attempt,
        path: str,
        chunks: Iterable[Buffer],
        size: int,
        result_type: type[ResultT],
        message: Signed[Any] | None = None,
    ) -> ResultT:
        async def generate_body() -> AsyncIterator[Buffer]:
            for chunk in chunks:
                yield chunk
                attempt.record_progress()

        headers = {"Content-Length": str(size)}
        if message is not None:
            headers[MESSAGE_HEADER] = msgspec.json.encode(message).decode()
        return await self.send_request(
            attempt.name, "PUT", path, result_type, headers=headers, data=generate_body()
        )

    async def _send_reveal(
        self, attempt: Attempt, message: Signed[Reveal], data: memoryview
    ) -> Signed[Receipt]:
        """Upload to one node, and resume for as long as each connection advances the offset."""
        offset = 0
        while True:
            path, chunks = f"/v1/reveals?offset={offset}", _split_buffer(data[offset:])
            try:
                return await self._put_chunks(
                    attempt, path, chunks, len(data) - offset, Signed[Receipt], message
                )
            except aiohttp.ClientError:
                state = await self._get_upload_state(attempt.name, message)
                if state.offset <= offset:
                    raise
                offset = state.offset
            except RefusedError as error:
                if error.code != ErrorCode.WRONG_OFFSET or offset == 0:
                    raise
                offset = 0

    async def _monitor_upload(self, attempt: Attempt, message: Signed[Reveal]) -> None:
        """Poll the node for progress, which socket buffers hide from the sender."""
        offset = 0
        while True:
            await asyncio.sleep(_PROBE_INTERVAL_S)
            if time.monotonic() - attempt.last_progress_s < _PROBE_INTERVAL_S / 2:
                continue
            with contextlib.suppress(aiohttp.ClientError, TimeoutError, RefusedError):
                state = await self._get_upload_state(attempt.name, message)
                if state.is_finishing or state.offset > offset:
                    attempt.record_progress()
                offset = state.offset

    async def _get_upload_state(self, name: str, message: Signed[Reveal]) -> UploadState:
        path = f"/v1/reveals/{message.body.round_number}/{message.key}"
        timeout = aiohttp.ClientTimeout(total=3)
        return await self.send_request(name, "GET", path, UploadState, timeout=timeout)

    async def _upload_file(self, path: Path, route: str) -> BlobRef:
        digest = await asyncio.to_thread(compute_file_digest, path)
        size = path.stat().st_size

        async def run_attempt(attempt: Attempt) -> BlobRef:
            with path.open("rb") as file:
                chunks = iter(lambda: file.read(CHUNK_SIZE), b"")
                target = route.format(digest=digest)
                return await self._put_chunks(attempt, target, chunks, size, BlobRef)

        timeout_s = 3 + size / _MIN_NODE_BYTES_PER_S
        names = self.health.sort_nodes(self.placement.rank_nodes(digest))
        policy = HedgePolicy(timeout_s, abandon_timeout_s=10 * timeout_s)
        operation = HedgedOperation(names, run_attempt, policy, self.health)
        return (await operation.collect_results(f"a record of {path}"))[0]


def compute_file_digest(path: Path) -> Digest:
    """Return the BLAKE3 digest of the file at `path`, in constant memory."""
    hasher = blake3()
    with path.open("rb", buffering=0) as file:
        while chunk := file.read(4 * CHUNK_SIZE):
            hasher.update(chunk)
    return hasher.hexdigest()


def _split_buffer(data: memoryview) -> Iterable[memoryview]:
    return (data[start : start + CHUNK_SIZE] for start in range(0, len(data), CHUNK_SIZE))


def _decode_body(body: bytes, result_type: type[ResultT], http_status: int) -> ResultT:
    try:
        return msgspec.json.decode(body, type=result_type)
    except msgspec.DecodeError as error:
        message = f"unexpected response with HTTP status {http_status}: {error}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from error
