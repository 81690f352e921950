"""A typed client of a pool's coordinators."""

import asyncio
import secrets
from collections.abc import Sequence
from contextlib import suppress
from functools import cached_property, lru_cache
from pathlib import Path
from typing import TypeVar

import msgspec
from nacl.signing import SigningKey

from hearthline.client.batching import RequestBatcher
from hearthline.client.coordinator_transport import Request
from hearthline.client.failover import REQUEST_ERRORS, describe_error
from hearthline.client.pool_time import get_monotonic_ms
from hearthline.client.status_client import StatusClient
from hearthline.client.timing import REVEAL_BATCH_INTERVAL_S
from hearthline.client.wire import (
    CREDENTIAL_HEADER,
    MAX_ENTRIES_PER_REQUEST,
    MAX_PAGE_SIZE,
    REQUEST_STAMP_PATH,
    STALE_REQUEST_MESSAGE,
    Accepted,
    BatchPurpose,
    Evaluation,
    RequestStamp,
    ValidatorHeartbeat,
    create_decoder,
)
from hearthline.compat import views
from hearthline.pool.files import compute_blob_ref
from hearthline.protocol.committees.messages import FeedRequest, Report, SumClaim
from hearthline.protocol.committees.records import TreeView, ValidatorResult
from hearthline.protocol.committees.tasks import Feed, MeanInputs
from hearthline.protocol.crypto import Digest, PublicKey, Signed, sign_message
from hearthline.protocol.entries import (
    CommitEntry,
    HeartbeatEntry,
    OperatorEntry,
    RevealEntry,
    StorageEntry,
)
from hearthline.protocol.errors import ErrorCode, Refusal, RefusedError
from hearthline.protocol.genesis import DataSegment, Job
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
    JobProgress,
    RoundChallenge,
    RoundHeader,
    RoundOpening,
    RoundRecord,
    Stake,
    Status,
    StorageKeys,
    UpdateResult,
)
from hearthline.protocol.rounds.storage_health import StorageLags
from hearthline.protocol.scoring.absences import Absence
from hearthline.timing import LOG_CYCLE_S, RESEND_TIMEOUT_S

T = TypeVar("T")

MAX_REVEALS_PER_REQUEST = 128

_ENTRIES_PATH = "/internal/v1/entries"


class Outcome(msgspec.Struct, frozen=True):
    """The result of an entry or a precheck. Without a refusal, it is (or would be) accepted."""

    receipt: Signed[Receipt] | None = None
    refusal: Refusal | None = None
    time_ms: int | None = None  # the log's timestamp of an entry, other than an upload
    log_time_ms: tuple[int, int] | None = None  # at the answer: the pool time, and the log's uptime
    log_id: int | None = None  # of the log with those times; a restore changes it
    storage_lags: StorageLags | None = None  # for a heartbeat with a `backlog_ms`

    def raise_refusal(self) -> None:
        """Raise `refusal`, if it is set."""
        if self.refusal is not None:
            raise RefusedError.from_refusal(self.refusal)


def is_stale_request(error: RefusedError) -> bool:
    """Return whether the request was not applied, because a later one or a restore came first."""
    return error.refusal.message == STALE_REQUEST_MESSAGE


