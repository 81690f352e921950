"""Storage nodes and coordinators join a running pool with a token."""

import asyncio
import re
import shlex
import shutil
import socket
import subprocess
import time
from contextlib import ExitStack, suppress

import msgspec
import pytest
from msgspec.structs import replace
from nacl.signing import SigningKey
from yarl import URL

from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.joining import COORDINATORS_PATH, JOIN_PATH
from hearthline.coordinator.replication.certificates import write_credentials
from hearthline.local.pool import LocalPool
from hearthline.model.standard_library import list_pool_files
from hearthline.operations import join
from hearthline.operations.join_tokens import parse_join_token
from hearthline.pool.config import TlsConfig, read_config, write_config
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import sign_message
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.storage.coordinator_urls import read_coordinator_urls
from tests.support.live_pool import HEARTHLINE
from tests.support.liveness import wait_until
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_round,
    wait_for_storage,
)
from tests.support.pools import build_test_parameters, create_tiny_pool
from tests.support.ports import find_free_url


def create_pool(path, **options):
    parameters = build_test_parameters(commit_window_ms=300, reveal_window_ms=300)
    files = list_pool_files()[:15]
    return create_tiny_pool(path, parameters=parameters, validator_count=1, data=files, **options)


def invite_storage(pool, name="storage-1", url=None, *options):
    url = url or find_free_url(2)
    return invoke_json("pool", "add-storage", pool.path, name, url, "--join-token", *options)


def join_pool(path, invitation, **overrides):
    fields = invitation | {"timeout_s": 300} | overrides
    token = parse_join_token(fields["token"])
    arguments = (path, fields["role"], fields["urls"], token, fields.get("expected_name"))
    return asyncio.run(join.join_machine(*arguments, timeout_s=fields["timeout_s"]))


def list_storage_names(pool):
    async def list_names(connection):
        return [node.name for node in connection.info.storage_nodes]

    return call_pool(pool, list_names)


@pytest.fixture
def start_command(tmp_path):
    """Starts the command that `--join-token` has printed, in a given directory."""
    with ExitStack() as stack:

        def start_process(output, path):
            _, *arguments = shlex.split(output.splitlines()[-1].replace("DIRECTORY", str(path)))
            log = stack.enter_context((tmp_path / f"{path.name}.log").open("a"))
            process = stack.enter_context(subprocess.Popen([*HEARTHLINE, *arguments], stderr=log))
            stack.callback(process.terminate)
            return process

        yield start_process


def test_storage_node_joins_and_restarts_with_the_same_command(nodes, tmp_path, start_command):
    pool, path = nodes.pool, tmp_path / "machine"
    command = ("pool", "add-storage", pool.path, "storage-1", find_free_url(2), "--processes=2")
    output = invoke_command(*command, "--join-token").stdout
    run_round(pool)  # the write quorum does not need the node yet
    process = start_command(output, path)
    for name in ("storage-1", "storage-1@1"):
        wait_for_storage(pool, name)
    run_round(pool)
    assert invoke_json("pool", "apply", pool.path) == []
    assert {item.name for item in (path / "public").iterdir()} == {
        item.name for item in pool.public_directory.iterdir() if len(item.name) == 64
    }
    for content in (item.read_bytes() for item in path.glob("*") if item.is_file()):
        assert pool.secret.hex().encode() not in content
    assert {item.name for item in (path / "tokens").iterdir()} == {"storage-1", "storage-1@1"}

    with pytest.raises(HearthlineError, match="already has a node 'storage-1'"):
        invite_storage(pool)
    process.terminate()
    assert process.wait() == 0
    nodes.close()
    start_command(output, path)  # while the pool is down
    with LocalPool(PoolDirectory(pool.path)) as restarted:
        restarted.start_servers()
        assert restarted.names == ["coordinator-0", "storage-0"]
        wait_for_storage(pool, "storage-1")
        run_round(pool)


