"""The log of a pool with several coordinators, stored through the coordinator's own etcd member.

One key holds the head position, and one key per index holds a digest and a compressed record.
"""

import asyncio
import math
import time
import zlib
from collections import deque
from contextlib import suppress

import aiohttp
import msgspec
import zstandard

from hearthline.coordinator.replication.etcd_client import (
    EtcdClient,
    KeyValue,
    Request,
    TransactionResponse,
    WatchResponse,
)
from hearthline.coordinator.replication.log import (
    LOG_START,
    LogPosition,
    LogRecord,
    LogUnavailableError,
    chain_record,
    check_page,
)
from hearthline.timing import CHECK_INTERVAL_S, POLL_INTERVAL_S

MAX_ELECTION_TIMEOUT_COUNT = 6  # etcd waits one to two timeouts before each of three attempts

_HEAD_KEY = b"hearthline/1/head"
_RECORD_PREFIX = b"hearthline/1/records/"
_DIGEST_SIZE = 32
_PAGE_RECORD_COUNT = 64
_WATCHED_RECORD_COUNT = 64
_MAX_ATTEMPT_COUNT = 3
_COMPRESSOR, _DECOMPRESSOR = zstandard.ZstdCompressor(level=1), zstandard.ZstdDecompressor()
_READ_HEAD: Request = {"request_range": {"key": _HEAD_KEY, "serializable": True}}
# etcd before 3.4.42, 3.5.28 and 3.6.9 can answer a linearizable range with stale data after a
# process pause. A transaction that contains a delete is ordered by the Raft log instead. Deleting
# a key that never exists creates no revision, and is allowed when the space quota is exhausted.
_BARRIER: Request = {"request_delete_range": {"key": b"hearthline/1/barrier"}}


