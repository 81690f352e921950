"""The upload of one reveal: resumed on the same node, and repeated on the next after a fault."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncGenerator

import aiohttp
import msgspec

from hearthline.client.hedging import (
    REQUEST_ERRORS,
    Attempt,
    HedgedOperation,
    HedgePolicy,
    cancel_task,
)
from hearthline.client.storage_transport import StorageTransport, split_buffer
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.messages import Receipt, Reveal

# Two unresponsive nodes in a row cost at most 4.5 s, which is within the default `failover_ms`.
_POLICY = HedgePolicy(stall_timeout_s=0.5, retry_timeout_s=math.inf, skips_not_found=True)
_PROBE_INTERVAL_S = 0.5  # doubles with each answer, so that probes do not add to an overload
_MAX_PROBE_INTERVAL_S = 1.5
_PROBE_DELAY_S = 0.2  # without progress before a probe
_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=_POLICY.abandon_timeout_s / 2)
_LATENCY_FACTOR = 3  # a hedge waits this multiple of its probe's latency beyond the stall timeout
_MAX_REDIRECT_COUNT = 4
_MAX_CORRUPTION_COUNT = 2
_CORRUPTION_CODES = (ErrorCode.REVEAL_MISMATCH, ErrorCode.MALFORMED)


class UploadState(msgspec.Struct, frozen=True):
    """One node's state of a worker's reveal."""

    offset: int  # bytes received; an interrupted upload resumes here
    is_active: bool  # the node is serving a request for this reveal
    is_connected: bool  # the node's heartbeats reach the log


class RevealUpload:
    """Sends `data` to the nodes in rendezvous order until one returns a receipt."""

    def __init__(self, transport: StorageTransport, message: Signed[Reveal], data: Buffer) -> None:
        self._transport = transport
        self._message = message
        self._data = memoryview(data)
        self._sending_attempts: set[Attempt] = set()
        self._remaining_redirect_count = min(_MAX_REDIRECT_COUNT, len(transport.urls) - 1)
        self._corruption_count = 0

    async def obtain_receipt(self) -> Signed[Receipt]:
        """Return the receipt, or raise a refusal that is not retryable."""
        health, placement = self._transport.health, self._transport.placement
        names = health.sort_nodes(placement.rank_nodes(self._message.body.digest))
        operation = HedgedOperation(names, self._run_attempt, _POLICY, health)
        return (await operation.collect_results(f"the reveal of {self._message.key}"))[0]

    async def _run_attempt(self, attempt: Attempt) -> Signed[Receipt]:
        await self._confirm_stall(attempt)
        monitor = asyncio.create_task(self._monitor_attempt(attempt))
        self._sending_attempts.add(attempt)
        try:
            return await self._send_data(attempt)
        except RefusedError as error:
            if (
                error.code not in _CORRUPTION_CODES
                or self._corruption_count == _MAX_CORRUPTION_COUNT
            ):
                raise
            self._corruption_count += 1
            raise RefusedError(ErrorCode.UNAVAILABLE, f"corrupted in transit? {error}") from error
        finally:
            cancel_task(monitor)
            self._sending_attempts.remove(attempt)

    async def _confirm_stall(self, hedge: Attempt) -> None:
        """Wait until a second upload can help. It would halve the rate of a congested uplink."""
        attempts = self._sending_attempts
        while attempts:
            start_s = time.monotonic()
            state = await self._probe_node(hedge.name)
            timeout_s = _POLICY.stall_timeout_s + _LATENCY_FACTOR * (time.monotonic() - start_s)
            while any(time.monotonic() - other.last_progress_s < timeout_s for other in attempts):
                hedge.record_progress()
                await asyncio.sleep(_PROBE_INTERVAL_S / 5)
            if state.is_connected or all(
                time.monotonic() - other.last_alive_s >= timeout_s + _PROBE_INTERVAL_S
                for other in attempts
            ):
                return
            await asyncio.sleep(_PROBE_INTERVAL_S)  # an outage of the log affects every node

    async def _send_data(self, attempt: Attempt) -> Signed[Receipt]:
        """Upload to one node, and resume for as long as each connection advances the offset."""
        offset, query = 0, "may_redirect=true" if self._remaining_redirect_count > 0 else ""
        self._remaining_redirect_count -= 1
        while True:
            path, data = f"/v1/reveals?{query}", self._data[offset:]
            try:
                return await self._transport.put_chunks(
                    attempt,
                    path,
                    _split_body(attempt, data),
                    len(data),
                    Signed[Receipt],
                    self._message,
                )
            except aiohttp.ClientError:
                state = await self._probe_node(attempt.name)
                if state.offset <= offset:
                    raise
                offset = state.offset
            except RefusedError as error:
                if error.code != ErrorCode.WRONG_OFFSET or offset == 0:
                    raise
                offset = 0
            query = f"offset={offset}"

    async def _monitor_attempt(self, attempt: Attempt) -> None:
        """Poll the node for progress, which socket buffers hide from the sender."""
        interval_s = _PROBE_INTERVAL_S
        while True:
            while (delay_s := attempt.last_progress_s + _PROBE_DELAY_S - time.monotonic()) > 0.01:
                await asyncio.sleep(delay_s)
            with contextlib.suppress(*REQUEST_ERRORS):
                state = await self._probe_node(attempt.name)
                if state.is_active:
                    attempt.last_alive_s = time.monotonic()
                    if state.is_connected:
                        interval_s = min(2 * interval_s, _MAX_PROBE_INTERVAL_S)
                        attempt.record_progress(interval_s)
            await asyncio.sleep(_PROBE_INTERVAL_S)

    async def _probe_node(self, name: str) -> UploadState:
        path = f"/v1/reveals/{self._message.body.round_number}/{self._message.key}"
        return await self._transport.send_request(
            name, "GET", path, UploadState, timeout=_PROBE_TIMEOUT
        )


async def _split_body(attempt: Attempt, data: Buffer) -> AsyncGenerator[Buffer, None]:
    async for chunk in split_buffer(data):
        attempt.record_progress(_PROBE_INTERVAL_S)  # most receipts follow within this time
        yield chunk
