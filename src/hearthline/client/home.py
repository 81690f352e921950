"""A worker's client: a whole round on one connection to its home storage node."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence
from functools import partial

import aiohttp
from msgspec.json import Decoder
from msgspec.structs import replace

from hearthline.client.concurrency import run_with_timeout
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.failover import REQUEST_ERRORS, cancel_task
from hearthline.client.home_transport import HomeTransport
from hearthline.client.node_order import MAX_CYCLE_LENGTH
from hearthline.client.pool_time import PoolTimeEstimate, get_monotonic_ms
from hearthline.client.response_bodies import BodyBuffer
from hearthline.client.storage import MAX_ITEM_COUNT, ItemsRequest, StorageClient, collect_chunks
from hearthline.client.storage_reveals import RevealUpload
from hearthline.client.timing import (
    DEFAULT_PARAMETERS,
    MAX_WAIT_MS,
    PUBLICATION_WAIT_MS,
    compute_timeout_scale,
)
from hearthline.client.wire import (
    PUBLICATION_PATH,
    CommitRequest,
    Publication,
    PublicationResponse,
    WorkerResult,
    is_round_published,
)
from hearthline.protocol.arithmetic.tensors import Buffer
from hearthline.protocol.crypto import PublicKey, Signed, is_signature_valid
from hearthline.protocol.errors import ErrorCode, RefusedError
from hearthline.protocol.genesis import BlobRef, StorageNode
from hearthline.protocol.messages import Receipt, Reservation, Reveal, Slot
from hearthline.protocol.records import Phase, PoolInfo, RoundOpening, Status, WorkerStatement
from hearthline.protocol.rounds.admission import compute_cutoff_ms, estimate_cutoff_time_ms
from hearthline.protocol.rounds.windows import compute_retry_margin_ms
from hearthline.protocol.version import PROTOCOL_VERSION
from hearthline.timing import ABANDON_TIMEOUT_S, MAX_RETRY_DELAY_S, NODE_TIMEOUT_S, STALL_TIMEOUT_S

MAX_FORWARDED_ITEMS_SIZE = 2**18

# All workers reserve at once. Leaving a home that is only busy would add to every node's load.
_QUEUE_DELAY_SHARE = 0.25
_OVERTIME_SHARE = 0.5  # of a round's delay, which a home that fails late can add for its workers
_WAIT_PER_DELAY = 4  # a home that answers late gets fewer polls
_EARLY_POLL_SCALE = 0.25  # of `PUBLICATION_WAIT_MS`
_CLOSE_POLL_SCALE = 0.5  # likewise, from the commit deadline until the commits close
_CLOSE_TIMEOUT_SCALE = 0.8  # of `NODE_TIMEOUT_S`, for that poll
_MIN_WAIT_MS = 1000  # of a poll that the cutoff limits
_MAX_STATUS_AGE_S = 10.0  # for an upload that starts after send-by

_PublicationResponse = PublicationResponse[Signed[Publication] | None, WorkerResult | None]
_PUBLICATION_DECODER = Decoder(_PublicationResponse)
_NODES_DECODER = Decoder(tuple[StorageNode, ...])
_SLOT_DECODER = Decoder(Signed[Slot])
_RECEIPT_DECODER = Decoder(Signed[Receipt])


class HomeClient(HomeTransport):
    """Retries each call until it is refused or cancelled. Cancelling closes the connection.

    It asks `coordinator` only about earlier rounds, and after a cycle of failed attempts.
    """

    def __init__(
        self, pool: PoolInfo, coordinator: CoordinatorClient, session: aiohttp.ClientSession
    ) -> None:
        super().__init__(pool, coordinator, session)
        self.latest_status: Status | None = None
        self.opening: RoundOpening | None = None  # of the open round of `latest_status`
        self._pool = pool
        self._clock = PoolTimeEstimate()
        self._storage_version: int | None = None
        self._status_s = -math.inf  # when `latest_status` arrived
        self._commit_receipt: Signed[Receipt] | None = None

    def describe_pool(self) -> PoolInfo:
        """Return the pool's description with the latest known coordinators and storage nodes."""
        nodes = sorted(self.list_nodes(), key=lambda node: node.name)
        return replace(self._pool, storage_nodes=tuple(nodes))

    def get_pool_time_ms(self) -> int:
        """Return an estimate of the pool time that errs early; 0 before the first status."""
        return self._clock.get_time_ms()

    def convert_to_local_s(self, pool_time_ms: int) -> float:
        """Return the value of `time.monotonic()` at `pool_time_ms`."""
        return time.monotonic() + (pool_time_ms - self.get_pool_time_ms()) / 1000

    async def get_status(self, after_version: int | None = None) -> Status:
        """Return the newest status seen; with `after_version`, wait for a greater one first."""
        wait_ms = 0 if after_version is None else self._choose_wait_ms()
        await self._fetch_publication(f"after_version={after_version or 0}", wait_ms)
        assert self.latest_status is not None
        return self.latest_status

    async def get_current_status(self) -> Status:
        """Return a status that a coordinator had after this call began. It needs the log."""
        await self._fetch_publication("is_current=true", 0)
        assert self.latest_status is not None
        return self.latest_status

    async def wait_for_commit_close(self, round_number: int) -> None:
        """Wait until round `round_number` accepts no more commits."""
        status = self.latest_status or await self.get_status()

        def is_closed() -> bool:
            latest = self.latest_status or status
            return (latest.round_number, latest.phase is not Phase.COMMIT) > (round_number, False)

        while not is_closed():
            status = self.latest_status or status
            query = f"after_version={status.version}"
            scale = compute_timeout_scale((status.reveal_deadline_ms - status.send_by_ms) / 1000)
            # The poll and three silent nodes fit into the margin after send-by.
            is_early = self.get_pool_time_ms() < status.commit_deadline_ms
            wait_ms = self._choose_wait_ms(
                scale * (_EARLY_POLL_SCALE if is_early else _CLOSE_POLL_SCALE)
            )
            try:
                timeouts_s = [scale * _CLOSE_TIMEOUT_SCALE * NODE_TIMEOUT_S] * 3
                await self._fetch_publication(query, wait_ms, 0, is_closed, timeouts_s)
            except RefusedError:
                if not is_closed():
                    await asyncio.gather(self._refresh_nodes(), asyncio.sleep(MAX_RETRY_DELAY_S))

    async def submit_reservation(self, message: Signed[Reservation]) -> Signed[Slot]:
        """Ask once for a slot. `reservations.reserve_slot` also handles the ticket and the draw.

        A silent home gets at most half of the time until the cutoff.
        """
        delay_s = self._compute_queue_delay_s()
        if self.opening and self.latest_status:
            cutoff_ms = estimate_cutoff_time_ms(self.opening, self.latest_status)
            if (remaining_s := (cutoff_ms - self.get_pool_time_ms()) / 1000) > 0:
                delay_s = min(delay_s, max(0.0, remaining_s / 2 - NODE_TIMEOUT_S))
        return await self.send_request(
            "/v1/reservations", _SLOT_DECODER.decode, message, queue_delay_s=delay_s
        )

    async def submit_commit(self, message: CommitRequest) -> Signed[Receipt]:
        """Store the declarations and log the commit. A retry returns the same receipt."""
        parameters = self.opening.parameters if self.opening else DEFAULT_PARAMETERS
        margin_ms = compute_retry_margin_ms(parameters, parameters.commit_window_ms)
        deadline_ms = self.latest_status.commit_deadline_ms if self.latest_status else 0
        if deadline_ms - 2 * margin_ms > self.get_pool_time_ms():
            await self._return_to_preferred_node()
        self._commit_receipt = await self.send_hedged_request(
            "/v1/commits",
            _RECEIPT_DECODER.decode,
            message,
            self._compute_queue_delay_s(),
            self.convert_to_local_s(deadline_ms - margin_ms),
            margin_ms / 1000,
        )
        return self._commit_receipt

    async def _return_to_preferred_node(self) -> None:
        """A site that has recovered since the reservation would otherwise get no reveals."""
        if self._has_chosen_home and self._order.is_displaced:
            with contextlib.suppress(*REQUEST_ERRORS):
                await run_with_timeout(self.get_status(), STALL_TIMEOUT_S)
                await self.choose_home()

    def create_upload(self, message: Signed[Reveal], data: Buffer) -> RevealUpload:
        """Return the upload of an update, after `wait_for_commit_close`. The home follows it."""
        status = self.latest_status
        assert status is not None
        send_by_s, end_s = map(
            self.convert_to_local_s, (status.send_by_ms, status.reveal_deadline_ms)
        )
        names = [node.name for node in self.list_nodes()]
        return RevealUpload(
            self.storage,
            message,
            data,
            names,
            send_by_s,
            end_s,
            self.set_home,
            self._commit_receipt,
            may_move=True,
        )

    async def run_upload(self, upload: RevealUpload) -> Signed[Receipt]:
        """Return the receipt of `upload`, and stay at the node that gave it."""
        follower = asyncio.create_task(self._follow_nodes(upload))
        try:
            receipt = await upload.obtain_receipt()
        finally:
            cancel_task(follower)
        self.set_home(upload.receipt_node)
        return receipt

    async def _follow_nodes(self, upload: RevealUpload) -> None:
        """Keep the nodes of `upload` current, if it fails or has no time left to find a fault."""
        status, nodes = self.latest_status, self.list_nodes()
        is_stale = time.monotonic() - self._status_s > _MAX_STATUS_AGE_S
        if status and is_stale and self.get_pool_time_ms() > status.send_by_ms and nodes[1:]:
            with contextlib.suppress(*REQUEST_ERRORS):
                send_ms = get_monotonic_ms()
                data = await self._fetch_body(nodes[1], PUBLICATION_PATH, None, 0, NODE_TIMEOUT_S)
                self._adopt_publication(self._decode_publication(data), send_ms)
                upload.set_nodes([node.name for node in self.list_nodes()])
        while True:
            await upload.wait_for_transfers(min(len(nodes), MAX_CYCLE_LENGTH))
            await self._refresh_nodes()
            if set(self.list_nodes()) != set(nodes):
                nodes = self.list_nodes()
                upload.set_nodes([node.name for node in nodes])

    async def wait_for_mean(
        self, round_number: int, body_buffer: BodyBuffer | None = None
    ) -> Buffer:
        """Return the round's unverified mean, packed or not. Refused if no node has one."""
        while True:
            if data := await self.send_request(
                f"/v1/means/{round_number}?may_pack=1",
                lambda body: body,
                wait_ms=self._choose_final_wait_ms(),
                queue_delay_s=self._compute_final_queue_delay_s(),
                is_obsolete=partial(self._is_round_published, round_number),
                body_buffer=body_buffer,
            ):
                return data

    async def wait_for_statement(self, round_number: int, key: PublicKey) -> WorkerStatement:
        """Wait until the round is final; `not_found` if a restore skipped it."""
        query = f"round_number={round_number}&key={key}"
        response: _PublicationResponse = PublicationResponse(0, None, None)
        is_published = partial(self._is_round_published, round_number)
        with contextlib.suppress(RefusedError):  # only the coordinators answer
            while response.publication is None:
                wait_ms, delay_s = self._choose_final_wait_ms(), self._compute_final_queue_delay_s()
                response = await self._fetch_publication(query, wait_ms, delay_s, is_published)
        # A home has no result of an earlier or a skipped round.
        if response.publication is None or (worker := response.worker) is None:
            return await self._coordinator.wait_for_statement(round_number, key)
        publication = response.publication.body
        header = (publication.header, publication.header_signature)
        return WorkerStatement(
            publication.status, *header, worker.result, worker.transfers, publication.opening
        )

    async def fetch_items(
        self, blob: BlobRef, offset: int, item_size: int, indexes: Sequence[int]
    ) -> bytes:
        """Return the bytes that `ItemsRequest` selects of a training file, not verified."""
        path, pages = f"/v1/training-files/{blob.digest}/items", []
        page_length = min(MAX_ITEM_COUNT, MAX_FORWARDED_ITEMS_SIZE // item_size)
        for start in range(0, len(indexes), page_length):
            page = list(map(int, indexes[start : start + page_length]))
            check_size = partial(_check_items_size, item_size * len(page))
            request, delay_s = ItemsRequest(offset, item_size, page), self._compute_queue_delay_s()
            pages.append(await self.send_request(path, check_size, request, queue_delay_s=delay_s))
        return b"".join(pages)

    async def fetch_relayed_blob(self, blob: BlobRef, *, is_optional: bool = False) -> Buffer:
        """Return a verified model or velocity: from the home or its successor.

        If both fail and it is not optional, it comes from any node.
        """
        nodes = self.list_nodes()[:2]
        names = [node.name for node in nodes]
        client = StorageClient(nodes, session=self._session, timeout_s=0)
        client.health = self.storage.health
        try:
            return await client.read_blob(BlobRef(blob.digest, blob.size), collect_chunks, names)
        except RefusedError:
            if is_optional:
                raise
        return await self.storage.fetch_blob(blob, is_relayed=True)

    def _is_round_published(self, round_number: int) -> bool:
        status = self.latest_status
        return status is not None and is_round_published(status, round_number)

    def _compute_queue_delay_s(self) -> float:
        """Wait for a busy home in proportion to the time until the commit deadline."""
        deadline_ms = self.latest_status.commit_deadline_ms if self.latest_status else 0
        delay_s = max(0, deadline_ms - self.get_pool_time_ms()) / 1000 * _QUEUE_DELAY_SHARE
        return min(delay_s, ABANDON_TIMEOUT_S)

    def _compute_final_queue_delay_s(self) -> float:
        """Wait for a busy home in proportion to the time since the reveal deadline.

        A late round indicates overload. The limit keeps the next reservation before its cutoff.
        """
        if self.latest_status is None or self.opening is None:
            return 0.0
        overtime_ms = max(0, self.get_pool_time_ms() - self.latest_status.reveal_deadline_ms)
        limit_ms = _QUEUE_DELAY_SHARE * compute_cutoff_ms(self.opening.parameters)
        return min(_OVERTIME_SHARE * overtime_ms, limit_ms, 1000 * ABANDON_TIMEOUT_S) / 1000

    def _choose_final_wait_ms(self) -> int:
        """A poll from before the reveal deadline ends soon after it, which shows a silent home."""
        deadline_ms = self.latest_status.reveal_deadline_ms if self.latest_status else 0
        is_early = self.get_pool_time_ms() < deadline_ms
        return self._choose_wait_ms(_EARLY_POLL_SCALE if is_early else 1.0)

    def _choose_wait_ms(self, timeout_scale: float = 1.0) -> int:
        if (status := self.latest_status) is None:
            return PUBLICATION_WAIT_MS
        is_commit = status.phase is Phase.COMMIT
        deadline_ms = status.commit_deadline_ms if is_commit else status.reveal_deadline_ms
        wait_ms = max(0, deadline_ms - self.get_pool_time_ms())
        wait_ms += round(timeout_scale * PUBLICATION_WAIT_MS)
        if self.opening and (parameters := self.opening.parameters).early_close_ms:
            # The next round may open at any time, and a silent home must be left before its cutoff.
            limit_ms = compute_cutoff_ms(parameters) // 2 - round(1000 * NODE_TIMEOUT_S)
            wait_ms = min(wait_ms, max(_MIN_WAIT_MS, limit_ms))
        return min(wait_ms + round(1000 * _WAIT_PER_DELAY * self.overload_delay_s), MAX_WAIT_MS)

    async def _fetch_publication(
        self,
        query: str,
        wait_ms: int,
        queue_delay_s: float = 0.0,
        is_obsolete: Callable[[], bool] = lambda: False,
        first_timeouts_s: Sequence[float] = (),
    ) -> _PublicationResponse:
        path, send_ms = f"{PUBLICATION_PATH}?{query}", get_monotonic_ms()
        response = await self.send_request(
            path,
            self._decode_publication,
            wait_ms=wait_ms,
            queue_delay_s=queue_delay_s,
            is_obsolete=is_obsolete,
            first_timeouts_s=first_timeouts_s,
        )
        if (status := self._adopt_publication(response, send_ms)) is None:
            return response
        if status.protocol_version > PROTOCOL_VERSION:
            await self._coordinator.get_pool()  # raises the instruction to upgrade
        if status.storage_version != self._storage_version:
            with contextlib.suppress(TimeoutError):  # the list may need the log; a reveal does not
                async with asyncio.timeout(
                    NODE_TIMEOUT_S if status.phase is Phase.REVEAL else None
                ):
                    nodes = await self.send_request("/v1/storage-nodes", _NODES_DECODER.decode)
                self.set_nodes(nodes)
                self._storage_version = status.storage_version
        return response

    async def _ask_coordinator(self) -> None:
        await super()._ask_coordinator()
        send_ms = get_monotonic_ms()
        response = await self._coordinator.send_request(PUBLICATION_PATH, _PublicationResponse)
        self._adopt_publication(self._check_publication(response), send_ms)

    def _adopt_publication(self, response: _PublicationResponse, send_ms: float) -> Status | None:
        """Return the status in `response`, unless it has none or an outdated one."""
        if response.publication is None:
            return None
        publication = response.publication.body
        if self.latest_status and publication.status.version < self.latest_status.version:
            return None
        self.latest_status, self.opening = publication.status, publication.opening
        self._status_s = time.monotonic()
        self._clock.observe_clock(response.now_ms, send_ms)
        self.storage.health.adopt_status(status := publication.status)
        if self.opening is not None:
            self.storage.set_declared_rate(self.opening.parameters, status.commit_count)
        if (urls := publication.coordinator_urls) and urls != self._pool.coordinator_urls:
            self._coordinator.add_urls(urls)
            self._pool = replace(self._pool, coordinator_urls=urls)
        return status

    def _decode_publication(self, data: Buffer) -> _PublicationResponse:
        return self._check_publication(_PUBLICATION_DECODER.decode(data))

    def _check_publication(self, response: _PublicationResponse) -> _PublicationResponse:
        pool = self._pool
        if (message := response.publication) is not None and not (
            message.key == pool.genesis.pool_key and is_signature_valid(pool.pool_id, message)
        ):
            raise RefusedError(ErrorCode.UNAVAILABLE, "the pool did not sign the publication")
        return response


def _check_items_size(expected_size: int, data: Buffer) -> Buffer:
    if len(data) != expected_size:
        message = f"the response has {len(data)} bytes, expected {expected_size}"
        raise RefusedError(ErrorCode.UNAVAILABLE, message)
    return data
