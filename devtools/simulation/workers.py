"""A simulated worker: the real clients of commits and reveals, on the requests of a simulation."""

import asyncio
import random
from collections.abc import Mapping
from types import SimpleNamespace
from typing import Any, cast

from yarl import URL

from devtools.simulation.storage_nodes import STEP_MS, UPDATE_SIZE, Message, Request, SimulatedNode
from hearthline.client.home_transport import HomeTransport
from hearthline.client.storage_reveals import RevealUpload
from hearthline.protocol.entries import RevealEntry
from hearthline.protocol.genesis import StorageNode

_DATA = bytes(UPDATE_SIZE)
_MAX_LATENCY_S = 0.02  # of a response; random, so that no two responses arrive together


class SimulatedWorker(HomeTransport):
    """Sends `commit` and `reveal`. The transfers of the reveal share an uplink of `upload_ms`."""

    def __init__(
        self,
        nodes: Mapping[str, SimulatedNode],
        commit: Message,
        reveal: Message,
        upload_ms: int,
        rng: random.Random,
    ) -> None:
        pool = SimpleNamespace(storage_nodes=tuple(StorageNode(name, name) for name in nodes))
        super().__init__(cast(Any, pool), cast(Any, None), cast(Any, None))
        self.commit, self.reveal = commit, reveal
        self._simulated_nodes, self._rng = nodes, rng
        self._step_size = UPDATE_SIZE * STEP_MS / max(1, upload_ms)
        self._transfers: dict[Request, str] = {}

    async def send_commit(self, send_by_ms: int, margin_ms: int) -> None:
        """Return once the commit has its receipt."""
        await self.send_hedged_request("", bytes, None, 0, send_by_ms / 1000, margin_ms / 1000)

    async def send_reveal(self, send_by_ms: int, deadline_ms: int) -> None:
        """Return once the reveal has its receipt."""
        entry = self.reveal.entry
        assert isinstance(entry, RevealEntry)
        transport = cast(Any, SimpleNamespace(send_request=self._send_reveal_request))
        names = [node.name for node in self.list_nodes()]
        times_s = (send_by_ms / 1000, deadline_ms / 1000)
        await RevealUpload(transport, entry.message, _DATA, names, *times_s).obtain_receipt()

    def advance_transfers(self, max_shares: Mapping[str, float]) -> None:
        """Send the bytes of one step. A node in `max_shares` takes only that part of the uplink."""
        transfers = [
            (request, self._simulated_nodes[name])
            for request, name in self._transfers.items()
            if request.missing_size > 0 and self._simulated_nodes[name].is_reachable
        ]
        transfers = [
            (request, node)
            for request, node in transfers
            if node.is_running or request.is_open or not request.asks_for_turn
        ]
        for request, node in transfers:
            size = self._step_size * min(1 / len(transfers), max_shares.get(node.name, 1))
            self.reveal.sent_size += min(size, request.missing_size)
            request.missing_size -= size
            if node.is_running:
                node.planner.record_worker_contact()

    async def _refresh_nodes(self) -> None:
        """The nodes never change."""

    async def _fetch_body(
        self,
        node: StorageNode,
        path: str,
        body: bytes | None,
        wait_s: float,
        timeout_s: float,
        connect_timeout_s: float | None = None,
        *arguments: Any,
        **options: Any,
    ) -> bytes:
        if connect_timeout_s and not self._simulated_nodes[node.name].is_reachable:
            timeout_s = connect_timeout_s
        async with asyncio.timeout(timeout_s):
            await self._wait_for_response(node.name, Request(self.commit.key, self.commit))
        return b""

    async def _send_reveal_request(
        self, name: str, method: str, path: str, *arguments: Any, **options: Any
    ) -> object:
        if method == "GET":
            return await self._wait_for_response(name, Request(self.reveal.key, None))
        self._transfers[request := Request(self.reveal.key, self.reveal, UPDATE_SIZE)] = name
        request.asks_for_turn = options["expect100"]
        request.start_proof = URL(path).query.get("start_proof", "")
        try:
            return await self._wait_for_response(name, request)
        finally:
            del self._transfers[request]

    async def _wait_for_response(self, name: str, request: Request) -> object:
        self._simulated_nodes[name].requests.append(request)
        try:
            await asyncio.wait([request.response])
            await asyncio.sleep(self._rng.uniform(0, _MAX_LATENCY_S))
            return request.response.result()
        finally:
            if not request.response.cancel():
                request.response.exception()
