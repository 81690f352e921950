"""Sends several small blobs in one response, since a request costs more than their bytes."""

from collections.abc import AsyncGenerator, Sequence

from aiohttp import web

from hearthline.client.storage import MAX_BATCHED_BLOB_SIZE
from hearthline.client.storage_transport import CHUNK_SIZE, read_file
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage.reads import BlobSender
from hearthline.storage.store import BlobStore


async def send_blobs(
    sender: BlobSender, store: BlobStore, request: web.Request, digests: Sequence[Digest]
) -> web.StreamResponse:
    """Answer `request` with the concatenation of the local `digests`, which the client verifies."""
    files = [
        (store.get_cached_bytes(digest) or store.get_whole_file(digest), store.get_size(digest))
        for digest in digests
    ]
    if (largest_size := max(size for _, size in files)) > MAX_BATCHED_BLOB_SIZE:
        message = f"a blob has {largest_size} bytes, above the limit of {MAX_BATCHED_BLOB_SIZE}"
        raise RefusedError(ErrorCode.TOO_LARGE, message)

    async def read_range(offset: int, end: int) -> AsyncGenerator[Buffer, None]:
        page = bytearray()
        for source, size in files:
            if isinstance(source, bytes):
                page += source[max(0, offset) : max(0, end)]
            elif offset < size and end > 0:
                async for chunk in read_file(source, max(0, offset), min(size, end)):
                    page += chunk
            offset, end = offset - size, end - size
            if len(page) >= CHUNK_SIZE:
                yield page
                page = bytearray()
        if page:
            yield page

    offsets = range(sum(size for _, size in files))
    return await sender.send_chunks(request, web.StreamResponse(), read_range, offsets)
