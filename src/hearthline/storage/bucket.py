"""A pool's blobs in an S3-compatible bucket, under the prefix `<pool ID>/`.

`blobs/<digest>/<round number>` holds the bytes, with round 0 for a permanent blob. Equal updates of
two rounds are separate objects, so deleting one round never affects another. The empty object
`rounds/<round number>/<digest>` lists an update for that deletion.
"""

import contextlib
import os
from collections.abc import AsyncGenerator, Iterator
from datetime import timedelta
from pathlib import Path

import obstore
from obstore.exceptions import BaseError
from obstore.store import S3Store

from hearthline.client.storage_transport import CHUNK_SIZE
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef

_CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
_REQUEST_TIMEOUT = timedelta(minutes=10)  # includes the body, which a slow reader paces


class Bucket:
    """Every failure of the server becomes the refusal `unavailable`."""

    def __init__(self, config: ObjectStoreConfig, pool_id: Digest) -> None:
        missing_names = [name for name in _CREDENTIAL_VARIABLES if not os.environ.get(name)]
        if missing_names and not config.use_instance_role:
            raise HearthlineError(
                f"[object_store] needs {' and '.join(missing_names)} in the environment, "
                "or use_instance_role = true"
            )
        self._store = S3Store(
            config.bucket,
            prefix=pool_id,
            config={"endpoint": config.endpoint} if config.endpoint else {},
            region=config.region,
            client_options={"allow_http": True, "timeout": _REQUEST_TIMEOUT},
            retry_config={"max_retries": 2},
        )

    async def upload_blob(self, path: Path, digest: Digest, round_number: int) -> None:
        """Store the file at `path`. The request's signature covers its bytes."""
        with _convert_errors():
            if round_number:
                await self._store.put_async(f"rounds/{round_number}/{digest}", b"")
            await self._store.put_async(f"blobs/{digest}/{round_number}", path, max_concurrency=2)

    async def has_blob(self, blob: BlobRef, round_number: int) -> bool:
        """Return whether the bucket holds `blob` for `round_number`."""
        with _convert_errors(), contextlib.suppress(FileNotFoundError):
            metadata = await self._store.head_async(f"blobs/{blob.digest}/{round_number}")
            return metadata["size"] == blob.size
        return False

    async def find_object(self, digest: Digest) -> tuple[str, int] | None:
        """Return the key and size of the latest object that holds `digest`, if there is one."""
        with _convert_errors():
            items = await obstore.list(self._store, f"blobs/{digest}").collect_async()
        latest = max(items, key=lambda item: item["last_modified"], default=None)
        return (latest["path"], latest["size"]) if latest else None

    async def read_object(self, key: str, offset: int, end: int) -> AsyncGenerator[bytes, None]:
        """Yield the bytes from `offset` to `end` of the object `key`."""
        with _convert_errors():
            response = await self._store.get_async(key, options={"range": (offset, end)})
            async for chunk in response.stream(CHUNK_SIZE):
                yield bytes(chunk)

    async def list_round_numbers(self) -> list[int]:
        """Return the rounds of which the bucket holds updates."""
        with _convert_errors():
            result = await self._store.list_with_delimiter_async("rounds")
        return [int(prefix.rpartition("/")[2]) for prefix in result["common_prefixes"]]

    async def delete_round(self, round_number: int) -> None:
        """Delete the updates of `round_number`."""
        with _convert_errors():
            async for page in obstore.list(self._store, f"rounds/{round_number}", chunk_size=1000):
                markers = [item["path"] for item in page]
                digests = (marker.rpartition("/")[2] for marker in markers)
                await self._store.delete_async(
                    [f"blobs/{digest}/{round_number}" for digest in digests]
                )
                await self._store.delete_async(markers)


@contextlib.contextmanager
def _convert_errors() -> Iterator[None]:
    """The message omits the server's text, which may name the access key; the cause has it."""
    try:
        yield
    except (BaseError, OSError) as error:
        message = f"the object store failed with {type(error).__name__}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from error