def test_bad_input_is_refused_and_leaves_the_token_valid(nodes, tmp_path):
    pool, path = nodes.pool, tmp_path / "machine"
    replaced = invite_storage(pool, url=(url := find_free_url()))
    invitation = invite_storage(pool, url=url)
    token = parse_join_token(invitation["token"])
    cases = {
        "copy the whole token": {"token": invitation["token"][:-1]},
        "does not know": {"token": token._replace(signing_key=SigningKey.generate()).encode_text()},
        "replaced by a newer": {"token": replaced["token"]},
        "the join token is for pool 0000": {
            "token": token._replace(pool_id="0" * 64).encode_text()
        },
        "use it with `hearthline storage`": {"role": "coordinator"},
        "NAME is other": {"expected_name": "other"},
        "is no coordinator": {"urls": [pool.config.storage[0].url]},
        "no coordinator .* answered": {"urls": [find_free_url()], "timeout_s": 0.5},
    }
    for message, overrides in cases.items():
        with pytest.raises(HearthlineError, match=message):
            join_pool(path, invitation, **overrides)
    blocked = invite_storage(pool, "blocked", blocked_url := find_free_url(2), "--processes=2")
    with (
        socket.create_server(("127.0.0.1", URL(blocked_url).port + 1)),
        pytest.raises(HearthlineError, match="cannot listen"),
    ):
        join_pool(path, blocked)
    with pytest.raises(HearthlineError, match="already holds a pool secret"):
        join_pool(pool.path, invitation)
    with pytest.raises(HearthlineError, match="make it unique"):
        invite_storage(pool, "coordinator-0")
    with pytest.raises(HearthlineError, match="has no node 'other'"):
        invoke_json("pool", "join-token", pool.path, "other")
    with pytest.raises(HearthlineError, match="different logs"):
        invoke_json("pool", "add-coordinator", pool.path, "other", url, "--join-token")
    assert list_storage_names(pool) == ["storage-0"]

    expired = invite_storage(pool, "expired", None, "--token-lifetime-s=1")
    wait_until(lambda: time.time() > expired["expiry_unix_s"])
    with pytest.raises(RefusedError, match="of expired has expired"):
        join_pool(path, expired)
    revoked = invite_storage(pool, "revoked")
    invoke_json("pool", "remove-storage", pool.path, "revoked")
    with pytest.raises(RefusedError, match="revoked"):
        join_pool(path, revoked)

    assert join_pool(path, invitation) == "storage-1"
    with pytest.raises(RefusedError, match="already used"):
        join_pool(tmp_path / "other", invitation)
    assert list_storage_names(pool) == ["storage-0", "storage-1"]


def test_interrupted_join_is_repeated_until_the_token_is_rotated(nodes, tmp_path, monkeypatch):
    pool, path = nodes.pool, tmp_path / "machine"

    def interrupt_join(invitation):
        with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
            patch.setattr(join, "write_config", lambda *_: 1 / 0)
            join_pool(path, invitation)

    interrupt_join(invitation := invite_storage(pool))
    assert join_pool(path, invitation) == "storage-1"
    interrupt_join(invitation := invoke_json("pool", "join-token", pool.path, "storage-1"))
    with LocalPool(PoolDirectory(path)) as machine:
        machine.start_storage("storage-1")
        wait_for_storage(pool, "storage-1")
        run_round(pool)
        with suppress(RefusedError):  # the archive then lacks the node, but the log has the change
            invoke_json("pool", "rotate-token", pool.path, "storage-1")
    with pytest.raises(RefusedError, match="revoked"):
        join_pool(path, invitation)
    old_token = PoolDirectory(path).get_storage_token("storage-1")
    join_pool(path, invoke_json("pool", "join-token", pool.path, "storage-1"))
    assert PoolDirectory(path).get_storage_token("storage-1") != old_token


