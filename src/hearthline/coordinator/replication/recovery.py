"""Agreement on how to start a cluster when no member is running.

All supervisors compare their Raft logs. The one with the most advanced log, the source, restarts
its member and starts just enough empty voters to elect it. Those voters are not a quorum by
themselves, so they cannot elect a shorter log if the source fails. The rest join as learners.
"""

import asyncio
import random
from contextlib import suppress

from msgspec.structs import replace

from hearthline.coordinator.replication.etcd_client import Member, request_json
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.membership import get_peer_urls
from hearthline.coordinator.replication.peers import BootstrapConfig, PeerGroup, PeerState, Stage
from hearthline.coordinator.replication.wal import EMPTY_POSITION
from hearthline.coordinator.timing import ETCD_TIMEOUT_S
from hearthline.timing import POLL_INTERVAL_S

_BOOTSTRAP_TERM = 1  # entries of this term hold only the initial member list


def choose_source(peers: PeerGroup, states: dict[str, PeerState]) -> str:
    """Return the coordinator with the most advanced log. Raises until all members are stopped."""
    positions = {
        name: state.position
        for name, state in states.items()
        if state.stage is Stage.STOPPED and state.position is not None
    }
    if missing := sorted(peers.coordinators.keys() - positions.keys()):
        raise LogUnavailableError(f"no quorum is running; waiting for {', '.join(missing)}")
    if not peers.is_unanimous(states):
        raise LogUnavailableError("the coordinators were started with different coordinator lists")
    return max(sorted(positions), key=positions.__getitem__)


def is_majority_erased(states: dict[str, PeerState]) -> bool:
    """Return whether a cluster once had a leader, and most of its disks are now empty."""
    positions = [state.position or EMPTY_POSITION for state in states.values()]
    has_history = max(positions).term > _BOOTSTRAP_TERM
    return has_history and sum(state.is_erased for state in states.values()) > len(states) // 2


async def reserve_peers(peers: PeerGroup, states: dict[str, PeerState]) -> None:
    """Confirm that no member ran since `states` was read, and void all earlier configurations.

    The caller leaves `Stage.STOPPED` first, so at most one of two concurrent callers succeeds.
    """
    peers.state.stage = Stage.JOINING
    attempt_id = peers.state.attempt_id
    replies = await peers.fetch_states(reserve_for=attempt_id)
    for name in states.keys() - {peers.own.name}:
        reply = replies.get(name)
        expected = (states[name].attempt_id, attempt_id)
        if reply is None or (reply.attempt_id, reply.reserved_by) != expected:
            raise LogUnavailableError(f"coordinator {name} changed state during recovery")


def find_bootstrap(peers: PeerGroup, states: dict[str, PeerState]) -> BootstrapConfig | None:
    """Return this coordinator's configuration from the source that reserved it last, if any."""
    for state in states.values():
        is_current = state.attempt_id == peers.state.reserved_by
        if is_current and state.bootstrap and peers.own.name in state.bootstrap.names:
            return state.bootstrap
    return None


def compute_startup_delay_s(
    peers: PeerGroup, states: dict[str, PeerState], election_s: float
) -> float:
    """Return how long this member's recovery may take to start its voters; 0 once one has left.

    A starting member of etcd 3.5 asks each running peer whether a downgrade is enabled. That needs
    a quorum, so each request runs into etcd's request timeout.
    """
    source_id = peers.state.attempt_id if peers.state.bootstrap else peers.state.reserved_by
    source = next((state for state in states.values() if state.attempt_id == source_id), None)
    if source is None or source.bootstrap is None or source.bootstrap.is_new_cluster:
        return 0.0
    if any(
        name not in states or states[name].reserved_by != source_id
        for name in source.bootstrap.names
    ):
        return 0.0
    request_count = sum(range(len(peers.coordinators) // 2 + 1))
    return request_count * (ETCD_TIMEOUT_S + 2 * election_s)


def build_bootstrap(peers: PeerGroup, members: list[Member]) -> BootstrapConfig:
    """Select a quorum minus one of the voters among the source's `members`."""
    voters = [peers.get_member_name(member) for member in members if not member.is_learner]
    candidates = list((peers.coordinators.keys() & voters) - {peers.own.name})
    random.shuffle(candidates)  # an uncommitted entry may remove one; the next attempt differs
    names = candidates[: len(voters) // 2]
    return BootstrapConfig(names, get_peer_urls(peers, members), is_new_cluster=False)


async def publish_bootstrap(peers: PeerGroup, bootstrap: BootstrapConfig) -> None:
    """Publish `bootstrap` one name at a time, each once the previous member serves its peers.

    A starting member binds its peer port, queries every peer and only then serves requests, so
    two that start together block each other.
    """
    await _wait_for_member_list(peers, peers.own.name, bootstrap)
    for count, name in enumerate(bootstrap.names, 1):
        peers.state.bootstrap = replace(bootstrap, names=bootstrap.names[:count])
        await _wait_for_member_list(peers, name, bootstrap)
        if peers.state.bootstrap is None:
            return  # withdrawn, because the source was elected


async def _wait_for_member_list(peers: PeerGroup, name: str, bootstrap: BootstrapConfig) -> None:
    """Wait until the peer port of coordinator `name` serves the members of `bootstrap`."""
    url = f"{peers.coordinators[name].etcd_peer_url}/members"
    while True:
        await asyncio.sleep(POLL_INTERVAL_S)
        with suppress(LogUnavailableError):
            members = await request_json(peers.session, url, None, list[Member])
            if get_peer_urls(peers, members) == bootstrap.peer_urls:
                return
