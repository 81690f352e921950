"""Tells a worker, on the connection of its reveal, that the node is busy and not dead.

A probe would need a second connection, whose TLS handshake a busy node serves last.
See journal/retry-storm.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Awaitable, Callable

import msgspec
from aiohttp import web

from hearthline import service
from hearthline.client.reveal_sender import (
    REPORTS_CONTENT_TYPE,
    Referral,
    UploadReport,
    UploadState,
)
from hearthline.protocol.crypto import Signed
from hearthline.protocol.errors import RefusedError
from hearthline.protocol.messages import Receipt
from hearthline.service.application import SERVER_TIMING
from hearthline.timing import POLL_INTERVAL_S, RESEND_TIMEOUT_S

_LATE_INTERVAL_SHARE = 0.25  # of the request's age, once no repetition of it could be timely
_HEADERS = {"Content-Type": REPORTS_CONTENT_TYPE, "X-Accel-Buffering": "no"}  # nginx must not wait


def encode_referral(referral: Referral) -> web.Response:
    """Send a worker to another node. The connection ends, since it still owes a body."""
    body = msgspec.json.encode(UploadReport(referral=referral)) + b"\n"
    (response := web.Response(body=body, headers=_HEADERS)).force_close()
    return response


class ProgressReporter:
    """Reports `get_state()` every `interval_s`, from the end of the body of `request` on."""

    def __init__(
        self, request: web.Request, get_state: Callable[[], UploadState], interval_s: float
    ) -> None:
        self._request = request
        self._get_state = get_state
        self._interval_s = max(interval_s, POLL_INTERVAL_S)
        self._start_s = time.monotonic()
        self._response: web.StreamResponse | None = None
        self._task: asyncio.Task[None] | None = None

    async def send_result(self, decision: Awaitable[Signed[Receipt]]) -> web.StreamResponse:
        """Return the receipt or raise the refusal of `decision`: after a report, as a last line."""
        timer = asyncio.get_running_loop().call_later(self._interval_s, self._start_reports)
        try:
            result = UploadReport(receipt=await decision)
        except RefusedError as error:
            if self._response is None:
                raise
            result = UploadReport(refusal=error.refusal)
        finally:
            timer.cancel()
            if self._task is not None:
                self._task.cancel()
        if self._response is None:
            return service.encode_response(result.receipt)
        result.stages_ms = self._request.get(SERVER_TIMING, {})
        with contextlib.suppress(ConnectionError):
            await self._response.write_eof(msgspec.json.encode(result) + b"\n")
        return self._response

    def _start_reports(self) -> None:
        self._task = asyncio.create_task(self._send_reports())

    async def _send_reports(self) -> None:
        while not self._request.content.is_eof():
            await asyncio.sleep(self._interval_s)
        with contextlib.suppress(ConnectionError):
            self._response = response = web.StreamResponse(headers=_HEADERS)
            await response.prepare(self._request)
            while True:
                state, age_s = self._get_state(), time.monotonic() - self._start_s
                late_interval_s = min(_LATE_INTERVAL_SHARE * age_s, RESEND_TIMEOUT_S)
                interval_s = max(self._interval_s, 0 if state.remaining_ms else late_interval_s)
                report = UploadReport(state, int(1000 * age_s), int(1000 * interval_s))
                await response.write(msgspec.json.encode(report) + b"\n")
                await asyncio.sleep(interval_s)