def test_response_must_be_signed_by_the_pool_and_reveals_no_token(nodes, tmp_path, monkeypatch):
    invitation, path, messages = invite_storage(nodes.pool), tmp_path / "machine", []
    send_request, forger_keys = CoordinatorClient.send_request, [SigningKey.generate()]

    async def intercept_request(client, request_path, *arguments, **options):
        response = await send_request(client, request_path, *arguments, **options)
        if request_path == JOIN_PATH:
            messages.extend([arguments[1], response])
            if forger_keys:
                return sign_message(forger_keys.pop(), nodes.pool.pool_id, response.body)
        return response

    monkeypatch.setattr(CoordinatorClient, "send_request", intercept_request)
    with pytest.raises(HearthlineError, match="has not signed the response"):
        join_pool(path, invitation)
    join_pool(path, invitation)
    traffic = msgspec.msgpack.encode(messages)
    assert PoolDirectory(path).get_storage_token("storage-1").encode() not in traffic
    assert bytes(parse_join_token(invitation["token"]).signing_key).hex().encode() not in traffic


def test_machine_needs_its_own_tls_files_before_it_uses_the_token(tmp_path):
    pool, path = create_pool(tmp_path / "pool"), tmp_path / "machine"
    write_credentials(bytes(32), {"127.0.0.1"}, pool.path / "tls")
    text = pool.config_path.read_text()
    pool.config_path.write_text(text.replace("http://", "https://"))
    tls = TlsConfig("tls/certificate.pem", "tls/key.pem", "tls/ca.pem")
    write_config(pool.config_path, replace(read_config(pool.config_path), tls=tls))
    with LocalPool(pool := PoolDirectory(pool.path)) as nodes:
        nodes.start_servers()
        wait_for_storage(pool)
        invitation = invite_storage(pool, url=find_free_url(scheme="https"))
        write_credentials(bytes(32), {"127.0.0.1"}, path / "tls")
        (path / "tls/key.pem").rename(path / "key.pem")
        with pytest.raises(HearthlineError, match=r"provide .*machine/tls/key\.pem"):
            join_pool(path, invitation)
        assert list_storage_names(pool) == ["storage-0"]
        (path / "key.pem").rename(path / "tls/key.pem")
        join_pool(path, invitation)
        with LocalPool(PoolDirectory(path)) as machine:
            machine.start_storage("storage-1")
            wait_for_storage(pool, "storage-1")


@pytest.fixture
def machines(tmp_path):
    """A paused pool's directory, the groups of three coordinators on copies, and of storage."""
    pool = create_pool(tmp_path / "pool", coordinator_count=3)
    with ExitStack() as stack:
        groups = []
        for index in range(3):
            path = shutil.copytree(pool.path, tmp_path / f"host{index}")
            groups.append(stack.enter_context(LocalPool(PoolDirectory(path))))
            groups[-1].start_coordinator(f"coordinator-{index}")
        groups.append(stack.enter_context(LocalPool(pool)))
        groups[-1].start_storage("storage-0")
        wait_for_storage(pool)
        invoke_json("pool", "pause", pool.path, "--wait")
        yield pool, groups


def invite_coordinator(pool, name="coordinator-3"):
    url = find_free_url(5)
    return url, ("pool", "add-coordinator", pool.path, name, url, "--join-token")


def list_coordinator_names(path):
    return sorted(node.name for node in read_config(path / "pool.toml").coordinators)


def count_removed_members(groups):
    paths = (group.get_log_path(name) for group in groups for name in group.names)
    return len(
        {
            name
            for path in paths
            for name in re.findall(r"etcd member (unlisted:\S+)\"", path.read_text())
        }
    )


def fetch_coordinator_list(pool, url):
    """Only a coordinator that has caught up answers."""

    async def fetch_list():
        async with CoordinatorClient(
            [url], operator_token=pool.operator_token, timeout_s=300
        ) as client:
            return await client.send_request(COORDINATORS_PATH, CoordinatorList)

    return asyncio.run(fetch_list())


