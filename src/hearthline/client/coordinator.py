"""A typed client of a pool's coordinators."""

import asyncio
import math
import random
import secrets
import time
from collections.abc import Iterable, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar

import aiohttp
import msgspec

from hearthline.client.batching import RequestBatcher
from hearthline.client.failover import BUSY_DELAY_S, MAX_SILENCE_S, Failover
from hearthline.client.sessions import build_authorization_headers, create_session, read_response
from hearthline.pool.files import compute_blob_ref
from hearthline.protocol.committees.tasks import Feed
from hearthline.protocol.crypto import Digest, PublicKey, Signed
from hearthline.protocol.entries import OperatorEntry, StorageEntry
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.genesis import DataSegment
from hearthline.protocol.ledger.accounts import Account, Balance, Settlement
from hearthline.protocol.messages import (
    Commit,
    LeaveRequest,
    PayoutAddress,
    Receipt,
    Report,
    Reveal,
    SumClaim,
)
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import (
    BatchPurpose,
    HeldOutBatch,
    PoolInfo,
    RoundChallenge,
    RoundHeader,
    RoundOpening,
    RoundRecord,
    Stake,
    Status,
    TreeView,
    UpdateResult,
    ValidatorResult,
    WorkerStatement,
)

T = TypeVar("T")

WRITER_HEADER = "Hearthline-Writer"  # every write waits for this coordinator, so prefer the others
MAX_PAGE_SIZE = 1000
MAX_WAIT_MS = 30_000
STATUS_POLLS_PER_S = 5000  # of all workers together; large pools wait longer per poll
STATEMENT_POLLS_PER_S = 1000
MAX_ENTRIES_PER_REQUEST = 500
HEARTBEAT_INTERVAL_S = MAX_SILENCE_S - 1.5  # the margin is for a busy coordinator
MAX_REPORTS_PER_REQUEST = 16
MAX_BATCHED_REPORT_SIZE = 2**14  # of `Report.values`, which keeps a full batch under the body limit

_HEDGE_DELAY_S = 0.5
_OPERATOR_BUSY_DELAY_S = 0.5  # storage nodes are few, and each gets an answer every 0.4 s
_BULK_HEDGE_DELAY_S = 5.0
_READ_TIMEOUT_FACTOR = 12  # an attempt is abandoned after this many silent hedge delays
_WAIT_MARGIN = 1.25  # longer polls mean more workers, whose answers take longer to send
_CONNECT_TIMEOUT_S = 5.0
_CLOCK_MARGIN_MS = 20  # allows for the time that a request takes to reach a coordinator
_MAX_CONCURRENT_REPORT_REQUESTS = 2
_MAX_CONCURRENT_CHECKS = 2
_SHORT_WAIT_MS = 400  # bounds the time that a long poll can spend on a paused coordinator


class Outcome(msgspec.Struct, frozen=True):
    """The result of an entry or a precheck. Without a refusal, it is (or would be) accepted."""

    receipt: Signed[Receipt] | None = None
    refusal: Refusal | None = None

    def raise_refusal(self) -> None:
        """Raise `refusal`, if it is set."""
        if self.refusal is not None:
            raise RefusedError.from_refusal(self.refusal)


class Accepted(msgspec.Struct, frozen=True):
    """The empty response to a message that is in the log and has no receipt."""


class _RetryAfter(msgspec.Struct, frozen=True):
    """The result of a long poll that a coordinator refused with a `Retry-After` header."""

    delay_s: int


