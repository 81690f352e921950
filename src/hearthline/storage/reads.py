"""Answers requests for blobs, for their byte ranges and for their items."""

import contextlib
import os
from collections.abc import AsyncGenerator, Callable
from functools import partial
from http import HTTPStatus

from aiohttp import web

from hearthline.client.storage import MAX_ITEMS_SIZE, ItemsRequest
from hearthline.client.storage_transport import CHUNK_SIZE, read_file
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage.bucket import Bucket
from hearthline.storage.context import NodeContext
from hearthline.storage.limits import ConcurrencyLimit
from hearthline.storage.relay import BlobRelay
from hearthline.storage.transfers import TransferKind, TransferQueue

RangeReader = Callable[[int, int], AsyncGenerator[Buffer, None]]  # takes offset and end

MAX_BUCKET_SEARCHES = 64

_HEADERS = {"Content-Type": "application/octet-stream"}
_BLOB_HEADERS = {"Accept-Ranges": "bytes", "Cache-Control": "public, max-age=31536000, immutable"}


class BlobSender:
    """Streams from the store, the relay or the bucket; memory does not depend on a blob's size."""

    def __init__(
        self,
        context: NodeContext,
        transfers: TransferQueue,
        relay: BlobRelay,
        bucket: Bucket | None,
    ) -> None:
        self._bucket = bucket
        self._search_limit = ConcurrencyLimit(MAX_BUCKET_SEARCHES, "searches of the object store")
        self._store = context.store
        self._relay = relay
        self._transfers = transfers

    async def send_blob(
        self, request: web.Request, digest: Digest, claimed_size: int | None, kind: TransferKind
    ) -> web.StreamResponse:
        """Answer a GET or HEAD `request` for `digest`. With `claimed_size`, it may be relayed."""
        size, read_range = await self._open_blob(digest, claimed_size)
        response = web.StreamResponse(headers=_BLOB_HEADERS)
        offset, end = 0, size
        if "Range" in request.headers:
            try:
                offset, end, _ = request.http_range.indices(size)
            except ValueError:
                offset = end
            if offset >= end:
                status = HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE
                return web.Response(status=status, headers={"Content-Range": f"bytes */{size}"})
            response.set_status(HTTPStatus.PARTIAL_CONTENT)
            response.headers["Content-Range"] = f"bytes {offset}-{end - 1}/{size}"
        return await self.send_chunks(
            request, response, read_range(offset, end), end - offset, kind
        )

    async def send_items(
        self, request: web.Request, digest: Digest, items: ItemsRequest
    ) -> web.StreamResponse:
        """Answer `request` with the concatenated `items` of the local blob `digest`."""
        store, item_size, indexes = self._store, items.item_size, items.indexes
        path, size = store.get_whole_file(digest), item_size * len(indexes)
        if size > MAX_ITEMS_SIZE:
            message = f"the items have {size} bytes, above the limit of {MAX_ITEMS_SIZE}"
            raise RefusedError(ErrorCode.TOO_LARGE, message)
        end = items.offset + item_size * (max(indexes, default=-1) + 1)
        if end > store.get_size(digest):
            message = f"an item ends at byte {end}, but the blob has {store.get_size(digest)}"
            raise RefusedError(ErrorCode.MALFORMED, message)

        def read_page(start: int) -> bytes:
            parts, page_end = [], min(start + CHUNK_SIZE, size)
            with path.open("rb", buffering=0) as file:
                while start < page_end:
                    position, offset = divmod(start, item_size)
                    part_size = min(item_size - offset, page_end - start)
                    offset += items.offset + indexes[position] * item_size
                    parts.append(os.pread(file.fileno(), part_size, offset))
                    start += part_size
            return b"".join(parts)

        async def read_pages() -> AsyncGenerator[Buffer, None]:
            for start in range(0, size, CHUNK_SIZE):
                yield await store.disk.run_operation(partial(read_page, start), is_slow=True)

        return await self.send_chunks(request, web.StreamResponse(), read_pages(), size)

    async def send_chunks(
        self,
        request: web.Request,
        response: web.StreamResponse,
        chunks: AsyncGenerator[Buffer, None],
        size: int,
        kind: TransferKind = TransferKind.READ,
    ) -> web.StreamResponse:
        """Send the `size` bytes of `chunks`. A later failure closes the connection."""
        response.headers.update(_HEADERS)
        response.content_length = size
        if request.method == "HEAD" or (transport := request.transport) is None:
            return response
        transport.set_write_buffer_limits(1)  # a write then ends only when the socket has it all
        chunks = self._transfers.pace_chunks(chunks, size, kind, transport.abort)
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

    async def _open_blob(self, digest: Digest, claimed_size: int | None) -> tuple[int, RangeReader]:
        store = self._store
        if (
            claimed_size
            and not store.get_path(digest)
            and (blob := await self._relay.find_blob(digest, claimed_size))
        ):
            return blob.size, partial(self._relay.read_blob, blob)
        if self._bucket is not None and not store.get_path(digest):
            with self._search_limit.acquire_slot():
                if found := await self._bucket.find_object(digest):
                    return found[1], partial(self._bucket.read_object, found[0])
        path = store.get_whole_file(digest)
        return store.get_size(digest), partial(read_file, path)
