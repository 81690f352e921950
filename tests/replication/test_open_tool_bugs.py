"""Open bugs of membership changes, with a scripted etcd client."""

from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.coordinator.replication import membership
from hearthline.coordinator.replication.etcd_client import Member
from hearthline.coordinator.replication.peers import PeerGroup
from hearthline.pool.config import build_local_config


class ScriptedEtcdClient:
    def __init__(self, members):
        self.members = members

    async def list_members(self):
        return self.members

    async def remove_member(self, member_id):
        self.members = [member for member in self.members if member.id != member_id]

    async def add_learner(self, url):
        self.members = [*self.members, Member(100, urls=[url], is_learner=True)]
        return self.members


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="slow-rejoin-hides-member-removal")
async def test_removal_of_an_unlisted_learner_is_logged(tmp_path, monkeypatch, caplog):
    own, *others, removed = build_local_config(5).coordinators
    voters = [Member(index, urls=[node.etcd_peer_url]) for index, node in enumerate(others, 1)]
    learner = Member(5, urls=[removed.etcd_peer_url], is_learner=True)
    client = ScriptedEtcdClient([*voters, learner])
    peers = PeerGroup(Mock(), [own, *others], own, tmp_path)
    monkeypatch.setattr(peers, "get_client", lambda name: client)
    monkeypatch.setattr(peers, "fetch_states", AsyncMock(return_value={}))
    monkeypatch.setattr(membership, "POLL_INTERVAL_S", 0)
    await membership.register_learner(peers, others[0].name, is_leaving=False)
    assert learner not in client.members
    assert "removed etcd member" in caplog.text
