"""Membership requests, against a scripted etcd gateway."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from hearthline.coordinator.replication import membership
from hearthline.coordinator.replication.etcd_client import Member
from hearthline.coordinator.replication.log import LogUnavailableError
from hearthline.coordinator.replication.peers import PeerState, Stage

NAMES = ["follower", "leader", "learner"]


@pytest.mark.parametrize("is_learner", [True, False])
async def test_promotion_goes_to_the_leader_and_is_not_repeated(is_learner):
    states = {
        name: PeerState(NAMES, stage=Stage.SERVING, leader_name="leader") for name in NAMES[:2]
    }
    clients = {name: AsyncMock() for name in NAMES}
    clients["leader"].list_members.return_value = [Member(7, is_learner=is_learner)]
    peers = SimpleNamespace(
        coordinators=clients, fetch_states=AsyncMock(return_value=states), get_client=clients.get
    )
    await membership.promote_learner(peers, 7)
    assert [clients[name].promote_learner.await_count for name in NAMES] == [0, is_learner, 0]


def test_contact_is_the_leader_of_the_highest_term():
    states = {
        name: PeerState(NAMES, stage=Stage.SERVING, leader_name=name, leader_term=term)
        for name, term in (("former", 2), ("leader", 3))
    }
    peers = SimpleNamespace(coordinators=states)
    assert {membership.choose_contact(peers, states) for _ in range(50)} == {"leader"}


async def test_unlisted_learner_that_is_promoted_meanwhile_is_not_removed(monkeypatch):
    monkeypatch.setattr(membership, "POLL_INTERVAL_S", 0)
    client, urls = AsyncMock(), ["https://attempt-@127.0.0.1:1"]
    client.list_members.side_effect = [[Member(7, urls=urls, is_learner=x)] for x in (True, False)]
    client.remove_member.side_effect = AssertionError("a voter was removed")
    peers = SimpleNamespace(
        own=SimpleNamespace(name="own"),
        coordinators={},
        state=PeerState({}),
        fetch_states=AsyncMock(return_value={}),
        get_client=lambda name: client,
        get_member_name=lambda member: "unlisted",
    )
    with pytest.raises(LogUnavailableError, match="just promoted"):
        await membership.register_learner(peers, "leader", is_leaving=False)
