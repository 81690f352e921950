"""Changes to the member list of a cluster that has a quorum."""

import asyncio
import logging
import random

from yarl import URL

from hearthline.coordinator.replication.etcd_client import EtcdClient, Member
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.peers import PeerGroup, PeerState, Stage
from hearthline.timing import POLL_INTERVAL_S

_logger = logging.getLogger(__name__)
_LEARNER_CHECK_COUNT = 4
_UNLISTED_LEARNER_CHECK_COUNT = 40  # its supervisor cannot be asked, so it gets time for a join

# A voter that never runs. It keeps the quorum size while a coordinator has no voter of its own.
INACTIVE_VOTER_URL = "https://127.0.0.1:0"


def get_peer_urls(peers: PeerGroup, members: list[Member]) -> dict[str, str]:
    """Return the peer URL of each of `members` by coordinator name."""
    return {peers.get_member_name(member): member.urls[0] for member in members}


def choose_contact(peers: PeerGroup, states: dict[str, PeerState]) -> str | None:
    """Return the leader, or a follower of an unlisted leader; None if no quorum is running.

    Any other follower might forward a request to a leader that is dead, and time out. A former
    leader whose disk hangs still names itself, but in a lower term.
    """
    names = [
        name
        for name, state in states.items()
        if state.leader_name and state.leader_name not in peers.coordinators.keys() - {name}
    ]
    random.shuffle(names)
    return max(names, key=lambda name: states[name].leader_term, default=None)


def has_own_member(peers: PeerGroup, members: list[Member]) -> bool:
    """Return whether a voter or learner among `members` has this coordinator's address."""
    return peers.own.name in get_peer_urls(peers, members)


async def register_learner(peers: PeerGroup, serving_name: str, is_leaving: bool) -> list[Member]:
    """Replace this coordinator's stopped member with a learner, through `serving_name`.

    etcd allows one learner at a time, so the learner is the lock for the removal of a voter.
    With `is_leaving`, the member must still exist.
    """
    client = peers.get_client(serving_name)
    members = await client.list_members()
    if is_leaving and not has_own_member(peers, members):
        raise LogUnavailableError("another coordinator has removed this coordinator's member")
    for learner in (member for member in members if member.is_learner):
        attempt_id, _, voter_id = (URL(learner.urls[0]).user or "").partition("-")
        if (name := peers.get_member_name(learner)) != peers.own.name:
            await _check_attempt_ended(peers, name, attempt_id)
            if not await _is_learner(client, learner.id):
                raise LogUnavailableError(f"the learner of {name} was just promoted or removed")
        await _remove_voter(peers, client, members, voter_id)  # which it might still do otherwise
        await client.remove_member(learner.id)
    # An empty member takes its ID from the first peer that answers, by matching peer URLs. With a
    # unique URL, a lagging peer cannot assign it the ID of the removed voter. The URL also names
    # that voter, because a delayed request can add the learner after a later attempt has succeeded.
    voter_id = _get_own_voter_id(peers, members)
    peer_url = URL(peers.own.etcd_peer_url).with_user(f"{peers.state.attempt_id}-{voter_id}")
    members = await client.add_learner(str(peer_url))
    if _get_own_voter_id(peers, members) not in (voter_id, ""):
        raise LogUnavailableError(f"the member list of {serving_name} was outdated")
    await _remove_voter(peers, client, members, voter_id)
    members = await client.list_members()
    if get_peer_urls(peers, members).get(peers.own.name) != str(peer_url):
        raise LogUnavailableError("another coordinator has removed this coordinator's learner")
    return members


def _get_own_voter_id(peers: PeerGroup, members: list[Member]) -> str:
    """Return the hexadecimal ID of this coordinator's voter, or "" if it has none."""
    voters = (member for member in members if not member.is_learner)
    return {peers.get_member_name(item): f"{item.id:x}" for item in voters}.get(peers.own.name, "")


async def _remove_voter(
    peers: PeerGroup, client: EtcdClient, members: list[Member], voter_id: str
) -> None:
    """Remove the voter `voter_id`, which a learner replaces, but keep the quorum a majority."""
    voters = [member for member in members if not member.is_learner]
    own_ids = [member.id for member in voters if f"{member.id:x}" == voter_id]
    inactive_ids = [member.id for member in voters if member.urls == [INACTIVE_VOTER_URL]]
    lowers_quorum = len(voters) % 2 == 0
    if own_ids:
        if lowers_quorum and len(voters) < len(peers.coordinators):
            await client.add_voter(INACTIVE_VOTER_URL)
        await client.remove_member(own_ids[0])
    elif inactive_ids and not lowers_quorum:
        await client.remove_member(inactive_ids[0])


async def _check_attempt_ended(peers: PeerGroup, name: str, attempt_id: str) -> None:
    is_listed = name in peers.coordinators
    for _ in range(_LEARNER_CHECK_COUNT if is_listed else _UNLISTED_LEARNER_CHECK_COUNT):
        state = (await peers.fetch_states()).get(name)
        # An unreachable learner may be promoted first; a recovery cannot spare that voter.
        if state.attempt_id == attempt_id if state else peers.state.required_voter_count:
            raise LogUnavailableError(f"waiting for coordinator {name} to finish joining")
        await asyncio.sleep(POLL_INTERVAL_S)


async def promote_learner(peers: PeerGroup, member_id: int) -> None:
    """Ask the leader to promote `member_id`. etcd refuses until the learner has caught up.

    A follower of etcd 3.5 can repeat a forwarded promotion hundreds of times, until it times out.
    """
    if name := choose_contact(peers, await peers.fetch_states()):
        client = peers.get_client(name)
        if await _is_learner(client, member_id):
            await client.promote_learner(member_id)


async def _is_learner(client: EtcdClient, member_id: int) -> bool:
    return any(item.id == member_id and item.is_learner for item in await client.list_members())


async def is_rejoin_useful(peers: PeerGroup, states: dict[str, PeerState]) -> bool:
    """Return whether the leader is reachable, and this member does not have its member list.

    Otherwise this member has only lost a link, and its vote is needed if the leader fails. A
    learner does not serve the list.
    """
    if (contact_name := choose_contact(peers, states)) is None:
        return False
    expected = await _fetch_member_ids(peers, contact_name)
    return bool(expected) and await _fetch_member_ids(peers, peers.own.name) != expected


async def _fetch_member_ids(peers: PeerGroup, name: str) -> set[int]:
    try:
        return {member.id for member in await peers.get_client(name).list_members()}
    except LogUnavailableError:
        return set()


async def remove_unlisted_members(peers: PeerGroup) -> None:
    """Remove members that pool.toml does not list, once every listed coordinator is serving."""
    client = peers.get_client(peers.own.name)
    members = {peers.get_member_name(member): member for member in await client.list_members()}
    if not members.keys() > peers.coordinators.keys():
        return
    states = await peers.fetch_states()
    if peers.is_unanimous(states) and all(item.stage is Stage.SERVING for item in states.values()):
        for name in members.keys() - peers.coordinators.keys():
            await client.remove_member(members[name].id)
            _logger.warning("removed etcd member %s", name)
