"""A typed client of a pool's coordinators."""

import asyncio
import random
import secrets
from collections.abc import Callable, Iterable, Sequence
from functools import cache, partial
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import aiohttp
import msgspec
from nacl.signing import SigningKey

from hearthline.client.batching import RequestBatcher
from hearthline.client.coordinator_transport import CoordinatorTransport, Request
from hearthline.client.pool_time import PoolTimeEstimate, get_monotonic_ms
from hearthline.client.wire import (
    MAX_ENTRIES_PER_REQUEST,
    MAX_PAGE_SIZE,
    MAX_REPORTS_PER_REQUEST,
    MAX_WAIT_MS,
    SIGNATURE_HEADER,
    Accepted,
    BatchPurpose,
    Publication,
    PublicationResponse,
    WorkerResult,
    is_round_published,
)
from hearthline.compat.v1 import views
from hearthline.pool.files import compute_blob_ref
from hearthline.protocol.committees.messages import FeedRequest, Report, SumClaim
from hearthline.protocol.committees.records import TreeView, ValidatorResult
from hearthline.protocol.committees.tasks import Feed
from hearthline.protocol.crypto import Digest, PublicKey, Signed, is_signature_valid, sign_message
from hearthline.protocol.entries import OperatorEntry, StorageEntry
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.genesis import DataSegment
from hearthline.protocol.ledger.accounts import Account, Balance, LedgerEntry
from hearthline.protocol.ledger.settlements import RecordedSettlement, Settlement, SettlementHistory
from hearthline.protocol.messages import (
    Commit,
    LeaveRequest,
    PayoutAddress,
    Receipt,
    Reservation,
    Reveal,
    Slot,
)
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.records import (
    HeldOutBatch,
    Phase,
    PoolInfo,
    RoundChallenge,
    RoundHeader,
    RoundOpening,
    RoundRecord,
    Stake,
    Status,
    StorageKeys,
    UpdateResult,
    WorkerStatement,
)

T = TypeVar("T")

STATUS_POLLS_PER_S = 5000  # of all workers together; large pools wait longer per poll
STATEMENT_POLLS_PER_S = 1000
MAX_BATCHED_REPORT_SIZE = 2**14  # of `Report.values`, which keeps a full batch under the body limit

_RELAY_COUNT = 3  # storage nodes that a worker asks before it asks a coordinator
_POLLS_PER_RELAY_PER_S = 200
_MAX_CONCURRENT_BATCHES = 2
_SHORT_WAIT_MS = 400  # bounds the time that a long poll can spend on a paused node
_IDLE_WAIT_DIVISOR = 20  # a poll in the commit phase may last this share of the remaining window
_MAX_IDLE_WAIT_MS = 4000

_PublicationResponse = PublicationResponse[Signed[Publication] | None, WorkerResult | None]
# `msgspec.json.decode` analyzes a type other than a Struct again in every call.
_create_decoder: Callable[[Any], msgspec.json.Decoder[Any]] = cache(msgspec.json.Decoder)


class Outcome(msgspec.Struct, frozen=True):
    """The result of an entry or a precheck. Without a refusal, it is (or would be) accepted."""

    receipt: Signed[Receipt] | None = None
    refusal: Refusal | None = None
    time_ms: int | None = None  # the log's timestamp of an entry

    def raise_refusal(self) -> None:
        """Raise `refusal`, if it is set."""
        if self.refusal is not None:
            raise RefusedError.from_refusal(self.refusal)


