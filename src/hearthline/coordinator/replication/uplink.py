"""Detects that this coordinator's uplink passes Raft's heartbeats, but not its appends.

The kernel times each probe, so a process that lacks CPU time, on either side, adds nothing.
See journal/slow-coordinators.md.
"""

import asyncio
import math
import socket
import ssl
import struct
import sys
import time
from collections.abc import Callable, Mapping
from contextlib import suppress

import aiohttp

from hearthline.client.concurrency import open_task_group
from hearthline.client.failover import cancel_task
from hearthline.coordinator import timing
from hearthline.coordinator.replication.peers import UPLINK_PROBE_PATH, PeerGroup, PeerState, Stage
from hearthline.timing import CHECK_INTERVAL_S, LOG_TIMEOUT_S, POLL_INTERVAL_S, REQUEST_TIMEOUT_S

PROBE_SIZE = 2**18  # about one batch at a deadline

# The fields state, busy_time, rwnd_limited and sndbuf_limited of Linux's `struct tcp_info`.
_TCP_INFO = struct.Struct("=B167xQQQ")
_TCP_SYN_SENT = 2


class _NetworkTimer:
    """The time for which one new connection has waited for the network."""

    def __init__(self) -> None:
        self._socket: socket.socket | None = None
        self._first_syn_s = math.inf
        self._connect_s = self._send_s = 0.0

    def create_socket(self, address: aiohttp.AddrInfoType) -> socket.socket:
        """Return the socket of the connection."""
        self._socket = socket.socket(*address[:3])
        return self._socket

    def measure_wait_s(self) -> float:
        """Return the time with an unacknowledged SYN, or with data that the receiver would take."""
        now_s = time.monotonic()
        if sys.platform == "linux" and self._socket is not None:
            with suppress(OSError, struct.error):  # the socket is closed, or Linux is before 4.10
                info = self._socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                state, busy_us, receiver_us, sender_us = _TCP_INFO.unpack(info)
                self._send_s = (busy_us - receiver_us - sender_us) / 1e6
                if state == _TCP_SYN_SENT:
                    self._first_syn_s = min(self._first_syn_s, now_s)
                    self._connect_s = now_s - self._first_syn_s
        return self._connect_s + self._send_s


async def measure_upload_s(url: str, context: ssl.SSLContext, max_wait_s: float) -> float | None:
    """Return how long a probe to `url` waits for the network; None if the peer does not take it.

    The probe ends once that time reaches `max_wait_s`.
    """
    timer = _NetworkTimer()
    connector = aiohttp.TCPConnector(ssl=context, socket_factory=timer.create_socket)
    timeout = aiohttp.ClientTimeout(total=max_wait_s + timing.MAINTENANCE_INTERVAL_S)

    async def send_probe() -> bool:
        with suppress(aiohttp.ClientError, OSError):
            async with session.put(url, data=bytes(PROBE_SIZE)) as response:
                return response.ok
        return False

    async with aiohttp.ClientSession(connector=connector, timeout=timeout) as session:
        task = asyncio.create_task(send_probe())
        try:
            while (wait_s := timer.measure_wait_s()) < max_wait_s and not task.done():
                await asyncio.wait([task], timeout=POLL_INTERVAL_S / 2)
            return wait_s if wait_s >= max_wait_s or task.result() else None
        finally:
            cancel_task(task)


class UplinkMonitor:
    """Probes the other coordinators: at once if `is_log_slow`, and otherwise rarely."""

    def __init__(
        self, peers: PeerGroup, context: ssl.SSLContext, is_log_slow: Callable[[], bool]
    ) -> None:
        self._peers = peers
        self._context = context
        self._is_log_slow = is_log_slow
        self._least_waits_s: dict[str, float] = {}  # by peer; the cost of its distance
        self._answer_times_s = dict.fromkeys(self._names, time.monotonic())  # with a running member
        self._lagging_names: set[str] = set()  # by their latest answers

    @property
    def _names(self) -> set[str]:
        return self._peers.coordinators.keys() - {self._peers.own.name}

    @property
    def _quorum_size(self) -> int:
        return len(self._peers.coordinators) // 2 + 1

    @property
    def is_slow(self) -> bool:
        """Whether this coordinator's probes lag, and those of a quorum of the others do not.

        A peer is absent only if others have answered since: a slow uplink may pass no request.
        """
        start_s = max(self._answer_times_s.values(), default=0.0) - REQUEST_TIMEOUT_S
        present_names = {name for name, time_s in self._answer_times_s.items() if time_s > start_s}
        has_healthy_quorum = len(present_names - self._lagging_names) >= self._quorum_size
        return self._peers.state.has_lagging_probes and has_healthy_quorum

    async def monitor_uplink(self) -> None:
        """Run until cancelled. A member without a leader is cut off, not slow."""
        peers, probe_s = self._peers, -math.inf
        async with open_task_group() as tasks:
            tasks.create_task(self._follow_states())
            while True:
                await asyncio.sleep(POLL_INTERVAL_S)
                if peers.state.leader_name is None:
                    peers.state.has_lagging_probes = False
                elif time.monotonic() - probe_s >= self._choose_interval_s():
                    peers.state.has_lagging_probes = (
                        await self._probe_peers() and peers.state.leader_name is not None
                    )
                    probe_s = time.monotonic()

    def record_states(self, states: Mapping[str, PeerState], now_s: float) -> None:
        """Take the `states` of the peers that have just answered."""
        for name in self._names & states.keys():
            if states[name].stage is not Stage.STOPPED:
                self._answer_times_s[name] = now_s
            self._lagging_names.discard(name)
            if states[name].has_lagging_probes:
                self._lagging_names.add(name)

    def _choose_interval_s(self) -> float:
        is_log_slow = self._is_log_slow()  # it notices only the requests that are running
        if self._peers.state.has_lagging_probes:
            return timing.UPLINK_RECHECK_S
        return LOG_TIMEOUT_S if is_log_slow else timing.UPLINK_PROBE_INTERVAL_S

    async def _follow_states(self) -> None:
        """The states are fetched in advance, since a slow uplink also delays those requests."""
        while True:
            states = await self._peers.fetch_states()
            self.record_states(states, time.monotonic())
            serving_count = sum(state.stage is Stage.SERVING for state in states.values())
            is_settled = serving_count > len(self._names)
            await asyncio.sleep(timing.MAINTENANCE_INTERVAL_S if is_settled else CHECK_INTERVAL_S)

    async def _probe_peers(self) -> bool:
        """Return whether the peers to which no probe lags are too few for a quorum."""
        max_lag_s = timing.UPLINK_LAG_S
        if self._peers.state.has_lagging_probes:  # without clients, a slow link is less congested
            max_lag_s = timing.UPLINK_RECOVERY_LAG_S
        lags = await asyncio.gather(
            *(self._is_peer_lagging(name, max_lag_s) for name in self._names)
        )
        return 1 + lags.count(False) < self._quorum_size

    async def _is_peer_lagging(self, name: str, max_lag_s: float) -> bool:
        url = self._peers.get_coordinator(name).supervisor_url.rstrip("/") + UPLINK_PROBE_PATH
        least_s = self._least_waits_s.get(name)
        max_wait_s = timing.UPLINK_LAG_S if least_s is None else least_s + max_lag_s
        wait_s = await measure_upload_s(url, self._context, max_wait_s)
        if wait_s is not None and wait_s < max_wait_s:
            self._least_waits_s[name] = min(wait_s, self._least_waits_s.get(name, math.inf))
        return wait_s is not None and wait_s >= max_wait_s
