"""Stores a copy of the log archive, which the node cannot decrypt, and mirrors it to the bucket."""

import asyncio
import logging
import secrets
from collections.abc import Callable, Mapping
from functools import partial

import msgspec
from aiohttp import web
from yarl import URL

from hearthline import service
from hearthline.client.concurrency import Notifier, run_with_timeout
from hearthline.client.log_archive import (
    ARCHIVE_SIGNATURE_HEADER,
    LOG_ARCHIVE_PATH,
    ArchiveListing,
    ArchiveRequest,
    format_target,
)
from hearthline.client.retries import compute_backoff_s
from hearthline.client.wire import LOST_LOG_MESSAGE
from hearthline.pool.log_archive import (
    CHECKPOINT_SLOT,
    SEGMENT_SLOT_PREFIX,
    STATE_SLOT,
    LogVersion,
    ObjectDirectory,
    ObjectName,
    find_missing_requirement,
    parse_object_name,
    rank_slot,
    read_requirements,
    select_latest_versions,
)
from hearthline.protocol.crypto import Signature, Signed, compute_digest, is_signature_valid
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.storage import timing
from hearthline.storage.context import NodeContext
from hearthline.storage.log_bucket import LogBucket
from hearthline.storage.round_file import RoundFile
from hearthline.storage.scrub import BYTES_PER_S
from hearthline.timing import ABANDON_TIMEOUT_S, CHECK_INTERVAL_S, RESEND_TIMEOUT_S

_logger = logging.getLogger(__name__)


