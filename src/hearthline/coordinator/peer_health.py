"""Which other coordinators are silent or unavailable, for the alerts and the metrics."""

import asyncio
import time

from hearthline.coordinator.peers import Peers
from hearthline.protocol.errors import RefusedError
from hearthline.timing import LOG_TIMEOUT_S, RESEND_TIMEOUT_S


class PeerHealth:
    """The lasting failures that the coordinator `own_name` sees.

    A failover of the leader makes healthy coordinators unavailable too, but only briefly.
    One that lacks CPU time answers late, which is no failure.
    """

    def __init__(self, own_name: str, peers: Peers) -> None:
        self.failures: dict[str, str] = {}  # a sentence, by name
        self._own_name = own_name
        self._peers = peers

    async def monitor_peers(self) -> None:
        """Run until cancelled."""

        async def monitor_listed_peer(name: str) -> None:
            try:
                await self._monitor_peer(name)
            finally:
                self.failures.pop(name, None)

        await self._peers.run_for_each_peer(monitor_listed_peer)

    async def _monitor_peer(self, name: str) -> None:
        first_failure_s = None
        while True:
            start_s = time.monotonic()
            if (failure := await self._check_peer(name)) is None:
                first_failure_s = None
                self.failures.pop(name, None)
            elif start_s - (first_failure_s := first_failure_s or start_s) >= RESEND_TIMEOUT_S:
                self.failures[name] = f"Coordinator {name} {failure}."
            await asyncio.sleep(start_s + LOG_TIMEOUT_S - time.monotonic())

    async def _check_peer(self, name: str) -> str | None:
        try:
            await self._peers.send_request(name, "/healthz", RESEND_TIMEOUT_S)
        except RefusedError as error:
            if error.__cause__ is not None:  # of the connection
                return f"does not answer {self._own_name}. Restart it, or fix its link"
            return f"is unavailable: {error.refusal.message}"
        return None
