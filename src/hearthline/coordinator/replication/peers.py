"""The state that supervisors exchange, and the mutual TLS endpoint that serves it."""

import asyncio
import secrets
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from enum import StrEnum
from pathlib import Path
from typing import Literal

import aiohttp
import msgspec
from aiohttp import web
from yarl import URL

from hearthline.coordinator.replication.etcd_client import EtcdClient, Member, request_json
from hearthline.coordinator.replication.etcd_process import (
    WILDCARD_HOST,
    get_listen_url,
    get_local_url,
)
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.roster import Roster
from hearthline.coordinator.replication.wal import RaftPosition
from hearthline.pool.config import CoordinatorConfig
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.files import write_atomically
from hearthline.protocol.errors import HearthlineError
from hearthline.service.timing import SHUTDOWN_TIMEOUT_S
from hearthline.timing import NODE_TIMEOUT_S

UPLINK_PROBE_PATH = "/v1/uplink-probe"


class Stage(StrEnum):
    """What a supervisor's etcd member is doing."""

    STOPPED = "stopped"
    JOINING = "joining"  # starting, catching up, or without a leader
    SERVING = "serving"  # a voter that knows the leader


class PeerState(msgspec.Struct):
    """A supervisor's state. `attempt_id` changes whenever it returns to `Stage.STOPPED`."""

    peer_urls: dict[str, str]  # the `etcd_peer_url` of each coordinator in its pool.toml, by name
    attempt_id: str = msgspec.field(default_factory=lambda: secrets.token_hex(8))
    stage: Stage = Stage.STOPPED
    leader_name: str | None = None
    leader_term: int = 0
    position: RaftPosition | None = None  # None until the disk has been read
    is_erased: bool = False  # the disk shows no trace of a voter
    cluster_id: int = 0  # of the cluster in which the disk last voted; 0 if unknown
    reserved_by: str | None = None  # the attempt that has most recently started a recovery
    reserved_term: int = 0  # the highest that any recovery has reserved; stored on the disk
    creates_cluster: bool = False  # the supervisors that this attempt reserved may start voters
    required_voter_count: int = 0  # during a recovery; the log is closed until there are as many
    has_lagging_probes: bool = False  # its uplink to a quorum is slow; see `uplink.py`
    logged_list: CoordinatorList | None = None  # its coordinators, if the log has changed them
    format_version: Literal[3] = 3


