"""What validators have told this coordinator outside the log. They repeat it after a restart."""

import time
from collections.abc import Iterable

import msgspec

from hearthline.client.wire import ModelLoss, ValidatorHeartbeat
from hearthline.protocol.crypto import PublicKey
from hearthline.timing import REQUEST_TIMEOUT_S


class ValidatorStates(msgspec.Struct):
    """What one or several coordinators know about the staked keys."""

    connected: set[PublicKey] = set()  # they have a stream, or poll their feed
    starting: set[PublicKey] = set()  # they are loading the model, or run their self-test
    ready: set[PublicKey] = set()  # they have passed it, and sent a recent heartbeat
    losses: list[tuple[PublicKey, ModelLoss]] = []
    sites: dict[PublicKey, str] = {}  # of the keys that have declared one

    @property
    def running(self) -> set[PublicKey]:
        """The keys that are connected, starting or ready."""
        return self.connected | self.starting | self.ready

    def merge_states(self, other: "ValidatorStates") -> None:
        """Add what another coordinator knows."""
        self.connected |= other.connected
        self.starting |= other.starting
        self.ready |= other.ready
        self.losses += other.losses
        self.sites = other.sites | self.sites


class HeartbeatTable:
    """The last heartbeat and the last loss of each staked key."""

    def __init__(self) -> None:
        self._heartbeats: dict[PublicKey, tuple[ValidatorHeartbeat, float]] = {}  # with its expiry
        self._losses: dict[PublicKey, ModelLoss] = {}

    def add_heartbeat(self, key: PublicKey, heartbeat: ValidatorHeartbeat) -> None:
        """Store `heartbeat`, whose signature by `key` has been checked."""
        self._heartbeats[key] = heartbeat, time.monotonic() + REQUEST_TIMEOUT_S
        if heartbeat.loss is not None:
            self._losses[key] = heartbeat.loss

    def build_states(self, connected_keys: Iterable[PublicKey]) -> ValidatorStates:
        """Return the states that follow from the unexpired heartbeats and `connected_keys`."""
        states = ValidatorStates(set(connected_keys), losses=list(self._losses.items()))
        for key, (heartbeat, expiry_s) in self._heartbeats.items():
            if heartbeat.site:
                states.sites[key] = heartbeat.site
            if expiry_s > time.monotonic():
                (states.starting if heartbeat.is_starting else states.ready).add(key)
        return states