class CoordinatorClient(StatusClient):
    """Sends each request to any coordinator that answers.

    Retryable errors are retried until the call is cancelled or, if set, `timeout_s` expires.
    A refusal or an expired timeout raises `RefusedError`. `operator_token` may also be a storage
    node's token. Requests travel on streams from the first `get_pool` of the `role` "storage", and
    from the first `get_feed` of a "validator", unless a proxy does not pass WebSockets.
    """

    async def get_opening(self, round_number: int) -> RoundOpening:
        """Return what was fixed when the round opened. The round may be open or final."""
        request = Request(f"/v1/rounds/{round_number}/opening")
        return await self._transport.send_request(request, views.decode_opening)

    async def get_worker_opening(self, round_number: int) -> RoundOpening:
        """Return the opening without `validators`, which are most of its bytes."""
        request = Request(f"/v1/rounds/{round_number}/opening?validators=false")
        return await self._transport.send_request(request, views.decode_opening)

    async def get_challenge(self, round_number: int) -> RoundChallenge:
        """Return what was disclosed when the round's commits closed."""
        request = Request(f"/v1/rounds/{round_number}/challenge")
        return await self._transport.send_request(request, views.decode_challenge)

    async def get_batch(
        self, round_number: int, purpose: BatchPurpose, index: int = 0
    ) -> HeldOutBatch:
        """Return a held-out batch that the round has disclosed. `index` selects a score batch."""
        path = f"/v1/rounds/{round_number}/batches/{purpose}?index={index}"
        return await self.send_request(path, HeldOutBatch)

    async def get_header(self, round_number: int, wait: bool = False) -> RoundHeader:
        """Return the header of a final round; with `wait`, wait until the round is final."""
        return views.decode_header(await self.get_header_json(round_number, wait))

    async def get_header_json(self, round_number: int, wait: bool = False) -> bytes:
        """Return the stored bytes of the result of `get_header`."""
        while True:
            wait_ms = self.choose_wait_ms() if wait else 0
            path = f"/v1/rounds/{round_number}?wait_ms={wait_ms}"
            header = bytes(await self.send_request(path, msgspec.Raw, wait_ms=wait_ms))
            if header != b"null":
                return header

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

    async def wait_for_worker_results(
        self, round_number: int, keys: Sequence[PublicKey]
    ) -> list[msgspec.Raw]:
        """Wait until the round is final, and return each key's `WorkerResult`. Needs a token."""

        async def wait_for_page(start: int) -> list[msgspec.Raw]:
            body = msgspec.json.encode(keys[start : start + MAX_ENTRIES_PER_REQUEST])
            decode, results = create_decoder(list[msgspec.Raw] | None).decode, None
            while results is None:
                wait_ms = self.choose_wait_ms()
                path = f"/internal/v1/rounds/{round_number}/worker-results?wait_ms={wait_ms}"
                request = Request(path, body, wait_ms=wait_ms)
                results = await self._transport.send_request(request, decode)
            return list(results)

        starts = range(0, len(keys), MAX_ENTRIES_PER_REQUEST)
        return [item for page in await asyncio.gather(*map(wait_for_page, starts)) for item in page]

    async def get_update_explanation(self, round_number: int, key: PublicKey) -> str:
        """Return why the update of `key` earned zero, is deferred or was not merged, if so."""
        return await self.send_request(f"/v1/rounds/{round_number}/updates/{key}/explanation", str)

    async def get_absence(self, round_number: int, key: PublicKey) -> Absence:
        """Return why a final round has no commitment of `key`."""
        return await self.send_request(f"/v1/rounds/{round_number}/updates/{key}/absence", Absence)

    async def get_validator_result(self, round_number: int, key: PublicKey) -> ValidatorResult:
        """Return a validator's statement for a final round; `not_found` if it was not drawn."""
        request = Request(f"/v1/rounds/{round_number}/validators/{key}")
        return await self._transport.send_request(request, views.decode_validator_result)

    async def get_feed(self, round_number: int, signing_key: SigningKey, cursor: int) -> Feed:
        """Wait briefly for the validator's events after `cursor`. The result may have none."""
        pool, wait_ms = self._pool or await self.get_pool(), self.choose_wait_ms()
        credential = _sign_feed_request(signing_key, pool.pool_id, round_number)
        if self._role == "validator" and self._transport.streams is None:
            headers = {CREDENTIAL_HEADER: msgspec.json.encode(credential).decode()}
            self._transport.open_streams(pool, headers)
        path = f"/v1/rounds/{round_number}/feeds/{credential.key}?cursor={cursor}&wait_ms={wait_ms}"
        request = Request(path, signature=credential.signature, wait_ms=wait_ms)
        feed: Feed = await self._transport.send_request(request, create_decoder(Feed).decode)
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

    async def list_running_validators(self) -> list[PublicKey]:
        """Return the validators that are starting, or that any coordinator hears from."""
        return await self.send_request("/v1/running-validators", list[PublicKey])

    async def get_parameters(self) -> Parameters:
        """Return the parameters with which the next round will open."""
        return await self.send_request("/v1/parameters", Parameters)

    async def get_round_overhead_ms(self) -> int | None:
        """Return by how much the latest trained rounds exceeded their windows, if there are any."""
        decoder: msgspec.json.Decoder[int | None] = create_decoder(int | None)
        return await self._transport.send_request(Request("/v1/round-overhead"), decoder.decode)

    async def get_job(self, number: int) -> Job:
        """Return job `number`, unverified."""
        return await self.send_request(f"/v1/jobs/{number}", Job)

    async def get_named_job(self, source: RoundOpening | Status, known: Job) -> Job:
        """Return the job that `source` names: `known`, or else one that matches its digest."""
        if known.digest == source.job_digest:
            return known
        if (job := await self.get_job(source.job_number)).digest != source.job_digest:
            message = f"job {source.job_number} does not have the digest {source.job_digest}"
            raise RefusedError(ErrorCode.UNAVAILABLE, message)
        return job

    async def list_job_progress(self) -> list[JobProgress]:
        """Return the rounds and the data segments of each job."""
        return await self.send_request("/v1/jobs", list[JobProgress])

    async def get_segments(self) -> list[DataSegment]:
        """Return the data segments with which the next round will open."""
        return await self.send_request("/v1/segments", list[DataSegment])

    async def count_unused_batches(self) -> list[int]:
        """Return for each data segment the number of batches that further rounds can use."""
        return await self.send_request("/v1/segments/unused-batches", list[int])

    async def count_lost_batches(self) -> int:
        """Return how many batches a restore has lost of unknown segments. Needs a token."""
        return await self.send_request("/internal/v1/lost-batches", int)

    async def submit_reservation(self, message: Signed[Reservation]) -> Signed[Slot]:
        """Ask once for a slot. `reservations.reserve_slot` also handles the ticket and the draw."""
        return await self.send_request("/v1/reservations", Signed[Slot], message)

    async def check_commit(
        self, message: Signed[Commit], arrival_ms: int | msgspec.UnsetType = msgspec.UNSET
    ) -> Outcome:
        """Return whether a commit is logged, refused or acceptable. Needs a token."""
        query = "" if arrival_ms is msgspec.UNSET else f"?arrival_ms={arrival_ms}"
        return await self.send_request(f"/internal/v1/commit-checks{query}", Outcome, message)

    async def submit_commit(
        self,
        message: Signed[Commit],
        holders: tuple[str, ...] = (),
        arrival_ms: int | msgspec.UnsetType = msgspec.UNSET,
    ) -> Signed[Receipt]:
        """Log a commit whose declarations are fsynced on `holders`. Needs a token."""
        entry = CommitEntry(message, holders, arrival_ms)
        return await self.send_request("/internal/v1/commits", Signed[Receipt], entry)

    async def submit_report(self, message: Signed[Report]) -> None:
        """Log one report."""
        await self.submit_reports([message])

    async def submit_reports(self, messages: list[Signed[Report]]) -> None:
        """Log a validator's reports. One for a closed or already answered task is ignored."""
        await self.send_request("/v1/reports", Accepted, messages)

    async def submit_heartbeat(self, message: Signed[ValidatorHeartbeat]) -> None:
        """Tell one coordinator the state of a staked validator."""
        await self.send_request("/v1/validator-heartbeats", Accepted, message)

    async def get_evaluation(self) -> Evaluation:
        """Return the loss of the latest model on the evaluation set, and who measures it."""
        return await self.send_request("/v1/evaluation", Evaluation)

    async def submit_payout_address(
        self, message: Signed[PayoutAddress], is_optional: bool = False
    ) -> None:
        """Log a payout address. With `is_optional`, `overloaded` is raised instead of retried."""
        await self.send_request("/v1/payout-addresses", Accepted, message, is_optional=is_optional)

    async def submit_leave(self, message: Signed[LeaveRequest]) -> None:
        """Log a validator's request to retire."""
        await self.send_request("/v1/leave-requests", Accepted, message)

    async def append_entries(
        self, entries: Sequence[StorageEntry | OperatorEntry], log_id: int | None = None
    ) -> list[Outcome]:
        """Log `entries` in order and return one outcome for each. Needs a token.

        `log_id` names the log whose times storage's entries carry; a restored log refuses them.
        """
        outcomes: list[Outcome] = []
        for start in range(0, len(entries), MAX_ENTRIES_PER_REQUEST):
            page = list(entries[start : start + MAX_ENTRIES_PER_REQUEST])
            if any(isinstance(entry, OperatorEntry) for entry in page):
                outcomes += await self.send_change(_ENTRIES_PATH, list[Outcome], page)
            else:
                outcomes += await self._append_storage_entries(page, log_id)
        return outcomes

    async def send_change(self, path: str, response_type: type[T], message: object) -> T:
        """POST the operator's `message`. No delayed copy of it can undo a later request."""
        key = secrets.token_hex(16)
        while True:
            stamp = await self.send_request(REQUEST_STAMP_PATH, RequestStamp)
            query = f"idempotency_key={key}&log_id={stamp.log_id}&log_index={stamp.log_index}"
            try:
                return await self.send_request(f"{path}?{query}", response_type, message)
            except RefusedError as error:
                if not is_stale_request(error):
                    raise

    async def expire_pending_requests(self) -> None:
        """Make the log refuse what an interrupted command has sent, so that a later read stands."""
        await self.send_change(_ENTRIES_PATH, list[Outcome], [])

    async def _append_storage_entries(
        self, entries: list[StorageEntry | OperatorEntry], log_id: int | None
    ) -> list[Outcome]:
        path = _ENTRIES_PATH if log_id is None else f"{_ENTRIES_PATH}?log_id={log_id}"
        is_urgent, send_ms = isinstance(entries[-1], HeartbeatEntry), get_monotonic_ms()
        request = Request(path, msgspec.json.encode(entries), is_urgent=is_urgent)
        try:
            decoder: msgspec.json.Decoder[list[Outcome]] = create_decoder(list[Outcome])
            outcomes = await self._transport.send_request(request, decoder.decode)
        except RefusedError as error:
            if is_stale_request(error):
                self._clock.clear_upper_bound()
            raise
        if (time_ms := outcomes[-1].time_ms) is not None:
            self._clock.observe_timestamp(time_ms, send_ms)
        return outcomes

    async def append_reveal(self, entry: RevealEntry) -> Outcome:
        """Log `entry` together with other reveals, unless that delays the seal. Needs a token."""
        deadline_ms = self.latest_status.reveal_deadline_ms if self.latest_status else 0
        remaining_s = (deadline_ms - self.get_pool_time_ms()) / 1000
        log_lag_s = self.reveal_wait_s - LOG_CYCLE_S  # more calls would add to it
        interval_s = min(REVEAL_BATCH_INTERVAL_S, max(remaining_s / 4, log_lag_s))
        return await self._reveal_batcher.send_item(entry, interval_s)

    @property
    def reveal_wait_s(self) -> float:
        """For how long the oldest call of `append_reveal` has been waiting for the log, or 0."""
        return self._reveal_batcher.request_age_s

    @cached_property
    def _reveal_batcher(self) -> RequestBatcher[RevealEntry, Outcome]:
        return RequestBatcher(self.append_entries, MAX_REVEALS_PER_REQUEST)

    async def get_storage_keys(self) -> StorageKeys:
        """Return the secrets that storage nodes need in the latest round. Needs a token."""
        return await self.send_request("/internal/v1/storage-keys", StorageKeys)

    async def check_reveal(self, message: Signed[Reveal]) -> Outcome:
        """Return whether a reveal is logged, refused or acceptable. Needs a token."""
        return await self.send_request("/internal/v1/reveal-checks", Outcome, message)

    async def get_logged_reveal(self, round_number: int, key: PublicKey) -> Reveal | None:
        """Return the acknowledged reveal of `key` in an open or a final round. Needs a token."""
        request = Request(f"/internal/v1/rounds/{round_number}/reveals/{key}")
        decoder: msgspec.json.Decoder[Reveal | None] = msgspec.json.Decoder(Reveal | None)
        reveal = await self._transport.send_request(request, decoder.decode)
        return reveal or (await self.get_update_result(round_number, key)).reveal

    async def get_mean_inputs(self, round_number: int, known_version: int) -> MeanInputs:
        """Wait briefly for another version of the mean's inputs. Needs a token."""
        wait_ms = self.choose_wait_ms()
        query = f"known_version={known_version}&wait_ms={wait_ms}"
        path = f"/internal/v1/rounds/{round_number}/mean-inputs?{query}"
        return await self.send_request(path, MeanInputs, wait_ms=wait_ms)

    async def check_sum(self, message: Signed[SumClaim]) -> Outcome:
        """Return whether a sum claim is acceptable. Needs a token."""
        return await self.send_request("/internal/v1/sum-checks", Outcome, message)

    async def upload_held_out(self, path: Path) -> Digest:
        """Store the file `path` on a majority of coordinators. Needs the operator token.

        The others get `RESEND_TIMEOUT_S` longer, and otherwise fetch the file from their peers.
        """
        digest = (await asyncio.to_thread(compute_blob_ref, path)).digest
        urls, stored_urls, errors = (await self.get_pool()).coordinator_urls, [], []

        async def upload_copy(url: str) -> None:
            try:
                await self._transport.upload_file(f"{url}/internal/v1/held-out/{digest}", path)
            except REQUEST_ERRORS as error:
                errors.append(f"{url}: {describe_error(error)}")
                return
            stored_urls.append(url)
            if len(stored_urls) == len(urls) // 2 + 1:
                timeout.reschedule(asyncio.get_running_loop().time() + RESEND_TIMEOUT_S)

        with suppress(TimeoutError):
            async with asyncio.timeout(None) as timeout:
                await asyncio.gather(*map(upload_copy, urls))
        if len(stored_urls) <= len(urls) // 2:
            raise RefusedError(
                ErrorCode.UNAVAILABLE,
                f"no majority of coordinators stored {path} ({'; '.join(errors)})",
            )
        return digest


@lru_cache(maxsize=1024)  # a benchmark hosts many validators in one process
def _sign_feed_request(key: SigningKey, pool_id: Digest, round_number: int) -> Signed[FeedRequest]:
    return sign_message(key, pool_id, FeedRequest(round_number))
