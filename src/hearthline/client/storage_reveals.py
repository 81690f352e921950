"""The upload of one reveal: resumed on the same node, and repeated on the next after a fault."""

import asyncio
import contextlib
import random
import time

import aiohttp
import msgspec

from hearthline.client.hedging import (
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

# A node that has never answered is left sooner than one that has. All delays together stay below
# the default `failover_ms`, unless the next node is overloaded too.
_POLICY = HedgePolicy(stall_timeout_s=0.4, retries_nodes=True)
_FIRST_PROBE_DELAY_S = 0.15
_PROBE_INTERVAL_S = 0.8
_PROBE_GRACE_S = 1.2  # after an answer, before the stall timeout starts
# A probe that is repeated sooner only lengthens the accept queue of a busy node.
_PROBE_TIMEOUT = aiohttp.ClientTimeout(total=_POLICY.abandon_timeout_s)
_CONGESTION_FACTOR = 8  # the stall timeout grows by this multiple of the slowest probe's latency
_MAX_CONGESTION_DELAY_S = 2.5
_SLOW_TARGET_FACTOR = 3  # of the next node's probe latency; not limited
_PEER_ERRORS = (aiohttp.ClientError, TimeoutError, RefusedError)


class UploadState(msgspec.Struct, frozen=True):
    """One node's state of a worker's reveal."""

    offset: int  # bytes received; an interrupted upload resumes here
    is_active: bool  # the node is serving a request for this reveal
    is_connected: bool  # the node's heartbeats reach the log


class RevealUpload:
    """Sends `data` to the nodes in rendezvous order until one returns a receipt.

    `attempts_by_node` holds the attempts of all uploads of one client, which share their probes.
    """

    def __init__(
        self,
        transport: StorageTransport,
        attempts_by_node: dict[str, set[Attempt]],
        message: Signed[Reveal],
        data: Buffer,
    ) -> None:
        self._transport = transport
        self._attempts_by_node = attempts_by_node
        self._message = message
        self._data = memoryview(data)
        self._sending_attempts: set[Attempt] = set()
        self._congestion_delay_s = 0.0
        self._granted_delay_s = 0.0  # the part of that delay that the last answer's grace includes

    async def obtain_receipt(self) -> Signed[Receipt]:
        """Return the receipt, or raise a refusal that is not retryable."""
        health, placement = self._transport.health, self._transport.placement
        names = health.sort_nodes(placement.rank_nodes(self._message.body.digest))
        operation = HedgedOperation(names, self._run_attempt, _POLICY, health)
        return (await operation.collect_results(f"the reveal of {self._message.key}"))[0]

    async def _run_attempt(self, attempt: Attempt) -> Signed[Receipt]:
        if self._sending_attempts:
            await self._confirm_stall(attempt)
        monitor = asyncio.create_task(self._monitor_attempt(attempt))
        self._sending_attempts.add(attempt)
        self._attempts_by_node[attempt.name].add(attempt)
        try:
            return await self._send_data(attempt)
        finally:
            cancel_task(monitor)
            self._sending_attempts.remove(attempt)
            self._attempts_by_node[attempt.name].remove(attempt)

    async def _confirm_stall(self, hedge: Attempt) -> None:
        """Wait until the other attempts are silent for longer than congestion explains."""
        # A second probe of each silent node, so that one lost packet does not repeat the upload.
        checks = [asyncio.create_task(self._check_node(a)) for a in self._sending_attempts]
        try:
            start_s = time.monotonic()
            await self._probe_node(hedge.name)
            # Repeating uploads on a node that is this slow would only multiply the overload.
            delay_s = _SLOW_TARGET_FACTOR * (time.monotonic() - start_s)
            self._congestion_delay_s = max(self._congestion_delay_s, delay_s)
            await self._wait_for_silence(hedge)
        finally:
            for check in checks:
                cancel_task(check)

    async def _wait_for_silence(self, hedge: Attempt) -> None:
        while self._sending_attempts:
            hedge.record_progress()
            delay_s = self._congestion_delay_s - self._granted_delay_s
            progress_s = max(attempt.last_progress_s for attempt in self._sending_attempts)
            remaining_s = progress_s + _POLICY.stall_timeout_s + delay_s - time.monotonic()
            if remaining_s <= 0:
                return
            await asyncio.sleep(min(remaining_s, _POLICY.stall_timeout_s))

    async def _send_data(self, attempt: Attempt) -> Signed[Receipt]:
        """Upload to one node, and resume for as long as each connection advances the offset."""
        offset = 0
        while True:
            path, data = f"/v1/reveals?offset={offset}", self._data[offset:]
            try:
                return await self._transport.put_chunks(
                    attempt, path, split_buffer(data), len(data), Signed[Receipt], self._message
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

    async def _monitor_attempt(self, attempt: Attempt) -> None:
        """Poll the node for progress, which socket buffers hide from the sender."""
        await asyncio.sleep(_FIRST_PROBE_DELAY_S)
        while True:
            if attempt.last_progress_s < time.monotonic() + _PROBE_GRACE_S - _PROBE_INTERVAL_S / 2:
                await self._check_node(attempt)
            await asyncio.sleep(_PROBE_INTERVAL_S * random.uniform(0.5, 1))

    async def _check_node(self, attempt: Attempt) -> None:
        """If the node is serving `attempt`, count that as progress of all uploads to it."""
        with contextlib.suppress(*_PEER_ERRORS):
            state = await self._probe_node(attempt.name)
            if not state.is_active:
                return
            attempt.last_alive_s = time.monotonic()  # this request has the earliest arrival time
            if state.is_connected or not await self._is_other_node_connected(attempt.name):
                # The longer grace also spaces the probes, which would saturate a busy node.
                self._granted_delay_s = self._congestion_delay_s
                for other in self._attempts_by_node[attempt.name]:
                    other.record_progress(_PROBE_GRACE_S + self._granted_delay_s)

    async def _is_other_node_connected(self, name: str) -> bool:
        """Probe a random node other than `name`: an outage of the log affects every node."""
        other_names = [other for other in self._transport.urls if other != name]
        return (
            bool(other_names) and (await self._probe_node(random.choice(other_names))).is_connected
        )

    async def _probe_node(self, name: str) -> UploadState:
        path = f"/v1/reveals/{self._message.body.round_number}/{self._message.key}"
        start_s = time.monotonic()
        state = await self._transport.send_request(
            name, "GET", path, UploadState, timeout=_PROBE_TIMEOUT
        )
        delay_s = min(_CONGESTION_FACTOR * (time.monotonic() - start_s), _MAX_CONGESTION_DELAY_S)
        self._congestion_delay_s = max(self._congestion_delay_s, delay_s)
        return state