class PeerGroup:
    """The configured `coordinators`, as seen by the supervisor of `own`."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        coordinators: Sequence[CoordinatorConfig],
        own: CoordinatorConfig,
        directory: Path,
        roster: Roster | None = None,
    ) -> None:
        self.session = session
        self.coordinators = {coordinator.name: coordinator for coordinator in coordinators}
        self.own = own
        self.state = PeerState({item.name: item.etcd_peer_url for item in coordinators})
        self._own_client_url = str(get_local_url(own.etcd_client_url))
        self._term_path = directory / "reserved-term"
        with suppress(FileNotFoundError, ValueError):  # as on an empty disk
            self.state.reserved_term = int(self._term_path.read_text())
        self._roster = roster
        self._known_coordinators = self.coordinators  # a pending request may name a removed one
        if roster is not None:
            roster.add_listener(self._set_coordinators)

    def _set_coordinators(self, nodes: Sequence[CoordinatorConfig]) -> None:
        """Like a restart with another pool.toml, which is safe in any order."""
        assert self._roster is not None
        self.coordinators = {node.name: node for node in nodes}
        self._known_coordinators = self._known_coordinators | self.coordinators
        self.state.peer_urls = {node.name: node.etcd_peer_url for node in nodes}
        self.state.logged_list = self._roster.current if self._roster.current.version else None

    def get_coordinator(self, name: str) -> CoordinatorConfig:
        """Return the addresses of `name`, which is or was listed."""
        return self._known_coordinators[name]

    def reset_state(self) -> None:
        """Start a new attempt. No etcd member of this supervisor may be running."""
        self.state = PeerState(
            self.state.peer_urls,
            cluster_id=self.state.cluster_id,
            has_lagging_probes=self.state.has_lagging_probes,
            reserved_term=self.state.reserved_term,
            logged_list=self.state.logged_list,
        )

    def reserve_term(self, term: int) -> None:
        """Record durably that a recovery may write entries of `term`."""
        if term > self.state.reserved_term:
            write_atomically(self._term_path, b"%d" % term)
            self.state.reserved_term = term

    def get_client(self, name: str) -> EtcdClient:
        """Return a client of the etcd member of coordinator `name`."""
        url = self.get_coordinator(name).etcd_client_url
        return EtcdClient(self.session, self._own_client_url if name == self.own.name else url)

    def get_member_name(self, member: Member) -> str:
        """Return the coordinator at the address of `member`, or a name that no coordinator has."""
        origin = URL(member.urls[0]).origin()
        for coordinator in self.coordinators.values():
            if URL(coordinator.etcd_peer_url).origin() == origin:
                return coordinator.name
        return f"unlisted:{origin.authority}"

    def is_unanimous(self, states: dict[str, PeerState]) -> bool:
        """Return whether every coordinator answered, and all have the same coordinator list."""
        return len(states) == len(self.coordinators) and all(
            state.peer_urls == self.state.peer_urls for state in states.values()
        )

    async def fetch_states(
        self, reserve_for: tuple[str, int] | None = None
    ) -> dict[str, PeerState]:
        """Return the states of all reachable supervisors, including this one.

        With `reserve_for`, each stopped peer is first reserved for that attempt ID and term.
        """
        states = {self.own.name: self.state}

        async def fetch_state(peer: CoordinatorConfig) -> None:
            url = f"{peer.supervisor_url.rstrip('/')}/v1/state"
            with suppress(LogUnavailableError):
                states[peer.name] = await request_json(
                    self.session, url, reserve_for, PeerState, NODE_TIMEOUT_S
                )

        peers = [peer for peer in self.coordinators.values() if peer.name != self.own.name]
        await asyncio.gather(*map(fetch_state, peers))
        for state in states.values():
            if self._roster is not None and state.logged_list is not None:
                self._roster.offer_list(state.logged_list)
        return {name: state for name, state in states.items() if name in self.coordinators}

    @asynccontextmanager
    async def serve_state(self, context: ssl.SSLContext) -> AsyncIterator[None]:
        """Answer the other supervisors while the context is open."""
        application = web.Application()
        application.router.add_get("/v1/state", self._handle_read)
        application.router.add_post("/v1/state", self._handle_reservation)
        application.router.add_put(UPLINK_PROBE_PATH, self._discard_probe)
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=SHUTDOWN_TIMEOUT_S)
        await runner.setup()
        url = get_listen_url(self.own.supervisor_url)
        try:
            try:
                host = None if url.host == WILDCARD_HOST else url.host  # IPv4 and IPv6, as in etcd
                await web.TCPSite(runner, host, url.port, ssl_context=context).start()
            except OSError as error:
                raise HearthlineError(f"cannot listen on supervisor_url {url}: {error}") from error
            yield
        finally:
            await runner.cleanup()

    async def _discard_probe(self, request: web.Request) -> web.Response:
        with suppress(OSError):  # the sender ends a probe that lags
            await request.read()
        return web.Response()

    async def _handle_read(self, request: web.Request) -> web.Response:
        return web.Response(body=msgspec.json.encode(self.state), content_type="application/json")

    async def _handle_reservation(self, request: web.Request) -> web.Response:
        try:
            attempt_id, term = msgspec.json.decode(await request.read(), type=tuple[str, int])
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise web.HTTPBadRequest(text=f"expected an attempt ID and a term: {error}") from error
        if self.state.stage is Stage.STOPPED:
            self.reserve_term(term)
            self.state.reserved_by = attempt_id
        return await self._handle_read(request)