class CoordinatorClient:
    """Sends each request to any coordinator that answers.

    Retryable errors are retried until the call is cancelled or, if set, `timeout_s` expires.
    A refusal or an expired timeout raises `RefusedError`. A long poll that is refused with
    `Retry-After` is repeated after that delay, and `timeout_s` restarts.
    """

    def __init__(
        self,
        urls: str | Iterable[str],
        *,
        operator_token: str | None = None,
        session: aiohttp.ClientSession | None = None,
        timeout_s: float | None = None,
    ) -> None:
        busy_delay_s = _OPERATOR_BUSY_DELAY_S if operator_token else BUSY_DELAY_S
        self._failover = Failover(
            [urls] if isinstance(urls, str) else urls, timeout_s, busy_delay_s
        )
        self._credentials = build_authorization_headers(operator_token)
        self._session = session
        self._owns_session = session is None
        self.latest_status: Status | None = None
        self._opening: RoundOpening | None = None
        self._writer_url: str | None = None
        self._clock_offset_ms = -math.inf
        self._reveal_checks = RequestBatcher[Signed[Reveal], Outcome](
            partial(self.send_request, "/internal/v1/reveal-checks", list[Outcome]),
            _MAX_CONCURRENT_CHECKS,
            MAX_ENTRIES_PER_REQUEST,
        )
        self._reports = RequestBatcher[Signed[Report], None](
            self._send_report_batch, _MAX_CONCURRENT_REPORT_REQUESTS, MAX_REPORTS_PER_REQUEST
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the HTTP session, unless the caller supplied it."""
        if self._owns_session and self._session is not None:
            await self._session.close()

    @property
    def urls(self) -> tuple[str, ...]:
        """The known coordinator URLs, the preferred one first."""
        return tuple(self._failover.urls)

    def get_pool_time_ms(self) -> int:
        """Return an estimate of the pool time that errs early; 0 before the first `get_status`."""
        return int(max(0.0, time.monotonic() * 1000 + self._clock_offset_ms))

    async def get_pool(self) -> PoolInfo:
        """Return the pool's description, and use all of its coordinators from now on."""
        pool = await self.send_request("/v1/pool", PoolInfo)
        self._failover.add_urls(pool.coordinator_urls)
        return pool

    async def get_status(self, after_version: int | None = None) -> Status:
        """Return the status; with `after_version`, wait briefly for a greater version first."""
        path, wait_ms = "/v1/status", 0
        if after_version is not None and after_version >= 0:
            wait_ms = self.choose_wait_ms()
            path += f"?after_version={after_version}&wait_ms={wait_ms}"
        send_ms = time.monotonic() * 1000
        status = await self.send_request(path, Status, wait_ms=wait_ms)
        if status.version == after_version:
            send_ms += wait_ms  # the long poll expired before the coordinator read its clock
        return self._adopt_status(status, send_ms)

    async def wait_for_statement(self, round_number: int, key: PublicKey) -> WorkerStatement:
        """Wait until the round is final; `not_found` if it was skipped.

        The statement also sets `latest_status`, and answers the next `get_worker_opening`.
        """
        while True:
            wait_ms = self.choose_wait_ms(STATEMENT_POLLS_PER_S)
            path = f"/v1/rounds/{round_number}/statements/{key}?wait_ms={wait_ms}"
            send_ms = time.monotonic() * 1000
            statement = await self.send_request(path, WorkerStatement, wait_ms=wait_ms)
            self._adopt_status(statement.status, send_ms)
            if statement.header is not None:
                self._opening = statement.next_opening
                return statement

    def _adopt_status(self, status: Status, send_ms: float) -> Status:
        # The coordinator read its clock between send and receipt. A previous offset within these
        # bounds is the tighter estimate; one above them has drifted or predates a restart.
        min_offset_ms = status.now_ms - time.monotonic() * 1000
        max_offset_ms = status.now_ms - send_ms + 1
        if self._clock_offset_ms > max_offset_ms:
            # Not `min_offset_ms`: a delayed response would set the time back by its whole delay.
            self._clock_offset_ms = max_offset_ms - _CLOCK_MARGIN_MS
        self._clock_offset_ms = max(self._clock_offset_ms, min_offset_ms)
        if self.latest_status is None or status.version >= self.latest_status.version:
            self.latest_status = status
        return self.latest_status

    def choose_wait_ms(self, polls_per_s: int = STATUS_POLLS_PER_S) -> int:
        """Return the long-poll duration at which all workers together send `polls_per_s`."""
        if self._credentials or self.latest_status is None:
            return _SHORT_WAIT_MS
        wait_ms = self.latest_status.commit_count * 1000 // polls_per_s
        return min(max(wait_ms, _SHORT_WAIT_MS), MAX_WAIT_MS)

    async def get_opening(self, round_number: int) -> RoundOpening:
        """Return what was fixed when the round opened."""
        return await self.send_request(f"/v1/rounds/{round_number}/opening", RoundOpening)

    async def get_worker_opening(self, round_number: int) -> RoundOpening:
        """Return the opening without `validators`, which are most of its bytes."""
        if self._opening is not None and self._opening.round_number == round_number:
            return self._opening
        path = f"/v1/rounds/{round_number}/opening?validators=false"
        return await self.send_request(path, RoundOpening)

    async def get_challenge(self, round_number: int) -> RoundChallenge:
        """Return what was disclosed when the round's commits closed."""
        return await self.send_request(f"/v1/rounds/{round_number}/challenge", RoundChallenge)

    async def get_batch(self, round_number: int, purpose: BatchPurpose) -> HeldOutBatch:
        """Return a held-out batch that the round has disclosed."""
        return await self.send_request(f"/v1/rounds/{round_number}/batches/{purpose}", HeldOutBatch)

    async def get_header(self, round_number: int, wait: bool = False) -> RoundHeader:
        """Return the header of a final round; with `wait`, wait until the round is final."""
        header_or_none: Any = RoundHeader | None
        header: RoundHeader | None = None
        while header is None:
            wait_ms = self.choose_wait_ms() if wait else 0
            path = f"/v1/rounds/{round_number}?wait_ms={wait_ms}"
            header = await self.send_request(path, header_or_none, wait_ms=wait_ms)
        return header

    async def get_headers(self, first: int = 1, limit: int = MAX_PAGE_SIZE) -> list[RoundHeader]:
        """Return up to `limit` headers of final rounds, in order, from round `first` on."""
        headers: list[RoundHeader] = []
        while page_size := min(limit - len(headers), MAX_PAGE_SIZE):
            path = f"/v1/rounds?first={max(first, 0)}&limit={page_size}"
            page = await self.send_request(path, list[RoundHeader])
            headers += page
            if len(page) < page_size:
                break
            first = page[-1].round_number + 1
        return headers

    async def get_record(self, round_number: int) -> RoundRecord:
        """Return the whole public record of a final round."""
        path = f"/v1/rounds/{round_number}/record"
        return await self.send_request(path, RoundRecord, is_bulk=True)

    async def get_update_result(self, round_number: int, key: PublicKey) -> UpdateResult:
        """Return a worker's result in a final round; `not_found` if it did not commit."""
        return await self.send_request(f"/v1/rounds/{round_number}/updates/{key}", UpdateResult)

    async def get_validator_result(self, round_number: int, key: PublicKey) -> ValidatorResult:
        """Return a validator's statement for a final round; `not_found` if it was not drawn."""
        path = f"/v1/rounds/{round_number}/validators/{key}"
        return await self.send_request(path, ValidatorResult)

    async def get_feed(self, round_number: int, key: PublicKey, cursor: int) -> Feed:
        """Wait briefly for a validator's events after `cursor`. The result may have none."""
        path = f"/v1/rounds/{round_number}/feeds/{key}?cursor={cursor}&wait_ms={_SHORT_WAIT_MS}"
        return await self.send_request(path, Feed, wait_ms=_SHORT_WAIT_MS)

    async def get_tree(self) -> TreeView:
        """Return the progress of the latest task tree; `not_found` if there is none."""
        return await self.send_request("/v1/tree", TreeView)

    async def get_account(self, key: PublicKey) -> Account:
        """Return the balance, stake, payout address and latest ledger entries of `key`."""
        return await self.send_request(f"/v1/accounts/{key}", Account)

    async def get_balances(self) -> list[Balance]:
        """Return every positive balance, sorted by key. Pages may be of different rounds."""
        balances = page = await self.send_request("/v1/balances", list[Balance])
        while len(page) == MAX_PAGE_SIZE:
            page = await self.send_request(f"/v1/balances?after={page[-1].key}", list[Balance])
            balances += page
        return balances

    async def get_settlement(
        self, first_round: int, last_round: int, allow_revoked_addresses: bool = False
    ) -> Settlement:
        """Return the payments for an inclusive range of rounds; `last_round` must be final."""
        path = f"/v1/settlement?first_round={first_round}&last_round={last_round}"
        path += "&allow_revoked_addresses=true" if allow_revoked_addresses else ""
        return await self.send_request(path, Settlement, is_bulk=True)

    async def get_stakes(self) -> dict[PublicKey, Stake]:
        """Return every validator's stake."""
        return await self.send_request("/v1/stakes", dict[PublicKey, Stake])

    async def get_parameters(self) -> Parameters:
        """Return the parameters with which the next round will open."""
        return await self.send_request("/v1/parameters", Parameters)

    async def get_segments(self) -> list[DataSegment]:
        """Return the data segments with which the next round will open."""
        return await self.send_request("/v1/segments", list[DataSegment])

    async def submit_commit(self, message: Signed[Commit]) -> Signed[Receipt]:
        """Log a commit. An identical retry returns the same receipt."""
        return await self.send_request("/v1/commits", Signed[Receipt], message)

    async def submit_report(self, message: Signed[Report]) -> None:
        """Log a report. It shares its request, and any refusal, with concurrent small reports."""
        if len(message.body.values) > MAX_BATCHED_REPORT_SIZE:
            await self.submit_reports([message])
        else:
            await self._reports.submit_item(message)

    async def _send_report_batch(self, messages: list[Signed[Report]]) -> list[None]:
        await self.submit_reports(messages)
        return [None] * len(messages)

    async def submit_reports(self, messages: list[Signed[Report]]) -> None:
        """Log a validator's reports. One for a closed or already answered task is ignored."""
        await self.send_request("/v1/reports", Accepted, messages)

    async def submit_payout_address(self, message: Signed[PayoutAddress]) -> None:
        """Log a payout address."""
        await self.send_request("/v1/payout-addresses", Accepted, message)

    async def submit_leave(self, message: Signed[LeaveRequest]) -> None:
        """Log a validator's request to retire."""
        await self.send_request("/v1/leave-requests", Accepted, message)

    async def append_entries(
        self, entries: Sequence[StorageEntry | OperatorEntry]
    ) -> list[Outcome]:
        """Log `entries` in order and return one outcome for each. Needs the operator token."""
        outcomes: list[Outcome] = []
        for start in range(0, len(entries), MAX_ENTRIES_PER_REQUEST):
            page = list(entries[start : start + MAX_ENTRIES_PER_REQUEST])
            path = "/internal/v1/entries"
            if any(isinstance(entry, OperatorEntry) for entry in page):
                # A delayed duplicate of this request must not undo a later one.
                path += f"?idempotency_key={secrets.token_hex(16)}"
            outcomes += await self.send_request(path, list[Outcome], page)
        return outcomes

    async def check_reveal(self, message: Signed[Reveal]) -> Outcome:
        """Return whether a reveal is logged, refused or acceptable. Needs the operator token."""
        return await self._reveal_checks.submit_item(message)

    async def check_sum(self, message: Signed[SumClaim]) -> Outcome:
        """Return whether a sum claim is acceptable. Needs the operator token."""
        return await self.send_request("/internal/v1/sum-checks", Outcome, message)

    async def upload_held_out(self, path: Path) -> Digest:
        """Store the file `path` on a majority of coordinators. Needs the operator token."""
        digest = (await asyncio.to_thread(compute_blob_ref, path)).digest
        urls = (await self.get_pool()).coordinator_urls
        uploads = [self._upload_file(f"{url}/internal/v1/held-out/{digest}", path) for url in urls]
        results = await asyncio.gather(*uploads, return_exceptions=True)
        errors = [f"{url}: {error}" for url, error in zip(urls, results, strict=True) if error]
        if len(urls) - len(errors) <= len(urls) // 2:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"no majority of coordinators stored {path} ({'; '.join(errors)})",
            )
        return digest

    async def _upload_file(self, url: str, path: Path) -> None:
        with path.open("rb") as file:
            async with self._get_session().put(
                url,
                data=file,
                headers=self._credentials,
                timeout=_build_timeout(_BULK_HEDGE_DELAY_S, 0),
            ) as response:
                await read_response(response)

    async def send_request(
        self,
        path: str,
        response_type: type[T],
        message: object = None,
        *,
        wait_ms: int = 0,
        is_bulk: bool = False,
    ) -> T:
        """GET `path`, or POST `message` to it. `wait_ms` is the duration of a long poll."""
        method, body, headers = "GET", None, self._credentials
        if message is not None:
            method, body = "POST", msgspec.json.encode(message)
            headers = {**headers, "Content-Type": "application/json"}
        hedge_delay_s = _BULK_HEDGE_DELAY_S if is_bulk else _HEDGE_DELAY_S
        wait_s = wait_ms / 1000 * _WAIT_MARGIN
        timeout = _build_timeout(hedge_delay_s, wait_s)
        if expects_heartbeats := wait_ms / 1000 > 2 * HEARTBEAT_INTERVAL_S:
            path += "&heartbeats=true"

        async def send_attempt(url: str) -> T | _RetryAfter:
            async with self._get_session().request(
                method, url + path, data=body, headers=headers, timeout=timeout
            ) as response:
                if WRITER_HEADER in response.headers and url != self._writer_url:
                    self._writer_url = url
                    self._failover.demote_url(url)
                retry_after = response.headers.get("Retry-After", "")
                if wait_ms and response.status == 429 and retry_after.isdecimal():
                    return _RetryAfter(int(retry_after))
                if expects_heartbeats and response.ok:
                    data = await self._read_with_heartbeats(url, response)
                else:
                    data = await read_response(response)
                return msgspec.json.decode(data, type=response_type)

        while True:
            result = await self._failover.run_request(
                send_attempt, hedge_delay_s + wait_s, expects_heartbeats
            )
            if not isinstance(result, _RetryAfter):
                return result
            await asyncio.sleep(result.delay_s * random.uniform(0.5, 1.5))

    async def _read_with_heartbeats(self, url: str, response: aiohttp.ClientResponse) -> bytes:
        chunks = []
        async for chunk in response.content.iter_any():
            self._failover.record_heartbeat(url)
            chunks.append(chunk)
        return b"".join(chunks)

    def _get_session(self) -> aiohttp.ClientSession:
        if self._session is None:
            self._session = create_session()
        return self._session


def _build_timeout(hedge_delay_s: float, wait_s: float) -> aiohttp.ClientTimeout:
    read_timeout_s = hedge_delay_s * _READ_TIMEOUT_FACTOR + wait_s
    return aiohttp.ClientTimeout(sock_connect=_CONNECT_TIMEOUT_S, sock_read=read_timeout_s)
