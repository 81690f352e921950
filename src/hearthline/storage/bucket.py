"""A pool's blobs in an S3-compatible bucket, under the prefix `<pool ID>/`.

`blobs/<digest>/<round number>` holds the bytes, with round 0 for a permanent blob. Equal updates of
two rounds are separate objects, so deleting one round never affects another. The empty object
`rounds/<round number>/<digest>` lists an update for that deletion.
"""

import asyncio
import contextlib
import os
import re
from collections.abc import AsyncGenerator, Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path
from typing import TYPE_CHECKING

import obstore
from blake3 import blake3
from obstore.store import S3Store

from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.storage.bucket_versions import ObjectVersions

if TYPE_CHECKING:
    from obstore.store import S3Config

_ENDPOINT_VARIABLES = ("AWS_ENDPOINT", "AWS_ENDPOINT_URL", "AWS_ENDPOINT_URL_S3")
_CREDENTIAL_VARIABLES = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")
_SIGNING_VARIABLES = (*_CREDENTIAL_VARIABLES, "AWS_SESSION_TOKEN")
_REQUEST_TIMEOUT = timedelta(minutes=10)  # includes the body, which a slow reader paces
_RESPONSE_TIMEOUT = timedelta(seconds=30)  # without a byte of the response; includes sending a part
_READ_SIZE = 2**18
_MIN_PART_SIZE = 5 * 2**20  # this and the next are limits of S3
_MAX_PART_COUNT = 10_000
_CONCURRENT_DELETIONS = 32


class UnreadableObjectError(RefusedError):
    """The server lists an object, but fails to serve it."""


