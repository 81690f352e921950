"""Reads the log archive on storage nodes, and writes it to a write quorum of their hosts."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from typing import Any, ClassVar, TypeVar

import aiohttp
import msgspec

from hearthline.client.failover import REQUEST_ERRORS, cancel_task
from hearthline.client.storage_transport import StorageTransport, split_buffer
from hearthline.pool.log_archive import (
    CHECKPOINT_SLOT,
    SEGMENT_SLOT_PREFIX,
    STATE_SLOT,
    ObjectCipher,
    ObjectName,
    Requirements,
    rank_slot,
    select_latest_versions,
)
from hearthline.pool.object_store import ObjectStoreConfig
from hearthline.protocol.crypto import (
    Signable,
    compute_digest,
    derive_signing_key,
    hash_tagged,
    sign_message,
)
from hearthline.protocol.errors import ErrorCode, HearthlineError, RefusedError
from hearthline.protocol.parameters import compute_write_quorum
from hearthline.timing import ABANDON_TIMEOUT_S, LOG_CYCLE_S, REQUEST_TIMEOUT_S, SILENCE_TIMEOUT_S

ResultT = TypeVar("ResultT")

LOG_ARCHIVE_PATH = "/internal/v1/log-archive"
ARCHIVE_SIGNATURE_HEADER = "Hearthline-Archive-Signature"

_SPARE_HOST_COUNT = 2  # that are listed beyond `replica_count`, to replace failed holders
_MIN_BYTES_PER_S = 100_000  # below which an upload times out
_READ_TIMEOUT = aiohttp.ClientTimeout(sock_connect=REQUEST_TIMEOUT_S, sock_read=ABANDON_TIMEOUT_S)


class ArchiveRequest(Signable, frozen=True):
    """Authorizes one request. A node verifies it with `pool_key`, even without a coordinator.

    It is signed for the empty pool ID, because a restore knows only the secret.
    """

    domain: ClassVar[str] = "log-archive"
    method: str
    name: str  # `format_target`; empty for a listing
    body_digest: str  # empty without a body


def format_target(process_id: str, name: str) -> str:
    """Bind a request for the object `name` to one process, so that no other accepts a copy of it.

    A repeated head would otherwise make a restarted node vouch for a rolled-back disk.
    """
    return f"{process_id}/{name}" if process_id and name else name


class ArchiveListing(msgspec.Struct, frozen=True):
    """What one storage node holds and knows."""

    node_name: str
    versions: dict[str, str]  # by slot
    round_number: int  # the highest that the node has seen
    storage_urls: dict[str, str] = {}  # by node name
    # Since the start of its process, after which its disk cannot have been rolled back:
    has_received_state: bool = False
    first_round_number: int | None = None
    is_original: bool = False  # its directory has a valid `DirectoryStamp`
    object_store: ObjectStoreConfig | None = None
    bucket_version: str = ""  # of the head in the bucket, when the node last listed that
    process_id: str = ""  # random; empty up to release 0.5.0


class ArchiveClient:
    """Sends single, signed requests to the nodes of `storage`."""

    def __init__(self, storage: StorageTransport, secret: bytes) -> None:
        self.storage = storage
        self.cipher = ObjectCipher(secret)
        self._signing_key = derive_signing_key(secret)
        self._process_ids: dict[str, str] = {}  # by node name, from the last listing

    async def list_objects(self, node_name: str, omits_rounds: bool = False) -> ArchiveListing:
        """Return the listing of the node `node_name`."""
        options = self._build_options("GET", "")
        path = LOG_ARCHIVE_PATH + "?omits_rounds=true" * omits_rounds
        listing = await self.storage.send_request(
            node_name, "GET", path, ArchiveListing, timeout=_READ_TIMEOUT, **options
        )
        self._process_ids[node_name] = listing.process_id
        return listing

    async def read_object(self, node_name: str, name: ObjectName) -> bytes:
        """Return the encrypted object `name`."""

        async def send_request(target: str) -> bytes:
            path, options = f"{LOG_ARCHIVE_PATH}/{name}", self._build_options("GET", target)
            async with self.storage.open_response(
                node_name, "GET", path, timeout=_READ_TIMEOUT, **options
            ) as response:
                return await response.read()

        return await self._call_process(node_name, name, send_request)

    async def write_object(
        self, node_name: str, name: ObjectName, data: bytes, *, is_urgent: bool = False
    ) -> None:
        """Return once the node has fsynced `data`, or a higher version of its slot.

        Unless `is_urgent`, the node first tries to copy it to the bucket.
        """
        digest = await asyncio.to_thread(compute_digest, data)
        path = f"{LOG_ARCHIVE_PATH}/{name}?body_digest={digest}"
        path += "&is_urgent=true" if is_urgent else ""
        timeout = aiohttp.ClientTimeout(REQUEST_TIMEOUT_S + len(data) / _MIN_BYTES_PER_S)

        async def send_request(target: str) -> None:
            options = self._build_options("PUT", target, digest)
            options["headers"]["Content-Length"] = str(len(data))
            options |= {"data": split_buffer(data), "timeout": timeout}
            await self.storage.send_request(node_name, "PUT", path, type(None), **options)

        await self._call_process(node_name, name, send_request)

    async def _call_process(
        self, node_name: str, name: ObjectName, send_request: Callable[[str], Awaitable[ResultT]]
    ) -> ResultT:
        """Only a listing learns of a restart, because the node may then lack earlier objects."""
        if node_name not in self._process_ids:
            await self.list_objects(node_name, omits_rounds=True)
        return await send_request(format_target(self._process_ids[node_name], str(name)))

    def _build_options(self, method: str, name: str, body_digest: str = "") -> dict[str, Any]:
        message = sign_message(self._signing_key, "", ArchiveRequest(method, name, body_digest))
        return {"headers": {ARCHIVE_SIGNATURE_HEADER: message.signature}}


class ArchiveWriter:
    """Writes to the first `replica_count` hosts of a fixed ranking, and hedges a lagging one."""

    def __init__(
        self, client: ArchiveClient, replica_count: int, omits_rounds: bool = False
    ) -> None:
        self._omits_rounds = omits_rounds  # from its listings
        self.replica_count = replica_count
        self.bucket_version = ""  # the highest of the last listings
        self._client = client
        self._versions: dict[str, dict[str, str]] = {}  # by node name, in the order of the ranking
        self._lag_times: dict[str, float] = {}  # by node name: when a request last failed or lagged

    @property
    def write_quorum(self) -> int:
        """The number of hosts that must hold an object."""
        return compute_write_quorum(self.replica_count, self._client.storage.placement.host_count)

    async def list_holders(self) -> dict[str, str]:
        """Choose the nodes of the following writes, and return the latest version of each slot.

        The first hosts and the recorded holders are always listed, whatever has failed before.
        """
        placement, down_names = (
            self._client.storage.placement,
            self._client.storage.health.down_names,
        )
        ranking = placement.rank_nodes(hash_tagged("log-archive"))
        ranking = placement.spread_nodes(sorted(ranking, key=down_names.__contains__))
        holders = [name for name in ranking if STATE_SLOT in self._versions.get(name, ())]
        count = self.replica_count + _SPARE_HOST_COUNT
        selected = {*holders, *ranking[:count], *sorted(ranking, key=self._is_avoided)[:count]}

        async def list_node(name: str) -> ArchiveListing:
            listing = await self._client.list_objects(name, self._omits_rounds)
            if listing.node_name != name:
                raise RefusedError(ErrorCode.UNAVAILABLE, f"its URL leads to {listing.node_name}")
            return listing

        names = [name for name in ranking if name in selected]
        listings = await self._call_quorum(list_node, names, self.write_quorum)
        if holders and listings.keys().isdisjoint(holders):  # else all would be uploaded again
            with suppress(RefusedError):
                listings |= await self._call_quorum(list_node, holders, 1)
        self._versions = {name: listings[name].versions for name in names if name in listings}
        self.bucket_version = max(listing.bucket_version for listing in listings.values())
        return self.list_latest_versions()

    def count_copies(self, name: ObjectName) -> int:
        """Return how many of the listed nodes hold `name`, or a higher version of its slot."""
        return sum(self._has_object(node_name, name) for node_name in self._versions)

    async def store_object(
        self,
        name: ObjectName,
        content: bytes,
        requirements: Requirements | None = None,
        *,
        is_urgent: bool = False,
    ) -> None:
        """Encrypt `content`, and return once a write quorum holds it."""
        encrypt_object = self._client.cipher.encrypt_object
        data = await asyncio.to_thread(encrypt_object, name, content, requirements)
        await self.store_encrypted_object(name, data, is_urgent=is_urgent)

    async def store_encrypted_object(
        self, name: ObjectName, data: bytes, *, is_urgent: bool = False
    ) -> None:
        """Return once a write quorum holds `data`; if `is_urgent`, without waiting for more."""
        names = sorted(self._versions, key=self._is_avoided)
        await self._call_quorum(
            lambda node_name: self._write_object(node_name, name, data, is_urgent=is_urgent),
            names[: self.replica_count],
            self.write_quorum,
            spare_names=names[self.replica_count :],
            is_urgent=is_urgent,
        )

    def list_holder_urls(self, slot: str) -> set[str]:
        """Return the URLs of the chosen nodes, and of the other listed ones that hold `slot`."""
        urls = self._client.storage.urls
        return {
            urls[node_name]
            for index, (node_name, versions) in enumerate(self._versions.items())
            if node_name in urls and (index < self.replica_count or slot in versions)
        }

    async def repair_copies(self, may_continue: Callable[[], bool]) -> None:
        """Copy each listed object to the holders that lack it, after those that it requires.

        A holder that fails a write gets no further object, and a spare host replaces it.
        """
        failed_names: set[str] = set()

        async def copy_object(node_name: str, name: ObjectName, data: bytes) -> None:
            try:
                await self._write_object(node_name, name, data)
            except REQUEST_ERRORS:
                failed_names.add(node_name)

        names = [ObjectName(*item) for item in self.list_latest_versions().items()]
        for name in sorted(names, key=lambda item: rank_slot(item.slot)):
            targets = self._list_lacking_holders(name, failed_names)
            if targets and may_continue() and (data := await self.read_intact_object(name)):
                while targets:
                    await asyncio.gather(*(copy_object(key, name, data) for key in targets))
                    targets = self._list_lacking_holders(name, failed_names)

    async def read_intact_object(self, name: ObjectName) -> bytes | None:
        """Return the encrypted object `name` from a listed node, if one has it intact."""
        for node_name in [item for item in self._versions if self._has_object(item, name)]:
            try:
                data = await self._client.read_object(node_name, name)
                await asyncio.to_thread(self._client.cipher.decrypt_object, name, data)
                return data
            except (*REQUEST_ERRORS, HearthlineError):  # a higher version may have replaced it
                continue
        return None

    async def read_content(self, name: ObjectName) -> bytes | None:
        """Like `read_intact_object`, but return the decrypted content."""
        if (data := await self.read_intact_object(name)) is None:
            return None
        return await asyncio.to_thread(self._client.cipher.decrypt_object, name, data)

    def list_latest_versions(self) -> dict[str, str]:
        """Return the latest version of each slot on the listed nodes."""
        return select_latest_versions(
            ObjectName(*item) for versions in self._versions.values() for item in versions.items()
        )

    def _has_object(self, node_name: str, name: ObjectName) -> bool:
        return self._versions[node_name].get(name.slot, "") >= name.version

    def _is_avoided(self, node_name: str) -> bool:
        has_lagged = (
            time.monotonic() < self._lag_times.get(node_name, -math.inf) + SILENCE_TIMEOUT_S
        )
        return has_lagged or node_name in self._client.storage.health.down_names

    def _list_lacking_holders(self, name: ObjectName, failed_names: set[str]) -> list[str]:
        """A spare host deletes the segments that it has taken only once it has a checkpoint."""
        node_names = [item for item in self._versions if item not in failed_names]
        holders = sorted(node_names, key=self._is_avoided)[: self.replica_count]
        if name.slot == CHECKPOINT_SLOT:
            holders += (
                node_name
                for node_name in node_names
                if node_name not in holders
                and any(slot.startswith(SEGMENT_SLOT_PREFIX) for slot in self._versions[node_name])
            )
        return [node_name for node_name in holders if not self._has_object(node_name, name)]

    async def _write_object(
        self, node_name: str, name: ObjectName, data: bytes, *, is_urgent: bool = False
    ) -> None:
        await self._client.write_object(node_name, name, data, is_urgent=is_urgent)
        if (versions := self._versions.get(node_name)) is not None:
            versions[name.slot] = max(name.version, versions.get(name.slot, ""))

    async def _call_quorum(
        self,
        call: Callable[[str], Awaitable[ResultT]],
        names: Sequence[str],
        min_count: int,
        *,
        spare_names: Sequence[str] = (),
        is_urgent: bool = False,
    ) -> dict[str, ResultT]:
        """Return at least `min_count` results. The other calls get LOG_CYCLE_S more to finish.

        One of `spare_names` replaces each call that fails, or takes twice as long as the first.
        """
        results: dict[str, ResultT] = {}
        failures: list[str] = []
        tasks: dict[asyncio.Task[None], str] = {}
        spares, start_time, hedge_time = list(spare_names), time.monotonic(), None

        async def call_node(name: str) -> None:
            try:
                results[name] = await call(name)
            except REQUEST_ERRORS as error:
                failures.append(f"{name}: {str(error) or type(error).__name__}")
                self._lag_times[name] = time.monotonic()

        def list_pending() -> list[asyncio.Task[None]]:
            return [task for task in tasks if not task.done()]

        def start_spares(count: int) -> None:
            while spares and (count := count - 1) >= 0:
                name = spares.pop(0)
                tasks[asyncio.create_task(call_node(name))] = name

        def cancel_calls() -> None:
            for task in tasks:
                cancel_task(task)

        tasks |= {asyncio.create_task(call_node(name)): name for name in names}
        try:
            while len(results) < min_count:
                start_spares(min_count - len(results) - len(list_pending()))
                if len(results) + len(pending := list_pending()) < min_count:
                    break
                now = time.monotonic()
                if results and hedge_time is None:
                    hedge_time = now + max(now - start_time, LOG_CYCLE_S)
                timeout_s = hedge_time - now if hedge_time and spares else None
                done, _ = await asyncio.wait(
                    pending, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                if not done:
                    self._lag_times |= {tasks[task]: time.monotonic() for task in pending}
                    start_spares(min_count - len(results))
                    hedge_time = 2 * time.monotonic() - start_time
            if not is_urgent and (pending := list_pending()):
                await asyncio.wait(pending, timeout=LOG_CYCLE_S)
        finally:
            asyncio.get_running_loop().call_later(LOG_CYCLE_S if is_urgent else 0, cancel_calls)
        if len(results) < min_count:
            message = f"the archive needs {min_count} storage host(s) ({'; '.join(failures)})"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)
        return dict(results)
