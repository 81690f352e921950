"""Client of the storage nodes: resumable uploads with failover, and hedged, verified reads."""

import asyncio
import contextlib
import os
import random
import time
import uuid
from collections import defaultdict
from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Iterable, Sequence
from http import HTTPStatus
from pathlib import Path
from typing import TypeVar

import aiohttp
import msgspec
from blake3 import blake3

from hearthline.client.coordinator import MAX_WAIT_MS
from hearthline.client.hedging import (
    Attempt,
    HedgedOperation,
    HedgePolicy,
)
from hearthline.client.storage_reveals import RevealUpload
from hearthline.client.storage_transport import CHUNK_SIZE, StorageTransport, split_buffer
from hearthline.pool.files import compute_file_digest
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest, Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.messages import Receipt, Reveal, SumClaim
from hearthline.protocol.placement import list_relay_leaves
from hearthline.protocol.records import Phase

ResultT = TypeVar("ResultT")

_MIN_READ_STALL_S = 0.15
_MAX_READ_STALL_S = 10.0
_MAX_HEDGED_READS = 8
_READ_RETRY_S = 5.0
_MIN_NODE_BYTES_PER_S = 10_000_000  # a node that relays or stores more slowly is hedged
_LIKELY_NODE_COUNT = 3
_RELAY_ATTEMPT_COUNT = 4
_RANDOM = random.SystemRandom()  # training scripts seed the global generator, often equally


class _Health(msgspec.Struct):
    round_number: int
    phase: Phase


class StorageClient(StorageTransport):
    """Talks to all storage nodes of a pool. Use it as an async context manager."""

    def __init__(
        self,
        nodes: Iterable[StorageNode],
        *,
        operator_token: str | None = None,
        session: aiohttp.ClientSession | None = None,
    ) -> None:
        super().__init__(nodes, operator_token, session)
        self.byte_count = 0  # blob bytes downloaded, including those of abandoned attempts
        self._mean_read_gap_s = 0.1
        self._reveal_attempts: dict[str, set[Attempt]] = defaultdict(set)

    async def upload_reveal(self, message: Signed[Reveal], data: Buffer) -> Signed[Receipt]:
        """Upload an update and return its receipt. Retries until refused or cancelled."""
        return await RevealUpload(self, self._reveal_attempts, message, data).obtain_receipt()

    async def has_commit_phase_ended(self, round_number: int) -> bool:
        """Return whether a random node answers that commits of `round_number` have closed."""
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, RefusedError):
            name, timeout = _RANDOM.choice(list(self.urls)), aiohttp.ClientTimeout(total=1)
            health = await self.send_request(name, "GET", "/healthz", _Health, timeout=timeout)
            return (health.round_number, health.phase != Phase.COMMIT) > (round_number, False)
        return False

    async def upload_sum(self, message: Signed[SumClaim], data: Buffer) -> None:
        """Upload a sum to one node, which logs it."""

        async def run_attempt(attempt: Attempt) -> BlobRef:
            chunks = split_buffer(memoryview(data))
            return await self.put_chunks(attempt, "/v1/sums", chunks, len(data), BlobRef, message)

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
        """Upload a lost blob: the update of `worker`, a model, a velocity or a public file."""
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

    async def poll_mean(self, attempt: Attempt, round_number: int, size: int) -> Buffer | None:
        """Long-poll one node for a round's mean of `size` bytes, which is not verified.

        Returns None if the poll expires, and raises `not_found` if the round is over.
        """
        path = f"/v1/means/{round_number}?wait_ms={MAX_WAIT_MS}"
        timeout = aiohttp.ClientTimeout(sock_read=2 * MAX_WAIT_MS / 1000)
        async with self._open_response(
            attempt.name, "GET", path, timeout=timeout, read_bufsize=CHUNK_SIZE
        ) as response:
            if response.status == HTTPStatus.NO_CONTENT:
                return None
            if response.content_length != size:
                message = f"the mean has {response.content_length} bytes, expected {size}"
                raise RefusedError(ErrorCode.MALFORMED, message)
            chunks = []
            async for chunk in response.content.iter_any():
                self.byte_count += len(chunk)
                attempt.record_progress()
                chunks.append(chunk)
            return b"".join(chunks)

    def choose_node(self) -> str:
        """Return a random node, and one that is down or suspected only if all are."""
        return self.health.sort_nodes(_RANDOM.sample(list(self.urls), len(self.urls)))[0]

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

    def list_likely_holders(self, blob: BlobRef) -> list[str]:
        """Return the named holders in random order, then the first nodes in rendezvous order."""
        holders = [name for name in blob.holders if name in self.urls]
        _RANDOM.shuffle(holders)
        ranking = self.placement.rank_nodes(blob.digest)
        return self.health.sort_nodes(holders + ranking[:_LIKELY_NODE_COUNT])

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
        async with contextlib.aclosing(self._stream_body(attempt.name, path, query)) as chunks:
            async for chunk in chunks:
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

    async def _upload_file(self, path: Path, route: str) -> BlobRef:
        digest = await asyncio.to_thread(compute_file_digest, path)
        size = path.stat().st_size

        async def run_attempt(attempt: Attempt) -> BlobRef:
            with path.open("rb") as file:
                chunks = iter(lambda: file.read(CHUNK_SIZE), b"")
                target = route.format(digest=digest)
                return await self.put_chunks(attempt, target, chunks, size, BlobRef)

        timeout_s = 3 + size / _MIN_NODE_BYTES_PER_S
        names = self.health.sort_nodes(self.placement.rank_nodes(digest))
        policy = HedgePolicy(timeout_s, abandon_timeout_s=10 * timeout_s)
        operation = HedgedOperation(names, run_attempt, policy, self.health)
        return (await operation.collect_results(f"a record of {path}"))[0]
