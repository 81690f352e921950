"""Agreement on how to start a cluster when no member is running.

All supervisors compare their Raft logs. The one with the most advanced log, the source, commits all
of it and restarts as the only member. No election takes place, and every earlier member is removed,
even one that still runs on an unlisted machine. The others join as learners. The log stays closed,
and they keep their old directories, until a write would survive the loss of a minority.
"""

from collections import Counter

from hearthline.coordinator.replication.inspection import VoterDisk
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.membership import INACTIVE_VOTER_URL
from hearthline.coordinator.replication.peers import PeerGroup, PeerState, Stage

BOOTSTRAP_TERM = 1  # entries of this term hold only the initial member list
_TERMS_PER_RECOVERY = 2**20  # more than the elections of a recovery that never finishes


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
    cluster_id = _choose_cluster_id(states)
    names = sorted(name for name, state in states.items() if state.cluster_id == cluster_id)
    return max(names, key=positions.__getitem__)


def _choose_cluster_id(states: dict[str, PeerState]) -> int:
    """Each restore starts another cluster, and positions in two clusters are not comparable."""
    counts = Counter(state.cluster_id for state in states.values() if state.cluster_id)
    cluster_id = max(counts, key=counts.__getitem__, default=0)
    if len(counts) > 1 and counts[cluster_id] <= len(states) // 2:
        disks = (f"{name}: {item.cluster_id:x}" for name, item in states.items() if item.cluster_id)
        raise LogUnavailableError(
            f"the disks belong to different etcd clusters ({', '.join(sorted(disks))}); move the "
            "data directories from before the last restore away, and restart those coordinators"
        )
    return cluster_id


def describe_data_loss(
    peers: PeerGroup, states: dict[str, PeerState], disk: VoterDisk | None
) -> str | None:
    """Return why the source's `disk` may lack acknowledged writes, with a remedy, or else None."""
    if disk is None or disk.state.position.term <= BOOTSTRAP_TERM:
        return None
    intact_names = {
        name
        for name, state in states.items()
        if not state.is_erased and state.cluster_id in (0, peers.state.cluster_id)
    }
    if len(states.keys() - intact_names) > len(states) // 2:
        return (
            "a majority of coordinators have empty disks, so acknowledged writes may be lost; "
            "restore their disks (after `pool restore`, move this coordinator's old data away)"
        )
    voter_names = list_voter_names(peers, disk)
    unlisted_names = sorted(voter_names - states.keys())
    voter_count = sum(not member.is_learner for member in disk.members)
    if unlisted_names and len(voter_names - intact_names) > voter_count // 2:
        return (
            f"acknowledged writes may exist only on {', '.join(unlisted_names)}; "
            "list those coordinators in pool.toml again"
        )
    return None


def list_voter_names(peers: PeerGroup, disk: VoterDisk) -> set[str]:
    """Return the names of the voters on this coordinator's `disk`, whose address may be new."""
    return {
        peers.own.name if member.id == disk.state.member_id else peers.get_member_name(member)
        for member in disk.members
        if not member.is_learner and member.urls != [INACTIVE_VOTER_URL]
    }


def count_required_voters(coordinator_count: int) -> int:
    """Return the fewest voters whose quorum is larger than any minority of the coordinators."""
    return max(2, (coordinator_count - 1) // 2 * 2)


async def reserve_peers(peers: PeerGroup, states: dict[str, PeerState]) -> None:
    """Confirm that no member ran since `states` was read, and void all earlier configurations.

    The caller leaves `Stage.STOPPED` first, so at most one of two concurrent callers succeeds.
    All store the term in which this recovery starts. If it is interrupted, the next one then has a
    higher term even without the source's disk, which therefore cannot win if it returns.
    """
    peers.state.stage = Stage.JOINING
    attempt_id = peers.state.attempt_id
    terms = [state.position.term for state in states.values() if state.position]
    term = max(*terms, *(state.reserved_term for state in states.values())) + _TERMS_PER_RECOVERY
    peers.reserve_term(term)
    replies = await peers.fetch_states(reserve_for=(attempt_id, term))
    for name in states.keys() - {peers.own.name}:
        reply = replies.get(name)
        expected = (states[name].attempt_id, attempt_id)
        if reply is None or (reply.attempt_id, reply.reserved_by) != expected:
            raise LogUnavailableError(f"coordinator {name} changed state during recovery")


def is_cluster_starting(peers: PeerGroup, states: dict[str, PeerState]) -> bool:
    """Return whether the attempt that reserved this coordinator last creates a new cluster."""
    return any(
        state.creates_cluster and state.attempt_id == peers.state.reserved_by
        for state in states.values()
    )
