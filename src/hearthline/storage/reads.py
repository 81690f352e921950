"""Answers requests for blobs, for their byte ranges and for their items."""

import asyncio
import contextlib
import os
from collections.abc import AsyncGenerator
from functools import partial
from http import HTTPStatus

from aiohttp import web
from blake3 import blake3

from hearthline.client.storage import MAX_ITEMS_SIZE, ItemsRequest
from hearthline.client.storage_transport import CHUNK_SIZE, read_file, split_buffer
from hearthline.protocol.arithmetic.tensors import Buffer, build_mean_header
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.service import encode_response
from hearthline.storage.bucket import Bucket
from hearthline.storage.context import NodeContext
from hearthline.storage.description import PreviewCache
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.relay import BlobRelay
from hearthline.storage.transfers import PacedResponse, RangeReader, TransferKind, TransferQueue
from hearthline.timing import NODE_TIMEOUT_S, SILENCE_TIMEOUT_S

MAX_BUCKET_SEARCHES = 64

_HEADERS = {"Content-Type": "application/octet-stream"}
_MAX_PAGE_ITEM_COUNT = 64  # each costs a system call; requests take turns after each page
_BLOB_HEADERS = {"Accept-Ranges": "bytes", "Cache-Control": "public, max-age=31536000, immutable"}
_WHOLE_BLOB_HEADERS = _HEADERS | _BLOB_HEADERS