class Bucket:
    """Every failure of the server becomes the refusal `unavailable`."""

    def __init__(self, config: ObjectStoreConfig, pool_id: Digest) -> None:
        self.config = config
        missing_names = [name for name in _CREDENTIAL_VARIABLES if not os.environ.get(name)]
        if missing_names and not config.use_instance_role:
            raise HearthlineError(
                f"[object_store] needs {' and '.join(missing_names)} in the environment, "
                "or use_instance_role = true"
            )
        for name in _SIGNING_VARIABLES:
            if match := re.search(r"[\x00-\x1f\x7f]", os.environ.get(name, "")):
                raise HearthlineError(f"{name} contains the character {match[0]!r}; remove it")
        self._store = S3Store(
            config.bucket,
            prefix=pool_id,
            config=_build_store_config(config),
            client_options={
                "allow_http": True,
                "timeout": _REQUEST_TIMEOUT,
                "read_timeout": _RESPONSE_TIMEOUT,
            },
            retry_config={"max_retries": 2, "retry_timeout": _RESPONSE_TIMEOUT},
        )
        timeout_s = _RESPONSE_TIMEOUT.total_seconds()
        self._versions = ObjectVersions(config, pool_id, timeout_s, _CONCURRENT_DELETIONS)
        self._version_executor = ThreadPoolExecutor(_CONCURRENT_DELETIONS)  # apart from disk I/O

    async def upload_blob(self, path: Path, digest: Digest, round_number: int) -> None:
        """Store the file at `path`. The request's signature covers its bytes."""
        with convert_errors():
            if round_number:
                await self._store.put_async(f"rounds/{round_number}/{digest}", b"")
            part_size = max(_MIN_PART_SIZE, path.stat().st_size // _MAX_PART_COUNT + 1)
            await self._store.put_async(
                _build_key(digest, round_number), path, chunk_size=part_size, max_concurrency=2
            )

    async def has_blob(self, blob: BlobRef, round_number: int) -> bool:
        """Return whether a reader's search finds an object of `blob` for `round_number`."""
        sizes = await self._list_objects(blob.digest)
        return sizes.get(_build_key(blob.digest, round_number)) == blob.size

    async def verify_blob(self, blob: BlobRef, round_number: int) -> bool:
        """Return whether a reader gets the bytes of `blob` until `round_number` is deleted.

        Only its digest counts, because the size can be that of a truncated file.
        """
        sizes, key = await self._list_objects(blob.digest), _build_key(blob.digest, round_number)
        for item in {key, next(iter(sizes), key)}:
            if not sizes.get(item):
                return False
            hasher = blake3()
            try:
                async for chunk in self.read_object(item, 0, sizes[item]):
                    hasher.update(chunk)
            except RefusedError as error:
                refusal = error.refusal
                raise UnreadableObjectError(refusal.code, refusal.message) from error.__cause__
            if hasher.hexdigest() != blob.digest:
                return False
        return True

    async def find_object(self, digest: Digest) -> tuple[str, int] | None:
        """Return the key and size of the latest object that holds `digest`, if there is one."""
        return next(iter((await self._list_objects(digest)).items()), None)

    async def find_permanent_object(self, digest: Digest) -> tuple[str, int] | None:
        """Like `find_object`, but ignore the objects of updates."""
        sizes, key = await self._list_objects(digest), _build_key(digest, 0)
        return (key, sizes[key]) if sizes.get(key) else None

    async def read_object(self, key: str, offset: int, end: int) -> AsyncGenerator[bytes, None]:
        """Yield the bytes from `offset` to `end` of the object `key`."""
        with convert_errors():
            response = await self._store.get_async(key, options={"range": (offset, end)})
            async for chunk in response.stream(_READ_SIZE):
                yield bytes(chunk)

    async def list_round_numbers(self) -> list[int]:
        """Return the rounds of which the bucket holds updates."""
        with convert_errors():
            result = await self._store.list_with_delimiter_async("rounds")
        numbers = map(_parse_round_number, result["common_prefixes"])
        return [number for number in numbers if number is not None]

    async def delete_round(self, round_number: int) -> None:
        """Delete the updates of `round_number` permanently."""

        async def delete_update(marker: str) -> None:
            await self._delete_object(_build_key(marker.rpartition("/")[2], round_number))
            await self._delete_object(marker)

        with convert_errors():
            prefix = f"rounds/{round_number}"
            async for page in obstore.list(self._store, prefix, chunk_size=_CONCURRENT_DELETIONS):
                await asyncio.gather(*(delete_update(item["path"]) for item in page))

    async def delete_permanent_object(self, digest: Digest) -> None:
        """Delete the permanent blob `digest`, with all its versions."""
        with convert_errors():
            await self._delete_object(_build_key(digest, 0))

    async def _delete_object(self, key: str) -> None:
        """Delete `key` with all its versions, which a plain deletion would only hide."""
        with contextlib.suppress(FileNotFoundError):
            if (await self._store.head_async(key))["version"] is None:
                await self._store.delete_async(key)
            else:
                await asyncio.get_running_loop().run_in_executor(
                    self._version_executor, self._versions.delete_versions, key
                )

    async def _list_objects(self, digest: Digest) -> dict[str, int]:
        """Return the size of each object of `digest` by its key, the latest object first."""
        with convert_errors():
            items = await obstore.list(self._store, f"blobs/{digest}").collect_async()
        items = [item for item in items if _parse_round_number(item["path"]) is not None]
        items.sort(key=lambda item: item["last_modified"], reverse=True)
        return {item["path"]: item["size"] for item in items}


def _build_key(digest: Digest, round_number: int) -> str:
    return f"blobs/{digest}/{round_number}"


def _build_store_config(config: ObjectStoreConfig) -> "S3Config":
    """Set each option that selects the server, since obstore reads the rest from `os.environ`."""
    options: S3Config = {
        "region": config.region,
        "unsigned_payload": False,
        "disable_bulk_delete": True,  # some servers lack DeleteObjects
    }
    if config.endpoint:
        return options | {
            "aws_endpoint_url_s3": config.endpoint,  # takes precedence over `endpoint`
            "virtual_hosted_style_request": False,
        }
    if names := [name for name in _ENDPOINT_VARIABLES if name in os.environ]:
        raise HearthlineError(
            f"[object_store] has no endpoint, which selects Amazon S3, but {names[0]} is set; "
            "move its value to endpoint in pool.toml, or unset it"
        )
    return options


def _parse_round_number(key: str) -> int | None:
    """Return the round that ends `key`; None for a directory marker or another program's key."""
    suffix = key.rpartition("/")[2]
    return int(suffix) if suffix.isdecimal() else None


@contextlib.contextmanager
def convert_errors() -> Iterator[None]:
    """The message omits the server's text, which may name the access key; the cause has it."""
    try:
        yield
    except Exception as error:  # a panic of obstore has no importable type
        message = f"the object store failed with {type(error).__name__}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message) from error