class LogArchiveService:
    """Serves the holder of the pool's secret. It needs no coordinator, so a restore can read it."""

    def __init__(
        self, context: NodeContext, bucket: LogBucket | None, round_file: RoundFile
    ) -> None:
        self.failure_count = 0  # of consecutive copies to the bucket
        self._context = context
        self._disk = context.store.disk
        self._bucket = bucket
        self._round_file = round_file
        self._directory = ObjectDirectory(context.store.directory)
        self._directory.prepare_directory()
        self._write_count = 1  # the objects from before the start count as one write
        self._mirrored_count = 0
        self._is_mirror_slow = False
        self._bucket_version: str | None = None  # of its head; None until it has been listed
        self._has_received_state = False
        self._process_id = secrets.token_hex(16)
        self._notifier = Notifier()

    def add_routes(self, application: web.Application) -> None:
        """Add the archive's endpoints to `application`."""
        application.router.add_get(LOG_ARCHIVE_PATH, self._list_objects)
        application.router.add_get(LOG_ARCHIVE_PATH + "/{name}", self._get_object)
        application.router.add_put(LOG_ARCHIVE_PATH + "/{name}", self._put_object)

    async def scrub_objects(self, is_pool_idle: Callable[[], bool]) -> None:
        """Delete corrupt objects, which a coordinator then replaces, until cancelled."""
        while True:
            for item in (await self._disk.run_read(self._directory.list_versions)).items():
                while not is_pool_idle():
                    await asyncio.sleep(CHECK_INTERVAL_S)
                data = await self._read_object(ObjectName(*item))
                await asyncio.sleep(len(data or b"") / BYTES_PER_S)
            await asyncio.sleep(timing.SCRUB_INTERVAL_S)

    async def mirror_objects(self) -> None:
        """Copy each new object to the bucket, if there is one, until cancelled."""
        while self._bucket is not None:
            await self._notifier.wait_until(lambda: self._mirrored_count < self._write_count)
            write_count = self._write_count
            try:
                await self._update_bucket(self._bucket)
            except RefusedError as error:
                _logger.error(
                    "cannot copy the log archive to the bucket: %s", error.__cause__ or error
                )
                self.failure_count, self._is_mirror_slow = self.failure_count + 1, True
                self._notifier.notify_all()
                await asyncio.sleep(compute_backoff_s(self.failure_count, RESEND_TIMEOUT_S))
            else:
                self._mirrored_count, self.failure_count = write_count, 0
                self._is_mirror_slow = False
                self._notifier.notify_all()

    async def _update_bucket(self, bucket: LogBucket) -> None:
        """Upload an object only once the bucket has what it requires, maybe from other nodes."""
        versions = await self._disk.run_read(self._directory.list_versions)
        stored_names = await bucket.list_archive_objects()
        stored_versions = select_latest_versions(stored_names)
        self._bucket_version = stored_versions.get(STATE_SLOT, "")
        self._notifier.notify_all()
        if not _may_replace_archive(versions, self._bucket_version):
            return None
        for slot in sorted(versions, key=rank_slot):
            name, min_version = ObjectName(slot, versions[slot]), stored_versions.get(slot, "")
            if slot.startswith(SEGMENT_SLOT_PREFIX):
                min_version = max(min_version, stored_versions.get(CHECKPOINT_SLOT, ""))
            if name.version <= min_version:
                continue
            if (data := await self._read_object(name)) is None:
                return await self._update_bucket(bucket)  # it was replaced or deleted
            if missing := find_missing_requirement(name, read_requirements(data), stored_versions):
                message = f"{name} requires {missing}, which no node has copied there yet"
                raise RefusedError(ErrorCode.UNAVAILABLE, message)
            await bucket.write_archive_object(name, data)
            stored_versions[slot] = name.version
        latest_versions = select_latest_versions(map(ObjectName._make, stored_versions.items()))
        for name in stored_names:
            if name.version != latest_versions.get(name.slot):
                await bucket.delete_archive_object(name)

    async def _read_object(self, name: ObjectName) -> bytes | None:
        def read_object() -> bytes | None:
            if (data := self._directory.read_object(name)) is None:
                self._directory.delete_object(name)
            return data

        return await self._disk.run_operation(read_object, is_slow=True)

    async def _list_objects(self, request: web.Request) -> web.Response:
        self._check_signature(request)
        await self._wait_for_bucket(lambda: self._bucket_version is not None)
        has_received_state = self._has_received_state  # `versions` must include that state
        list_versions = partial(self._directory.list_versions, "omits_rounds" in request.query)
        versions = await self._disk.run_read(list_versions)
        listing = ArchiveListing(
            self._context.name,
            versions,
            self._round_file.round_number,
            self._context.peers.urls,
            has_received_state,
            self._round_file.first_round_number,
            self._directory.stamp.is_valid,
            self._bucket.config if self._bucket else None,
            bucket_version=self._bucket_version or "",
            process_id=self._process_id,
        )
        return service.encode_response(listing)

    async def _get_object(self, request: web.Request) -> web.Response:
        self._check_signature(request)
        if (data := await self._read_object(name := _read_name(request))) is None:
            raise RefusedError(ErrorCode.NOT_FOUND, f"archive object {name} is not here")
        return web.Response(body=data)

    async def _put_object(self, request: web.Request) -> web.Response:
        """It may use the disk's reserve: lowering `retention_rounds` must work on a full disk."""
        self._check_signature(request)
        name, data = _read_name(request), await _read_body(request)
        if await self._disk.run_operation(partial(compute_digest, data)) != _get_digest(request):
            raise RefusedError(ErrorCode.MALFORMED, "the body does not match body_digest")
        write_object = partial(self._directory.write_object, name, data)
        await self._disk.run_operation(write_object, is_slow=True)
        # After the write, so that a restore which lists after its fence sees all acknowledged ones.
        if await self._disk.run_read(partial(self._directory.is_fenced, name)):
            message = "the pool was restored, so this coordinator is outdated; move its data away"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)
        if name.slot == STATE_SLOT and not self._directory.stamp.is_valid:
            await self._disk.run_operation(self._directory.stamp.mark_valid)
        self._has_received_state |= name.slot == STATE_SLOT
        if not name.slot.startswith(SEGMENT_SLOT_PREFIX):  # it is of no use before the next head
            self._write_count = write_count = self._write_count + 1
            self._notifier.notify_all()
            if "is_urgent" not in request.query:
                await self._wait_for_bucket(lambda: self._mirrored_count >= write_count)
        return service.encode_response(None)

    async def _wait_for_bucket(self, predicate: Callable[[], bool]) -> None:
        """While the bucket fails, it lags instead of stopping the pool."""
        if self._bucket is not None and not await self._notifier.wait_until(
            lambda: predicate() or self._is_mirror_slow, RESEND_TIMEOUT_S
        ):
            self._is_mirror_slow = True

    def is_signed(self, method: str, url: URL, headers: Mapping[str, str]) -> bool:
        """Return whether the holder of the pool's secret has signed a request."""
        name = url.path.removeprefix(LOG_ARCHIVE_PATH).removeprefix("/")
        target = format_target(self._process_id, name)
        body = ArchiveRequest(method, target, url.query.get("body_digest", ""))
        try:
            signature = msgspec.convert(headers.get(ARCHIVE_SIGNATURE_HEADER), Signature)
            return is_signature_valid("", Signed(body, self._context.genesis.pool_key, signature))
        except (msgspec.ValidationError, UnicodeError):
            return False

    def _check_signature(self, request: web.Request) -> None:
        if not self.is_signed(request.method, request.rel_url, request.headers):
            message = f"the request is not signed with the secret of pool {self._context.pool_id}"
            message += ", or the node has restarted since" if "name" in request.match_info else ""
            raise RefusedError(ErrorCode.UNAUTHORIZED, message)


def _may_replace_archive(versions: Mapping[str, str], bucket_version: str) -> bool:
    """A pool that has started again with empty disks must not replace the bucket's archive."""
    own_version = max(versions.get(slot, "") for slot in (CHECKPOINT_SLOT, STATE_SLOT))
    own, stored = LogVersion.from_text(own_version), LogVersion.from_text(bucket_version)
    is_fork = bool(own_version and bucket_version) and own.is_fork_of(stored)
    if is_fork and own_version > bucket_version:  # otherwise, it may only precede a restore
        message = f"it holds another log of this pool: {LOST_LOG_MESSAGE}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message)
    return not is_fork


def _get_digest(request: web.Request) -> str:
    return request.query.get("body_digest", "")


def _read_name(request: web.Request) -> ObjectName:
    if (name := parse_object_name(request.match_info["name"])) is None:
        raise RefusedError(ErrorCode.MALFORMED, "the object's name is not SLOT.VERSION")
    return name


async def _read_body(request: web.Request) -> bytes:
    chunks = []
    try:
        while chunk := await run_with_timeout(request.content.readany(), ABANDON_TIMEOUT_S):
            chunks.append(chunk)
    except (OSError, web.RequestPayloadError) as error:
        raise RefusedError(ErrorCode.REQUEST_TIMEOUT, "the body is incomplete") from error
    return b"".join(chunks)