class BlobSender:
    """Streams from the store, the relay or the bucket; memory does not depend on a blob's size."""

    def __init__(
        self,
        context: NodeContext,
        transfers: TransferQueue,
        relay: BlobRelay,
        previews: PreviewCache,
        bucket: Bucket | None,
    ) -> None:
        self._bucket = bucket
        self._search_limit = ConcurrencyLimit(MAX_BUCKET_SEARCHES, "searches of the object store")
        self._searches: dict[Digest, asyncio.Task[tuple[str, int] | None]] = {}
        self._context = context
        self._store = context.store
        self._relay = relay
        self._previews = previews
        self._transfers = transfers

    async def send_blob(
        self, request: web.Request, digest: Digest, claimed_size: int | None, kind: TransferKind
    ) -> web.StreamResponse:
        """Answer a GET or HEAD `request` for `digest`. With `claimed_size`, it may be relayed."""
        data = self._store.get_cached_bytes(digest) or await self._previews.fetch_preview(digest)
        if data and len(data) <= CHUNK_SIZE and "Range" not in request.headers:
            return web.Response(body=data, headers=_WHOLE_BLOB_HEADERS)
        size, read_range = await self._open_blob(digest, claimed_size, data)
        response = web.StreamResponse(headers=_BLOB_HEADERS)
        offset, end = 0, size
        if "Range" in request.headers:
            try:
                offset, end, _ = request.http_range.indices(size)
            except ValueError:
                offset = end
            if offset >= end:
                refusal = Refusal(ErrorCode.MALFORMED, f"Range selects none of the {size} bytes")
                error = encode_response(refusal, HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE)
                error.headers["Content-Range"] = f"bytes */{size}"
                return error
            response.set_status(HTTPStatus.PARTIAL_CONTENT)
            response.headers["Content-Range"] = f"bytes {offset}-{end - 1}/{size}"
        blob = BlobRef(digest, size) if end - offset == size else None
        if blob is None:  # no digest covers a range
            response.headers["Cache-Control"] = "no-store"
        is_relay = kind is TransferKind.COPY and size == build_mean_header(self._context.spec)[1]
        with (
            self._transfers.track_relay(request.transport) if is_relay else contextlib.nullcontext()
        ):
            offsets = range(offset, end)
            return await self.send_chunks(request, response, read_range, offsets, kind, blob)

    async def send_items(
        self, request: web.Request, digest: Digest, items: ItemsRequest
    ) -> web.StreamResponse:
        """Answer `request` with the concatenated `items` of the local blob `digest`."""
        store, item_size, indexes = self._store, items.item_size, items.indexes
        end = items.offset + item_size * (max(indexes, default=-1) + 1)
        if end > store.get_size(digest):  # clients verify items, so other requests need not wait
            await store.verify_blob_once(digest)
        path, size = store.get_whole_file(digest), item_size * len(indexes)
        if size > MAX_ITEMS_SIZE:
            message = f"the items have {size} bytes, above the limit of {MAX_ITEMS_SIZE}"
            raise RefusedError(ErrorCode.TOO_LARGE, message)
        if end > store.get_size(digest):
            message = f"an item ends at byte {end}, but the blob has {store.get_size(digest)}"
            raise RefusedError(ErrorCode.MALFORMED, message)
        page_size = min(CHUNK_SIZE, _MAX_PAGE_ITEM_COUNT * item_size)

        def read_page(start: int, page_end: int) -> bytes:
            parts = []
            with path.open("rb", buffering=0) as file:
                while start < page_end:
                    position, offset = divmod(start, item_size)
                    part_size = min(item_size - offset, page_end - start)
                    offset += items.offset + indexes[position] * item_size
                    parts.append(os.pread(file.fileno(), part_size, offset))
                    start += part_size
            return b"".join(parts)

        async def read_pages(offset: int, end: int) -> AsyncGenerator[Buffer, None]:
            for start in range(offset, end, page_size):
                page_end = min(start + page_size, end)
                yield await store.disk.run_read(partial(read_page, start, page_end))

        return await self.send_chunks(request, web.StreamResponse(), read_pages, range(size))

    async def send_chunks(
        self,
        request: web.Request,
        response: web.StreamResponse,
        read_range: RangeReader,
        offsets: range,
        kind: TransferKind = TransferKind.READ,
        expected: BlobRef | None = None,
    ) -> web.StreamResponse:
        """Send the bytes at `offsets`, which must match `expected` if that is set.

        A failure after the first chunk closes the connection.
        """
        response.headers.update(_HEADERS)
        response.content_length = size = len(offsets)
        if request.method == "HEAD" or (transport := request.transport) is None:
            return response
        transport.set_write_buffer_limits(1)  # a write then ends only when the socket has it all
        paced = PacedResponse(transport.abort)
        chunks = paced.read_chunks(read_range, offsets.start, offsets.stop)
        chunks = self._verify_chunks(chunks, expected) if expected else chunks
        chunks = self._transfers.pace_chunks(chunks, size, kind, paced)
        try:
            async with contextlib.aclosing(chunks):
                async for chunk in chunks:
                    await response.prepare(request)
                    await response.write(chunk)
                    size -= len(chunk)
                    del chunk  # a response that waits for its slot holds no memory
        except (OSError, RefusedError) as error:
            if not response.prepared:
                raise RefusedError(
                    ErrorCode.UNAVAILABLE, f"cannot read the blob: {error}"
                ) from error
        if size:
            transport.abort()
        return response

    async def _verify_chunks(
        self, chunks: AsyncGenerator[Buffer, None], blob: BlobRef
    ) -> AsyncGenerator[Buffer, None]:
        """Yield `chunks`, but the last one only if they match `blob`."""
        hasher, size = blake3(), 0

        def check_chunk(chunk: Buffer | None) -> Buffer:
            nonlocal size
            if chunk is not None:
                hasher.update(chunk)
                size += len(chunk)
                if size < blob.size or hasher.hexdigest() == blob.digest:
                    return chunk
            raise RefusedError(ErrorCode.UNAVAILABLE, f"the copy of {blob.digest} is corrupt")

        try:
            async with contextlib.aclosing(chunks):
                while size < blob.size:
                    yield check_chunk(await anext(chunks, None))  # no variable keeps it in memory
        except (OSError, RefusedError):
            self._store.add_suspect(blob.digest)
            raise

    async def _open_blob(
        self, digest: Digest, claimed_size: int | None, data: bytes | None
    ) -> tuple[int, RangeReader]:
        store = self._store
        if data:
            return len(data), lambda offset, end: split_buffer(memoryview(data)[offset:end])
        await store.verify_blob_once(digest)
        if (
            claimed_size
            and not store.get_path(digest)
            and (blob := await self._relay.find_blob(digest, claimed_size))
        ):
            return blob.size, partial(self._relay.read_blob, blob)
        if self._bucket is not None and not store.get_path(digest):
            found = await self._wait_for_search(self._bucket, digest)
            if found and found[1]:
                return found[1], partial(self._bucket.read_object, found[0])
        path = store.get_whole_file(digest)
        return store.get_size(digest), partial(read_file, path)

    async def _wait_for_search(self, bucket: Bucket, digest: Digest) -> tuple[str, int] | None:
        """Return `bucket.find_object(digest)`, or refuse after `NODE_TIMEOUT_S`.

        The search then continues, and the reader's next request gets the object that it found.
        """

        async def find_object() -> tuple[str, int] | None:
            found = None
            try:
                with self._search_limit.acquire_slot():
                    found = await bucket.find_object(digest)
                return found
            finally:
                if found and loop.time() >= deadline_s:
                    loop.call_later(SILENCE_TIMEOUT_S, self._searches.pop, digest)
                else:
                    del self._searches[digest]

        deadline_s = (loop := asyncio.get_running_loop()).time() + NODE_TIMEOUT_S
        if digest not in self._searches:
            self._searches[digest] = self._context.start_task(find_object())
        await asyncio.wait([search := self._searches[digest]], timeout=NODE_TIMEOUT_S)
        if not search.done():
            message = f"the object store did not answer within {NODE_TIMEOUT_S:g} s"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)
        return search.result()
