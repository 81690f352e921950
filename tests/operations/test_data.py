"""`pool add-data`, `list-data` and `withdraw-data` on running pools."""

import json

import numpy as np
import pytest

from hearthline.client.assets import AssetCache
from hearthline.local.pool import LocalPool
from hearthline.model.standard_library import list_pool_files
from hearthline.operations.administration import fetch_storage_reports
from hearthline.pool.training_set import map_training_tokens
from hearthline.protocol.errors import HearthlineError, RefusedError
from tests.support.liveness import wait_until
from tests.support.operations import call_pool, invoke_json, run_training_round
from tests.support.pools import build_test_parameters, create_tiny_pool

FILES = list_pool_files()


def wait_for_storage(pool):
    wait_until(
        lambda: call_pool(
            pool, lambda connection: fetch_storage_reports(connection.storage, ["storage-0"])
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
        wait_for_storage(pool)
        invoke_json("pool", "pause", pool.path, "--wait")
        yield nodes


def test_interrupted_addition_is_completed_and_replaces_withdrawn_data(nodes):
    pool, command = nodes.pool, ("pool", "add-data", nodes.pool.path)
    before = invoke_json("pool", "forecast", pool.path)
    nodes.kill_node("storage-0")
    with pytest.raises(RefusedError):
        invoke_json(*command, *FILES[:150])
    assert invoke_json("pool", "forecast", pool.path) == before
    nodes.restart_node("storage-0")
    wait_for_storage(pool)
    result = invoke_json(*command, *FILES[:150], "--held-out-percent=50")
    assert (len(result["segments"]), result["document_count"]) == (1, 0)
    assert result["forecast"]["remaining_round_count"] > before["remaining_round_count"]
    assert invoke_json(*command, *FILES[:150])["segments"] == []
    (segment,) = invoke_json(*command, *FILES[140:170])["segments"]

    with pytest.raises(HearthlineError, match="no segment 3"):
        invoke_json("pool", "withdraw-data", pool.path, 3)
    invoke_json("pool", "withdraw-data", pool.path, 0)
    listed = invoke_json("pool", "list-data", pool.path)
    assert [item["is_withdrawn"] for item in listed] == [True, False, False]

    cache_directory = pool.path / "empty-cache"
    nodes.start_validator("validator-0")
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name, cache_directory=cache_directory)
    body = run_training_round(pool).body
    assert {index for index, _ in (*body.score_batches, body.step_batch)} == {1}
    assert not any((cache_directory / item.training.digest).exists() for item in body.opening.data)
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


def test_shard_costs_less_than_twice_its_size(nodes, tmp_path):
    pool, segment = nodes.pool, nodes.pool.genesis.data
    indexes = np.random.default_rng(0).integers(segment.training_sequence_count, size=200)

    async def fetch_shard(connection):
        assets = AssetCache(connection.storage, pool.genesis, tmp_path / "cache")
        return await assets.fetch_rows([segment], indexes), connection.storage.byte_count

    tokens, byte_count = call_pool(pool, fetch_shard)
    assert np.array_equal(tokens, map_training_tokens(pool.public_directory, segment, 64)[indexes])
    assert 0 < byte_count < 2 * tokens.nbytes