class CoordinatorClient:
    """Sends each request to any coordinator that answers.

    Retryable errors are retried until the call is cancelled or, if set, `timeout_s` expires.
    A refusal or an expired timeout raises `RefusedError`. `operator_token` may also be a storage
    node's token. Once it has `pool`, from the argument or from `get_pool`, a worker's client waits
    at storage nodes, and a client of a validator or with a token prefers the internal ports.
    """

    def __init__(
        self,
        urls: str | Iterable[str],
        *,
        operator_token: str | None = None,
        session: aiohttp.ClientSession | None = None,
        timeout_s: float | None = None,
        role: Literal["worker", "validator"] | None = None,
        pool: PoolInfo | None = None,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        self.latest_status: Status | None = None
        self._transport = CoordinatorTransport(urls, operator_token, session, timeout_s)
        self._role = "operator" if operator_token else role
        self._pool: PoolInfo | None = None
        self._relay_urls: dict[str, str] = {}  # by storage node, in random order
        self._clock = PoolTimeEstimate()
        self._opening: RoundOpening | None = None
        self._feed_requests: dict[SigningKey, Signed[FeedRequest]] = {}
        self._reveal_checks = RequestBatcher[Signed[Reveal], Outcome](
            partial(self.send_request, "/internal/v1/reveal-checks", list[Outcome]),
            _MAX_CONCURRENT_BATCHES,
            MAX_ENTRIES_PER_REQUEST,
        )
        self._reports = RequestBatcher[Signed[Report], None](
            self._send_report_batch, _MAX_CONCURRENT_BATCHES, MAX_REPORTS_PER_REQUEST
        )
        if pool is not None:
            self._adopt_pool(pool)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the HTTP session, unless the caller supplied it."""
        await self._transport.close()

    @property
    def urls(self) -> tuple[str, ...]:
        """The known coordinator URLs, the preferred one first."""
        return tuple(self._transport.urls)

    def get_pool_time_ms(self) -> int:
        """Return an estimate of the pool time that errs early; 0 before the first `get_status`."""
        return self._clock.get_time_ms()

    def get_max_pool_time_ms(self) -> int | None:
        """Return an upper bound of the pool time; None until `append_entries` has succeeded."""
        return self._clock.get_max_time_ms()

    async def get_pool(self, nonce: str = "") -> PoolInfo:
        """Return the pool's description, and use all of its nodes from now on.

        With `nonce`, `urls_signature` is that of `CurrentUrls`.
        """
        pool = await self.send_request(f"/v1/pool?nonce={nonce}" if nonce else "/v1/pool", PoolInfo)
        self._adopt_pool(pool)
        return pool

    def _adopt_pool(self, pool: PoolInfo) -> None:
        self._pool, self._transport.pool_id = pool, pool.pool_id
        is_internal = self._role in ("operator", "validator")
        self._transport.add_urls(pool.coordinator_urls, pool.internal_urls if is_internal else ())
        if self._role == "worker":
            nodes = random.Random().sample(pool.storage_nodes, len(pool.storage_nodes))
            self._relay_urls = {node.name: node.url for node in nodes[: 2 * _RELAY_COUNT]}

    async def get_status(self, after_version: int | None = None) -> Status:
        """Return the status; with `after_version`, wait briefly for a greater version first."""
        query, wait_ms = "", 0
        if after_version is not None and after_version >= 0:
            wait_ms = self.choose_wait_ms()
            query = f"?after_version={after_version}&wait_ms={wait_ms}"
        if self._relay_urls and self.latest_status is not None:
            await self._fetch_publication(query, wait_ms)
            return self.latest_status
        send_ms = get_monotonic_ms()
        status = await self.send_request(f"/v1/status{query}", Status, wait_ms=wait_ms)
        if status.version == after_version:
            send_ms += wait_ms  # the long poll expired before the coordinator read its clock
        self._clock.observe_clock(status.now_ms, send_ms)
        return self._adopt_status(status)

    async def wait_for_statement(self, round_number: int, key: PublicKey) -> WorkerStatement:
        """Wait until the round is final; `not_found` if a restore skipped it.

        The statement also sets `latest_status`, and answers the next `get_worker_opening`.
        """
        publication = None
        while publication is None or not is_round_published(publication.status, round_number):
            node_count = len(self._pool.storage_nodes) if self._pool and self._relay_urls else 0
            wait_ms = self.choose_wait_ms(
                node_count * _POLLS_PER_RELAY_PER_S or STATEMENT_POLLS_PER_S
            )
            query = f"?round_number={round_number}&key={key}&wait_ms={wait_ms}"
            publication, worker = await self._fetch_publication(query, wait_ms)
        if worker is None or publication.header is None:  # an earlier or a skipped round
            path = f"/v1/rounds/{round_number}/statements/{key}"
            statement = await self._transport.send_request(Request(path), _decode_statement)
            self._adopt_status(statement.status)
            return statement
        header = (publication.header, publication.header_signature)
        return WorkerStatement(
            publication.status, *header, worker.result, worker.transfers, publication.opening
        )

    async def _fetch_publication(
        self, query: str, wait_ms: int
    ) -> tuple[Publication | None, WorkerResult | None]:
        down_names = self.latest_status.down_storage_nodes if self.latest_status else ()
        urls = [url for name, url in self._relay_urls.items() if name not in down_names]
        request = Request(
            f"/v1/publication{query}", wait_ms=wait_ms, relay_urls=urls[:_RELAY_COUNT]
        )
        send_ms = get_monotonic_ms()
        response = await self._transport.send_request(request, self._decode_publication)
        if response.publication is None:
            return None, None
        publication = response.publication.body
        if self._adopt_status(publication.status) is publication.status:
            self._clock.observe_clock(response.now_ms, send_ms)
            self._opening = publication.opening
        return publication, response.worker

    def _decode_publication(self, data: bytes) -> _PublicationResponse:
        response: _PublicationResponse = _create_decoder(_PublicationResponse).decode(data)
        if self._pool is not None and (message := response.publication) is not None:
            is_valid = is_signature_valid(self._pool.pool_id, message)
            if not is_valid or message.key != self._pool.genesis.pool_key:
                raise RefusedError(ErrorCode.UNAVAILABLE, "the pool did not sign the publication")
        return response

    def _adopt_status(self, status: Status) -> Status:
        latest = self.latest_status
        if latest is None or status.version >= latest.version:
            self.latest_status = latest = status
        return latest

    def choose_wait_ms(self, polls_per_s: int = STATUS_POLLS_PER_S) -> int:
        """Return a long poll's duration. All workers together then send at most `polls_per_s`."""
        if (status := self.latest_status) is None or self._role == "operator":
            return _SHORT_WAIT_MS
        wait_ms = 0 if self._role == "validator" else status.commit_count * 1000 // polls_per_s
        if status.phase is Phase.COMMIT and self._role is not None:
            remaining_ms = status.commit_deadline_ms - self.get_pool_time_ms()
            wait_ms = max(wait_ms, min(remaining_ms // _IDLE_WAIT_DIVISOR, _MAX_IDLE_WAIT_MS))
        return min(max(wait_ms, _SHORT_WAIT_MS), MAX_WAIT_MS)

    async def get_opening(self, round_number: int) -> RoundOpening:
        """Return what was fixed when the round opened. The round may be open or final."""
        request = Request(f"/v1/rounds/{round_number}/opening")
        return await self._transport.send_request(request, views.decode_opening)

    async def get_worker_opening(self, round_number: int) -> RoundOpening:
        """Return the opening without `validators`, which are most of its bytes."""
        if self._opening is not None and self._opening.round_number == round_number:
            return self._opening
        request = Request(f"/v1/rounds/{round_number}/opening?validators=false")
        return await self._transport.send_request(request, views.decode_opening)

    async def get_challenge(self, round_number: int) -> RoundChallenge:
        """Return what was disclosed when the round's commits closed."""
        return await self.send_request(f"/v1/rounds/{round_number}/challenge", RoundChallenge)

    async def get_batch(
        self, round_number: int, purpose: BatchPurpose, index: int = 0
    ) -> HeldOutBatch:
        """Return a held-out batch that the round has disclosed. `index` selects a score batch."""
        path = f"/v1/rounds/{round_number}/batches/{purpose}?index={index}"
        return await self.send_request(path, HeldOutBatch)

    async def get_header(self, round_number: int, wait: bool = False) -> RoundHeader:
        """Return the header of a final round; with `wait`, wait until the round is final."""
        while True:
            wait_ms = self.choose_wait_ms() if wait else 0
            path = f"/v1/rounds/{round_number}?wait_ms={wait_ms}"
            header = bytes(await self.send_request(path, msgspec.Raw, wait_ms=wait_ms))
            if header != b"null":
                return views.decode_header(header)

    async def get_headers(self, first: int = 1, limit: int = MAX_PAGE_SIZE) -> list[RoundHeader]:
        """Return up to `limit` headers of final rounds, in order, from round `first` on."""
        headers: list[RoundHeader] = []
        while page_size := min(limit - len(headers), MAX_PAGE_SIZE):
            path = f"/v1/rounds?first={max(first, 0)}&limit={page_size}"
            page = await self.send_request(path, list[msgspec.Raw])
            headers += [views.decode_header(bytes(header)) for header in page]
            if len(page) < page_size:
                break
            first = headers[-1].round_number + 1
        return headers

    async def get_record_json(self, round_number: int) -> bytes:
        """Return the record of a final round, with its header and body as they were hashed."""
        path = f"/v1/rounds/{round_number}/record"
        return bytes(await self.send_request(path, msgspec.Raw, is_bulk=True))

    async def get_record(self, round_number: int) -> RoundRecord:
        """Return the whole public record of a final round."""
        return views.decode_record(await self.get_record_json(round_number))

    async def get_update_result(self, round_number: int, key: PublicKey) -> UpdateResult:
        """Return a worker's result in a final round; `not_found` if it did not commit."""
        request = Request(f"/v1/rounds/{round_number}/updates/{key}")
        return await self._transport.send_request(request, views.decode_update_result)

    async def get_validator_result(self, round_number: int, key: PublicKey) -> ValidatorResult:
        """Return a validator's statement for a final round; `not_found` if it was not drawn."""
        request = Request(f"/v1/rounds/{round_number}/validators/{key}")
        return await self._transport.send_request(request, views.decode_validator_result)

    async def get_feed(self, round_number: int, signing_key: SigningKey, cursor: int) -> Feed:
        """Wait briefly for the validator's events after `cursor`. The result may have none."""
        credential = self._feed_requests.get(signing_key)
        if credential is None or credential.body.round_number != round_number:
            pool_id = (self._pool or await self.get_pool()).pool_id
            credential = sign_message(signing_key, pool_id, FeedRequest(round_number))
            self._feed_requests[signing_key] = credential
        wait_ms = self.choose_wait_ms() if self._role == "validator" else _SHORT_WAIT_MS
        path = f"/v1/rounds/{round_number}/feeds/{credential.key}?cursor={cursor}&wait_ms={wait_ms}"
        request = Request(path, headers={SIGNATURE_HEADER: credential.signature}, wait_ms=wait_ms)
        feed: Feed = await self._transport.send_request(request, _create_decoder(Feed).decode)
        return feed

    async def get_tree(self) -> TreeView:
        """Return the progress of the latest task tree; `not_found` if there is none."""
        return await self.send_request("/v1/tree", TreeView)

    async def get_account(self, key: PublicKey) -> Account:
        """Return the amounts, stake, payout address and latest ledger entries of `key`."""
        return await self.send_request(f"/v1/accounts/{key}", Account)

    async def get_ledger_entries(
        self, key: PublicKey, before: int | None = None, limit: int = MAX_PAGE_SIZE
    ) -> list[LedgerEntry]:
        """Return one page of the entries of `key` in rounds before `before`, newest first."""
        query = f"?limit={limit}" + ("" if before is None else f"&before={before}")
        return await self.send_request(f"/v1/accounts/{key}/entries{query}", list[LedgerEntry])

    async def get_balances(self) -> list[Balance]:
        """Return every rewarded key's amounts, sorted by key. Pages may be of different rounds."""
        balances = page = await self.send_request("/v1/balances", list[Balance])
        while len(page) == MAX_PAGE_SIZE:
            page = await self.send_request(f"/v1/balances?after={page[-1].key}", list[Balance])
            balances += page
        return balances

    async def get_settlement(
        self, first_round: int, last_round: int, allow_revoked_addresses: bool = False
    ) -> Settlement:
        """Return what vested in an inclusive range of rounds; `last_round` must be final."""
        path = f"/v1/settlement?first_round={first_round}&last_round={last_round}"
        path += "&allow_revoked_addresses=true" if allow_revoked_addresses else ""
        return await self.send_request(path, Settlement, is_bulk=True)

    async def get_settlement_history(self) -> SettlementHistory:
        """Return the totals of the settlements that the ledger has recorded."""
        return await self.send_request("/v1/settlements", SettlementHistory)

    async def get_recorded_settlement(self, number: int) -> RecordedSettlement:
        """Return the payments of the recorded settlement `number`."""
        path = f"/v1/settlements/{number}"
        return await self.send_request(path, RecordedSettlement, is_bulk=True)

    async def get_stakes(self) -> dict[PublicKey, Stake]:
        """Return every validator's stake."""
        return await self.send_request("/v1/stakes", dict[PublicKey, Stake])

    async def get_parameters(self) -> Parameters:
        """Return the parameters with which the next round will open."""
        return await self.send_request("/v1/parameters", Parameters)

    async def get_segments(self) -> list[DataSegment]:
        """Return the data segments with which the next round will open."""
        return await self.send_request("/v1/segments", list[DataSegment])

    async def submit_reservation(self, message: Signed[Reservation]) -> Signed[Slot]:
        """Ask once for a slot. `reservations.reserve_slot` also handles the ticket and the draw."""
        return await self.send_request("/v1/reservations", Signed[Slot], message)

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
        """Log `entries` in order and return one outcome for each. Needs a token."""
        outcomes: list[Outcome] = []
        for start in range(0, len(entries), MAX_ENTRIES_PER_REQUEST):
            page = list(entries[start : start + MAX_ENTRIES_PER_REQUEST])
            path, send_ms = "/internal/v1/entries", get_monotonic_ms()
            if any(isinstance(entry, OperatorEntry) for entry in page):
                # A delayed duplicate of this request must not undo a later one.
                path += f"?idempotency_key={secrets.token_hex(16)}"
            outcomes += await self.send_request(path, list[Outcome], page)
            if (time_ms := outcomes[-1].time_ms) is not None:
                self._clock.observe_timestamp(time_ms, send_ms)
        return outcomes

    async def get_storage_keys(self) -> StorageKeys:
        """Return the secrets that storage nodes need in the latest round. Needs a token."""
        return await self.send_request("/internal/v1/storage-keys", StorageKeys)

    async def check_reveal(self, message: Signed[Reveal]) -> Outcome:
        """Return whether a reveal is logged, refused or acceptable. Needs a token."""
        return await self._reveal_checks.submit_item(message)

    async def check_sum(self, message: Signed[SumClaim]) -> Outcome:
        """Return whether a sum claim is acceptable. Needs a token."""
        return await self.send_request("/internal/v1/sum-checks", Outcome, message)

    async def upload_held_out(self, path: Path) -> Digest:
        """Store the file `path` on a majority of coordinators. Needs the operator token."""
        digest = (await asyncio.to_thread(compute_blob_ref, path)).digest
        urls = (await self.get_pool()).coordinator_urls
        results = await asyncio.gather(
            *(
                self._transport.upload_file(f"{url}/internal/v1/held-out/{digest}", path)
                for url in urls
            ),
            return_exceptions=True,
        )
        errors = [f"{url}: {error}" for url, error in zip(urls, results, strict=True) if error]
        if len(urls) - len(errors) <= len(urls) // 2:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"no majority of coordinators stored {path} ({'; '.join(errors)})",
            )
        return digest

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
        body = None if message is None else msgspec.json.encode(message)
        request = Request(path, body, wait_ms=wait_ms, is_bulk=is_bulk)
        decode: Callable[[bytes], T] = _create_decoder(response_type).decode
        return await self._transport.send_request(request, decode)


def _decode_statement(data: bytes) -> WorkerStatement:
    """Decode the statement of a final round of either protocol version."""
    fields = msgspec.json.decode(data, type=dict[str, msgspec.Raw])
    header, result = bytes(fields.pop("header")), bytes(fields.pop("result"))
    return msgspec.structs.replace(
        msgspec.json.decode(msgspec.json.encode(fields), type=WorkerStatement),
        header=views.decode_header(header),
        result=None if result == b"null" else views.decode_update_result(result),
    )