def test_coordinator_replaces_a_dead_one_without_a_restart(machines, tmp_path, start_command):
    (pool, groups), path = machines, tmp_path / "host3"
    groups[2].kill_node("coordinator-2")
    invoke_json("pool", "remove-coordinator", pool.path, "coordinator-2")
    url, command = invite_coordinator(pool)
    start_command(invoke_command(*command).stdout, path)
    assert fetch_coordinator_list(pool, url).version == 2
    logs = [group.get_log_path(group.names[0]) for group in groups[:2]]
    logs.append(tmp_path / "host3.log")
    wait_until(lambda: any("removed etcd member" in log.read_text() for log in logs))
    wait_until((path / "held-out" / pool.genesis.data.held_out_digest).exists)
    expected_names = ["coordinator-0", "coordinator-1", "coordinator-3"]
    wait_until(lambda: list_coordinator_names(groups[1].pool.path) == expected_names)
    groups[0].kill_node("coordinator-0")  # so the quorum needs the new one
    run_round(PoolDirectory(path))
    assert url in invoke_json("status", url, "--timeout-s=300")["coordinators"]


def test_storage_node_follows_to_all_new_coordinators_and_restarts(machines, tmp_path):
    pool, groups = machines
    shutil.copytree(groups[0].pool.path, tmp_path / "storage", ignore=lambda *_: ["nodes", "logs"])
    with ExitStack() as stack:
        urls = []
        for name in ("new-0", "new-1"):
            url, command = invite_coordinator(pool, name)
            join_pool(tmp_path / name, invoke_json(*command))
            groups.append(stack.enter_context(LocalPool(PoolDirectory(tmp_path / name))))
            groups[-1].start_coordinator(name)
            fetch_coordinator_list(pool, url)
            urls.append(url)
        storage_directory = pool.get_node_directory("storage-0")
        wait_until(lambda: read_coordinator_urls(storage_directory)[3:] == urls)
        for index in range(3):
            invoke_json("pool", "remove-coordinator", pool.path, f"coordinator-{index}")
            wait_until(lambda count=index + 1: count_removed_members(groups) >= count)
        wait_until(lambda: read_coordinator_urls(storage_directory) == urls)
        for group in groups[:4]:
            group.close()
        with LocalPool(PoolDirectory(tmp_path / "storage")) as machine:  # has the first pool.toml
            machine.start_storage("storage-0", data_directory=storage_directory)
            wait_for_storage(PoolDirectory(pool.path))


def test_membership_survives_a_full_restart_and_a_restore(machines, tmp_path):
    (pool, groups), path = machines, tmp_path / "host3"
    expected_names = [f"coordinator-{index}" for index in range(4)]
    groups[2].kill_node("coordinator-2")  # it misses the change
    url, command = invite_coordinator(pool)
    join_pool(path, invoke_json(*command))
    wait_until(lambda: list_coordinator_names(groups[0].pool.path) == expected_names)
    for index in (0, 1):
        groups[index].kill_node(f"coordinator-{index}")
    for index in range(3):
        groups[index].start_coordinator(f"coordinator-{index}")
    with LocalPool(PoolDirectory(path)) as machine:
        machine.start_coordinator("coordinator-3")
        assert fetch_coordinator_list(pool, url).version == 1
        wait_until(lambda: list_coordinator_names(groups[2].pool.path) == expected_names)
        call_pool(pool, lambda connection: connection.wait_for_archive())
    for group in groups[:3]:
        group.close()

    assert len(list_coordinator_names(pool.path)) == 3
    storage_url, secret_option = pool.config.storage[0].url, f"--secret={pool.path / 'secret'}"
    invoke_json("pool", "restore", tmp_path / "new", storage_url, secret_option)
    invoke_json("pool", "restore", pool.path)
    for restored_path in (tmp_path / "new", pool.path):
        assert list_coordinator_names(restored_path) == expected_names
        assert (restored_path / "nodes/coordinator-3").exists()


def test_token_of_a_running_node_is_refused(nodes, tmp_path):
    invitation = invoke_json("pool", "join-token", nodes.pool.path, "storage-0")
    with pytest.raises(RefusedError, match="already running at"):
        join_pool(tmp_path / "machine", invitation)