class EtcdLog:
    """Implements `Log`. Calls fail until the supervisor reports a leader with `set_leader`."""

    def __init__(self, client: EtcdClient, election_ms: int) -> None:
        self._client = client
        self._max_election_s = MAX_ELECTION_TIMEOUT_COUNT * election_ms / 1000
        self._election_deadline = -math.inf  # until then, requests wait for a new leader
        self._leader: tuple[str | None, int] = (None, 0)
        self._response_term = 0
        self._election_s = election_ms / 1000
        self._slow_request_s = -math.inf  # when `has_slow_request` last saw one
        self._write_failure: str | None = None
        self._request_timeouts: dict[asyncio.Timeout, float] = {}  # with the start, oldest first
        self._changed = asyncio.Event()
        self._last_read: tuple[LogPosition, asyncio.Event] | None = None  # head, and `_changed`
        self._watched: deque[KeyValue] = deque(maxlen=_WATCHED_RECORD_COUNT)
        self._head_lock = asyncio.Lock()
        self._next_head_read: asyncio.Task[LogPosition | str] | None = None

    def get_leader_name(self) -> str | None:
        return self._leader[0]

    def set_leader(self, name: str | None, term: int) -> None:
        """Record the Raft leader, and repeat requests that were sent to the previous one.

        etcd drops a proposal that it forwarded to a failed leader without telling the client.
        """
        if (name, term) != self._leader:
            if self.get_leader_name() is not None:
                self._election_deadline = asyncio.get_running_loop().time() + self._max_election_s
            self._leader = (name, term)
            self._repeat_requests()
            self._notify_readers()

    def set_write_failure(self, reason: str | None) -> None:
        """Fail appends and barriers with `reason`, or with None allow them again."""
        if reason != self._write_failure:
            self._write_failure = reason
            self._repeat_requests()

    def may_have_new_leader(self) -> bool:
        """Return whether a request is waiting, or a response had a later term than the leader."""
        start_s = next(iter(self._request_timeouts.values()), math.inf)
        is_waiting = time.monotonic() - start_s > POLL_INTERVAL_S
        return is_waiting or self._leader[0] is None or self._response_term > self._leader[1]

    def has_slow_request(self) -> bool:
        """Return whether a running or recent request has taken half an election timeout."""
        now_s, start_s = time.monotonic(), next(iter(self._request_timeouts.values()), math.inf)
        if now_s - start_s > self._election_s / 2:
            self._slow_request_s = now_s
        return now_s - self._slow_request_s < self._max_election_s

    async def append_record(self, previous: LogPosition, data: bytes) -> LogRecord | None:
        record = chain_record(previous, data)
        key, value = _encode_key(record.position.index), _encode_record(record)
        head_value = msgspec.json.encode(record.position)
        response = await self._run_transaction(
            compare=[_compare_head(previous)],
            success=[
                {"request_put": {"key": key, "value": value}},
                {"request_put": {"key": _HEAD_KEY, "value": head_value}},
            ],
            failure=[{"request_range": {"key": key}}],
        )
        if response.succeeded:
            return record
        stored = response.responses[0].response_range.kvs
        return record if stored and stored[0].value.startswith(value[:_DIGEST_SIZE]) else None

    async def read_head(self) -> LogPosition:
        # Callers share a read only if it has not been sent yet.
        if self._next_head_read is None:
            self._next_head_read = asyncio.create_task(self._read_shared_head())
        result = await asyncio.shield(self._next_head_read)
        if isinstance(result, str):
            raise LogUnavailableError(result)
        return result

    async def read_records(self, after: LogPosition, timeout_s: float = 0.0) -> list[LogRecord]:
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        while True:
            if self._last_read == (after, self._changed):
                with suppress(TimeoutError):
                    async with asyncio.timeout_at(min(deadline, loop.time() + CHECK_INTERVAL_S)):
                        await self._changed.wait()
            records = await self._read_page(after)
            if records or loop.time() >= deadline:
                return records

    async def trim_records(self, index: int) -> None:
        key_range = {"key": _encode_key(0), "range_end": _encode_key(index + 1)}
        response = await self._run_transaction(success=[{"request_delete_range": key_range}])
        # This fails if the revision is already compacted; the next trim covers other failures.
        with suppress(LogUnavailableError):
            await self._client.compact_history(response.header.revision)

    async def watch_records(self) -> None:
        """Receive new records until cancelled, which saves readers a request for each."""
        url, timeout = f"{self._client.url}/v3/watch", aiohttp.ClientTimeout(total=None)
        key_range = {"key": _encode_key(0), "range_end": _encode_key(2**63)}
        body = msgspec.json.encode({"create_request": {**key_range, "filters": ["NODELETE"]}})
        while True:
            with suppress(aiohttp.ClientError, OSError, msgspec.DecodeError):
                async with self._client.session.post(url, data=body, timeout=timeout) as response:
                    await self._read_watch_stream(response.content)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _read_watch_stream(self, stream: aiohttp.StreamReader) -> None:
        buffer = bytearray()
        async for chunk in stream.iter_any():
            buffer += chunk
            if b"\n" in chunk:
                *lines, buffer = buffer.split(b"\n")
                for line in filter(None, lines):
                    response = msgspec.json.decode(line, type=WatchResponse, strict=False)
                    if response.result.canceled:
                        return
                    self._response_term = response.result.header.raft_term
                    self._watched.extend(event.kv for event in response.result.events)
                self._notify_readers()

    def _notify_readers(self) -> None:
        self._changed.set()
        self._changed = asyncio.Event()

    def _repeat_requests(self) -> None:
        while self._request_timeouts:
            self._request_timeouts.popitem()[0].reschedule(0)

    async def _run_transaction(
        self, *, is_local: bool = False, **branches: list[Request]
    ) -> TransactionResponse:
        """Run an idempotent transaction, and repeat it if the leader changes meanwhile."""
        for _ in range(_MAX_ATTEMPT_COUNT):
            if self._write_failure is not None and not is_local:
                raise LogUnavailableError(self._write_failure)
            await self._wait_for_leader()
            with suppress(TimeoutError):
                async with asyncio.timeout(None) as timeout:
                    self._request_timeouts[timeout] = time.monotonic()
                    try:
                        response = await self._client.run_transaction({**branches})
                        self._response_term = response.header.raft_term
                        return response
                    finally:
                        self._request_timeouts.pop(timeout, None)
        raise LogUnavailableError(f"the leader changed {_MAX_ATTEMPT_COUNT} times during a request")

    async def _wait_for_leader(self) -> None:
        try:
            while self.get_leader_name() is None:
                async with asyncio.timeout_at(self._election_deadline):
                    await self._changed.wait()
        except TimeoutError:
            raise LogUnavailableError("this coordinator is not part of a quorum") from None

    async def _read_shared_head(self) -> LogPosition | str:
        """Return the head, or an error message: the task may outlive all of its callers."""
        async with self._head_lock:
            self._next_head_read = None
            try:
                return _decode_head(await self._run_transaction(success=[_READ_HEAD, _BARRIER]))
            except LogUnavailableError as error:
                return str(error)

    async def _read_page(self, after: LogPosition) -> list[LogRecord]:
        changed, next_key = self._changed, _encode_key(after.index + 1)
        while self._watched and self._watched[0].key < next_key:
            self._watched.popleft()
        if self._watched and self._watched[0].key == next_key:
            records = []
            while self._watched and self._watched[0].key == next_key:
                records.append(_decode_record(self._watched.popleft()))
                next_key = _encode_key(records[-1].position.index + 1)
            check_page(after, records, records[-1].position)
            self._last_read = None if self._watched else (records[-1].position, changed)
            return records
        response = await self._read_range(after.index + 1, _PAGE_RECORD_COUNT)
        if _decode_head(response).index < after.index:
            # Only a linearizable read distinguishes a lagging member from a rollback.
            response = await self._read_range(after.index + 1, 1, _BARRIER)
        records = [_decode_record(item) for item in response.responses[1].response_range.kvs]
        head = _decode_head(response)
        check_page(after, records, head)
        self._last_read = (head, changed)
        return records

    async def _read_range(self, first: int, count: int, *extra: Request) -> TransactionResponse:
        key_range = {"key": _encode_key(first), "range_end": _encode_key(first + count)}
        read_range: Request = {"request_range": {**key_range, "serializable": True}}
        try:
            operations = [_READ_HEAD, read_range, *extra]
            return await self._run_transaction(is_local=not extra, success=operations)
        except LogUnavailableError as error:
            # The gateway of etcd 3.4.16 rejects responses over 4 MiB; later ones can time out.
            is_large = "larger than max" in str(error) or isinstance(error.__cause__, TimeoutError)
            if count == 1 or not is_large:
                raise
        return await self._read_range(first, count // 4, *extra)


def _compare_head(expected: LogPosition) -> Request:
    if expected == LOG_START:
        return {"key": _HEAD_KEY, "target": "VERSION", "version": 0}
    return {"key": _HEAD_KEY, "target": "VALUE", "value": msgspec.json.encode(expected)}


def _decode_head(response: TransactionResponse) -> LogPosition:
    stored = response.responses[0].response_range.kvs
    return msgspec.json.decode(stored[0].value, type=LogPosition) if stored else LOG_START


def _encode_key(index: int) -> bytes:
    return b"%s%020d" % (_RECORD_PREFIX, index)


def _encode_record(record: LogRecord) -> bytes:
    return bytes.fromhex(record.position.digest) + _COMPRESSOR.compress(record.data)


def _decode_record(item: KeyValue) -> LogRecord:
    index = int(item.key.removeprefix(_RECORD_PREFIX))
    position = LogPosition(index, item.value[:_DIGEST_SIZE].hex())
    compressed = item.value[_DIGEST_SIZE:]
    is_zlib = not compressed.startswith(zstandard.FRAME_HEADER)  # from a release before 0.5.0
    return LogRecord(position, (zlib if is_zlib else _DECOMPRESSOR).decompress(compressed))
