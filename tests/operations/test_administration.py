"""The `hearthline pool` commands on running pools."""

import json
import shutil

import pytest

from hearthline.local.pool import LocalPool
from hearthline.model.standard_library import list_pool_files
from hearthline.operations.administration import fetch_storage_reports
from hearthline.pool.config import find_free_ports, read_config
from hearthline.pool.config_editing import write_parameters
from hearthline.protocol.errors import HearthlineError, RefusedError
from tests.support.liveness import wait_until
from tests.support.operations import call_pool, invoke_json, run_round, run_training_round
from tests.support.pools import build_test_parameters, create_tiny_pool

FILES = list_pool_files()


def wait_for_storage(pool, name):
    wait_until(
        lambda: call_pool(
            pool, lambda connection: fetch_storage_reports(connection.storage, [name])
        )
    )


@pytest.fixture
def nodes(tmp_path):
    """The servers of a paused pool whose rounds are short and empty."""
    parameters = build_test_parameters(commit_window_ms=300, reveal_window_ms=300)
    pool = create_tiny_pool(
        tmp_path / "pool", parameters=parameters, validator_count=1, data=FILES[:15]
    )
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        wait_for_storage(pool, "storage-0")
        invoke_json("pool", "pause", pool.path, "--wait")
        yield nodes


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

    command = ("pool", "register-validator", pool.path)
    deposit = invoke_json(*command, key)
    assert invoke_json(*command, key) == deposit | {"is_new": False}
    stake = invoke_json(*command, key, "--amount=5", "--deposit-id=transfer-1")["stake"]
    assert stake["amount"] == pool.config.parameters.minimum_stake + 5
    with pytest.raises(HearthlineError, match="another key"):
        invoke_json(*command, "d" * 64, "--deposit-id=transfer-1")
    while (opening := run_round(pool).body.opening).round_number < stake["first_round"]:
        assert key not in opening.validators
    assert key in opening.validators
    assert opening.parameters == read_config(pool.config_path).parameters

    retired = invoke_json("pool", "retire-validator", pool.path, key)
    assert invoke_json("pool", "validators", pool.path)[key] == retired
    assert key not in run_round(pool).body.opening.validators
    assert not invoke_json("pool", "resume", pool.path)["is_paused"]


def test_interrupted_addition_is_completed_and_its_data_is_used(nodes):
    pool, command = nodes.pool, ("pool", "add-data", nodes.pool.path)
    before = invoke_json("pool", "forecast", pool.path)
    nodes.kill("storage-0")
    with pytest.raises(RefusedError):
        invoke_json(*command, *FILES[:150])
    assert invoke_json("pool", "forecast", pool.path) == before
    nodes.restart("storage-0")
    wait_for_storage(pool, "storage-0")
    result = invoke_json(*command, *FILES[:150], "--held-out-percent=50")
    assert (len(result["segments"]), result["document_count"]) == (1, 0)
    assert result["forecast"]["remaining_round_count"] > before["remaining_round_count"]
    assert invoke_json(*command, *FILES[:150])["segments"] == []
    (segment,) = invoke_json(*command, *FILES[140:170])["segments"]

    cache_directory = pool.path / "empty-cache"
    nodes.start_validator("validator-0", cache_directory=cache_directory)
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name, cache_directory=cache_directory)
    while (record := run_training_round(pool)).body.batches["step"][0] == 0:
        pass
    assert len(record.body.opening.data) == 3
    assert invoke_json("verify", nodes.urls[0], "--first-round=1")[-1]["is_model_checked"]

    (pool.path / "corpus" / f"{segment['held_out_digest']}.json").unlink()
    with pytest.raises(HearthlineError, match="no record of data segment 2"):
        invoke_json(*command, *FILES)


def test_known_files_are_split_as_before_and_so_add_nothing(nodes):
    command = ("pool", "add-data", nodes.pool.path)
    (path,) = (nodes.pool.path / "corpus").glob("*.json")  # the record that `init` wrote
    assert invoke_json(*command, *FILES[20:60], "--text-unit=paragraph")["document_count"] > 40
    with pytest.raises(HearthlineError, match="different values of --text-unit"):
        invoke_json(*command, *FILES[20:60])

    path.write_text(json.dumps(json.loads(path.read_text()) | {"text_unit": "paragraph"}))
    assert invoke_json(*command, *FILES[20:60])["segments"] == []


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
    nodes.kill("storage-0")
    shutil.rmtree(pool.get_node_directory("storage-0"))
    assert [node.name for node in read_config(pool.config_path).storage] == ["storage-1"]
    run_training_round(pool)
    verdicts = invoke_json("verify", nodes.urls[0], "--first-round", first.round_number)
    assert verdicts[0]["model_digest"] == first.model.digest
