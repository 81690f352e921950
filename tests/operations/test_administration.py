"""The `hearthline pool` commands on running pools."""

import asyncio
import shutil

import pytest

from hearthline.client.coordinator import CoordinatorClient
from hearthline.local.pool import LocalPool
from hearthline.model.standard_library import list_pool_files
from hearthline.operations.first_start import is_never_started
from hearthline.pool.config import find_free_ports, read_config
from hearthline.pool.config_editing import write_parameters
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import HearthlineError, RefusedError
from tests.support.liveness import wait_until
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_round,
    run_training_round,
    wait_for_storage,
)
from tests.support.pools import create_tiny_pool

FILES = list_pool_files()


def test_config_is_adopted_at_the_first_start_only(tmp_path):
    pool = create_tiny_pool(tmp_path, data=FILES[:15])
    for reward in (7, 8):
        write_parameters(pool.config_path, [f"round_reward={reward}"])
        with LocalPool(pool) as nodes:
            nodes.start_servers()
            wait_until(
                lambda: (
                    call_pool(
                        pool, lambda connection: connection.coordinator.get_pool()
                    ).storage_nodes
                )
            )
            parameters = call_pool(pool, lambda connection: connection.coordinator.get_parameters())
            assert parameters.round_reward == 7


def test_parameters_and_validators_change_at_a_round_boundary(nodes):
    pool, key = nodes.pool, "c" * 64
    text = pool.config_path.read_text()
    pool.config_path.write_text(text.replace("\nround_reward =", "\nround_reward = 7 #"))
    assert invoke_json("pool", "set", pool.path, "retention_rounds=5") == [
        {"name": "parameters.retention_rounds", "old": 0, "new": 5}
    ]
    (change,) = invoke_json("pool", "apply", pool.path, "--dry-run")
    assert (change["name"], change["new"]) == ("parameters.round_reward", 7)
    assert run_round(pool).body.opening.parameters.round_reward == change["old"]
    assert invoke_json("pool", "apply", pool.path) == [change]
    assert invoke_json("pool", "apply", pool.path) == []

    invoke_json("pool", "set", pool.path, "learning_rate=0.0001")
    assert run_round(pool).body.opening.parameters.training.learning_rate == 0.0001

    command = ("pool", "register-validator", pool.path)
    with pytest.raises(HearthlineError, match="below the minimum"):
        invoke_json(*command, key, "--amount", pool.config.parameters.minimum_stake // 2)
    deposit = invoke_json(*command, key)
    assert invoke_json(*command, key) == deposit | {"is_new": False}
    stake = invoke_json(*command, key, "--amount=5", "--deposit-id=transfer-1")["stake"]
    assert stake["amount"] == pool.config.parameters.minimum_stake + 5
    while (opening := run_round(pool).body.opening).round_number < stake["first_round"]:
        assert key not in opening.validators
    assert key in opening.validators
    assert opening.parameters == read_config(pool.config_path).parameters
    rows = invoke_command("pool", "validators", pool.path).stdout.splitlines()
    assert [row.endswith("; not connected") for row in rows if key in row] == [True]

    assert deposit["advised_quorum_size"] == 2
    with pytest.raises(HearthlineError, match="pool set POOL quorum_size=2"):
        invoke_json(*command, "d" * 64)
    invoke_json("pool", "set", pool.path, "quorum_size=2")
    with pytest.raises(HearthlineError, match="another key"):
        invoke_json(*command, "d" * 64, "--deposit-id=transfer-1")
    invoke_json("pool", "set", pool.path, "quorum_size=1")

    retired = invoke_json("pool", "retire-validator", pool.path, key)
    assert invoke_json("pool", "validators", pool.path)[key] == retired
    assert key not in run_round(pool).body.opening.validators
    assert not invoke_json("pool", "resume", pool.path)["is_paused"]


def test_storage_machine_runs_on_its_token_until_that_is_rotated(nodes, tmp_path):
    pool, path = nodes.pool, tmp_path / "machine"
    outdated_config = pool.config_path.read_text()

    def is_token_accepted():
        async def fetch_keys(_):
            token = PoolDirectory(path).get_storage_token("storage-0")
            async with CoordinatorClient(nodes.urls, operator_token=token, timeout_s=60) as client:
                return await client.get_storage_keys()

        try:
            return bool(call_pool(pool, fetch_keys))
        except RefusedError as error:
            assert error.code == "unauthorized"
            return False

    invoke_json("pool", "storage-files", pool.path, "storage-0", path)
    assert {child.name for child in path.iterdir()} == {
        "genesis.json",
        "pool.toml",
        "public",
        "tokens",
    }
    assert is_token_accepted()
    invoke_json("pool", "rotate-token", pool.path, "storage-0")
    assert not is_token_accepted()
    invoke_json("pool", "storage-files", pool.path, "storage-0", path)
    pool.config_path.write_text(outdated_config)
    assert invoke_json("pool", "apply", pool.path) == []
    assert is_token_accepted()

    nodes.stop_node("storage-0")
    with LocalPool(PoolDirectory(path)) as machine:
        machine.start_storage("storage-0")
        wait_for_storage(pool)
        run_round(pool)  # its seal needs the node's heartbeat
        wait_until(lambda: not invoke_json("status", nodes.urls[0])["status"]["down_storage_nodes"])


def test_rounds_verify_after_the_only_storage_node_is_replaced(nodes):
    pool = nodes.pool
    nodes.start_validator("validator-0")
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name)
    first = run_training_round(pool).header
    with pytest.raises(HearthlineError, match="add the new nodes first"):
        invoke_json("pool", "remove-storage", pool.path, "storage-0")
    url = f"http://127.0.0.1:{find_free_ports(1)[0]}"
    invoke_json("pool", "add-storage", pool.path, "storage-1", url)
    with pytest.raises(RefusedError, match="other nodes have their copies"):
        invoke_json("pool", "remove-storage", pool.path, "storage-0")
    nodes.start_storage("storage-1")

    def try_removal():
        try:
            return invoke_json("pool", "remove-storage", pool.path, "storage-0")
        except RefusedError as error:
            assert error.code.is_retryable

    wait_until(try_removal)
    nodes.kill_node("storage-0")
    shutil.rmtree(pool.get_node_directory("storage-0"))
    assert [node.name for node in read_config(pool.config_path).storage] == ["storage-1"]
    run_training_round(pool)
    verdicts = invoke_json("verify", nodes.urls[0], "--first-round", first.round_number)
    assert verdicts[0]["model_digest"] == first.model.digest


def test_parameters_are_set_in_the_file_only_before_the_first_start(tmp_path):
    pool = create_tiny_pool(tmp_path, data=FILES[:15])
    command = ("pool", "set", pool.path)
    assert len(invoke_json(*command, "round_reward=7", "total_budget=70", "reward_unit=EUR")) == 3
    refusals = {
        "round_reward=71": r"71 EUR\) exceeds total_budget",
        "round_reward=1e1": "write only digits",
        "reward_unit=$": "must be a name such as micro-USD",
        "reuse_held_out=yes": "write true or false",
        "rank=4": "rank is immutable.*--rank",
        "model.sequence_length=4": "sequence_length is immutable",
        "allow_cleartext=true": "no parameter; edit it in pool.toml",
    }
    for assignment, message in (refusals | {"last_waived_round=1": "has not opened"}).items():
        with pytest.raises(HearthlineError, match=message):
            invoke_json(*command, assignment)
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        wait_for_storage(pool)
        assert invoke_json(*command, "round_reward=70")[0]["old"] == 7
        for assignment, message in refusals.items():
            with pytest.raises(HearthlineError, match=message):
                invoke_json(*command, assignment)
    assert not asyncio.run(is_never_started(PoolDirectory(pool.path)))
