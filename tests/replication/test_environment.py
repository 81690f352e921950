import asyncio

import pytest
from msgspec.structs import replace
from yarl import URL

from hearthline.coordinator.replication.etcd_process import (
    find_binary,
    get_listen_url,
    get_local_url,
)
from hearthline.coordinator.replication.factory import _open_etcd_log
from hearthline.coordinator.replication.peers import PeerGroup
from hearthline.pool.config import build_local_config
from tests.replication.test_log import RetryingLog, append_records
from tests.support.log_cluster import SECRET

NAT_HOST = "192.0.2.1"  # reserved for documentation, so no interface has it


def test_etcd_gets_the_variable_that_lets_it_start_on_arm64(tmp_path, monkeypatch):
    path = tmp_path / "etcd"
    path.write_text('#!/bin/sh\ntest "$ETCD_UNSUPPORTED_ARCH" && echo etcd Version: 3.4.16\n')
    path.chmod(0o700)
    monkeypatch.setenv("ETCD_UNSUPPORTED_ARCH", "arm64")
    assert find_binary(str(path)) == str(path)


@pytest.mark.parametrize(
    ("host", "listen_host", "local_host"),
    [
        ("127.0.0.2", "127.0.0.2", "127.0.0.2"),
        ("localhost", "127.0.0.1", "127.0.0.1"),
        ("host0", "0.0.0.0", "127.0.0.1"),
        (NAT_HOST, "0.0.0.0", "127.0.0.1"),
        ("[2001:db8::1]", "0.0.0.0", "127.0.0.1"),
    ],
)
def test_only_an_address_of_this_machine_is_bound(host, listen_host, local_host):
    assert get_listen_url(f"https://{host}:7401") == URL(f"https://{listen_host}:7401")
    assert get_local_url(f"https://{host}:7401") == URL(f"https://{local_host}:7401")


async def test_member_behind_nat_serves_without_connecting_to_its_public_address(tmp_path):
    config = build_local_config(3)
    urls = {
        name: getattr(config.coordinators[0], name).replace("127.0.0.1", NAT_HOST)
        for name in ("etcd_client_url", "etcd_peer_url", "supervisor_url")
    }
    own = replace(config.coordinators[0], **urls)
    client = PeerGroup(None, [own], own, tmp_path).get_client(own.name)
    assert URL(client.url).host == "127.0.0.1"
    config = replace(config, coordinators=(own,))  # a peer would need a real translation
    async with asyncio.timeout(120), _open_etcd_log(config, SECRET, own.name, tmp_path) as log:
        (record,) = await append_records(RetryingLog(log), 1)
        assert record.position.index == 1
