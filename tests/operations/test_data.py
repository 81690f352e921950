"""`pool add-data`, `list-data` and `withdraw-data` on running pools."""

import json
import shutil

import numpy as np
import pytest
from msgspec.structs import replace

from hearthline.client.assets import AssetCache
from hearthline.model.standard_library import list_pool_files
from hearthline.operations.connection import PoolClients
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.pool.segments import mark_segment_withdrawn, read_segment_records
from hearthline.pool.training_set import map_training_tokens
from hearthline.protocol.errors import HearthlineError, RefusedError
from tests.operations.test_final_rounds import list_problems
from tests.operations.test_restore_sequences import list_batches
from tests.support.corpus import find_markers, generate_texts, write_json_lines
from tests.support.operations import (
    call_pool,
    destroy_log_archive,
    invoke_json,
    run_round,
    run_training_round,
    wait_for_storage,
)

FILES = list_pool_files()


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
    assert {index for index, _ in (*body.score_batches, body.step_batch)} <= {1, 2}
    assert not any((cache_directory / item.training.digest).exists() for item in body.opening.data)
    assert invoke_json("verify", nodes.urls[0], "--first-round=1")[-1]["is_model_checked"]

    (pool.path / "corpus" / f"{segment['held_out_digest']}.json").unlink()
    with pytest.raises(HearthlineError, match="no record of data segment 2"):
        invoke_json(*command, *FILES)


def test_restore_skips_the_batches_that_later_changes_may_have_disclosed(nodes, tmp_path):
    pool, backup_path = nodes.pool, tmp_path / "backup"
    (segment,) = invoke_json("pool", "add-data", pool.path, *FILES[15:150])["segments"]
    backup_round = invoke_json("pool", "backup", pool.path, backup_path)["final_round_number"]
    invoke_json("pool", "withdraw-data", pool.path, 0)
    invoke_json("pool", "set", pool.path, "gradient_batch_count=5", "commit_window_ms=1")
    invoke_json("pool", "set", pool.path, "gradient_batch_count=1", "commit_window_ms=300")

    def restore_pool(path, *options):
        nodes.kill_node("coordinator-0")
        destroy_log_archive(pool)
        shutil.rmtree(path / "nodes" / "coordinator-0", ignore_errors=True)
        option = f"--last-opened-round={backup_round + 1}"
        return invoke_json("pool", "restore", path, backup_path, option, *options)

    assert restore_pool(pool.path)["future_skip_count"] == 65
    nodes.restart_node("coordinator-0")
    counts = call_pool(pool, lambda connection: connection.coordinator.count_unused_batches())
    assert counts == [0, max(0, segment["held_out_batch_count"] - 65 * (backup_round + 1))]
    assert invoke_json("pool", "list-data", pool.path)[0]["is_withdrawn"]
    assert 0 < restore_pool(tmp_path / "new", "--keep-held-out")["future_skip_count"] < 65
    assert restore_pool(tmp_path / "new", "--no-later-data")["future_skip_count"] == 0


@pytest.mark.parametrize("has_archive", [False, True])
@pytest.mark.parametrize("is_marked", [False, True])
def test_restore_does_not_apply_a_cancelled_withdrawal(
    nodes, tmp_path, monkeypatch, has_archive, is_marked
):
    async def lose_request(*_):
        raise HearthlineError("cancelled")

    def cancel_withdrawal():
        with monkeypatch.context() as patch, pytest.raises(HearthlineError, match="cancelled"):
            patch.setattr(PoolClients, "append_entry", lose_request)
            invoke_json("pool", "withdraw-data", pool.path, 0)

    pool, forecast = nodes.pool, invoke_json("pool", "forecast", nodes.pool.path)
    if is_marked:  # as release 0.4.0 left the record, also in its backups
        mark_segment_withdrawn(pool.path, pool.genesis.data)
    number = invoke_json("pool", "backup", pool.path, tmp_path / "backup")["final_round_number"]
    cancel_withdrawal()
    nodes.kill_node("coordinator-0")
    shutil.rmtree(pool.get_node_directory("coordinator-0"))
    if not has_archive:
        destroy_log_archive(pool)
    command = ("pool", "restore", pool.path, tmp_path / "backup", f"--last-opened-round={number}")
    assert invoke_json(*command)["remaining_round_count"] == forecast["remaining_round_count"]


def test_known_files_are_split_as_before_and_so_add_nothing(nodes):
    command = ("pool", "add-data", nodes.pool.path)
    (path,) = (nodes.pool.path / "corpus").glob("*.json")  # the record that `init` wrote
    assert invoke_json(*command, *FILES[20:60], "--text-unit=paragraph")["document_count"] > 40
    with pytest.raises(HearthlineError, match="different values of --text-unit"):
        invoke_json(*command, *FILES[20:60])

    path.write_text(json.dumps(json.loads(path.read_text()) | {"text_unit": "paragraph"}))
    assert invoke_json(*command, *FILES[20:60])["segments"] == []


def test_selected_field_applies_to_later_files_also_after_a_withdrawal(nodes, tmp_path):
    command = ("pool", "add-data", nodes.pool.path)
    records = [{"text": f"private {text}", "body": text} for text in generate_texts(3000)]
    path = write_json_lines(tmp_path / "data.jsonl", records)
    invoke_json(*command, path, "--field=body")
    lines = (f"{text}\tprivate\n" for text in generate_texts(3000, seed=1))
    (tmp_path / "table.txt").write_text("body\temail\n" + "".join(lines))
    with pytest.raises(HearthlineError, match="would be published whole"):
        invoke_json(*command, tmp_path / "table.txt")
    invoke_json("pool", "withdraw-data", nodes.pool.path, 1)
    assert invoke_json(*command, path)["report"]["fields"] == ["body"]


def test_batches_of_earlier_rounds_are_not_held_out_again(nodes, tmp_path):
    pool, command = nodes.pool, ("pool", "add-data", nodes.pool.path)
    records = [{"text": text[:62] + "."} for text in generate_texts(30_000)]  # one sequence each
    path = write_json_lines(tmp_path / "data.jsonl", records)

    def add_batches():
        (segment,) = invoke_json(*command, path)["segments"]
        batches = read_held_out_tokens(
            pool.held_out_directory / segment["held_out_digest"],
            segment["held_out_batch_count"],
            (pool.genesis.model.batch_sequence_count, 64),
        )
        return [{row.tobytes() for row in batch} for batch in batches]

    batches = add_batches()
    invoke_json("pool", "withdraw-data", pool.path, 0)
    nodes.start_validator("validator-0")
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name)
    disclosed = set().union(*batches[: run_training_round(pool).body.step_batch[1] + 1])
    for _ in range(2):
        invoke_json("pool", "withdraw-data", pool.path, 1)
    assert not disclosed & set().union(*add_batches())


def test_batches_of_concurrent_segments_are_verified_and_counted(nodes):
    pool, command = nodes.pool, ("pool", "add-data", nodes.pool.path)
    for paths in (FILES[15:60], FILES[60:100]):
        invoke_json(*command, *paths)
    nodes.start_validator("validator-0")
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name)

    async def list_segment_indexes(connection):
        headers = await connection.coordinator.get_headers()
        records = [await connection.coordinator.get_record(item.round_number) for item in headers]
        return [index for record in records for index, _ in list_batches(record)]

    for _ in range(3):
        run_training_round(pool)
    indexes = call_pool(pool, list_segment_indexes)
    used_count = indexes.count(1)
    assert used_count and 2 in indexes
    results = invoke_json("verify", nodes.urls[0], "--first-round=1")
    assert not any(result["problems"] for result in results)

    invoke_json("pool", "withdraw-data", pool.path, 1)
    record = read_segment_records(pool.path, ())[1]
    assert record.final_batch_count == used_count
    assert record.private_batch_count == record.segment.held_out_batch_count - used_count

    run_round(pool)  # so the round before `last` has no batch of segment 1
    last = run_training_round(pool)
    forged = replace(last, body=replace(last.body, step_batch=(1, used_count - 1)))
    assert "not fresh" in list_problems(pool, forged)[-1]


def test_open_round_keeps_its_batches_of_a_withdrawn_segment(nodes, tmp_path):
    pool, records = nodes.pool, [{"text": text[:62] + "."} for text in generate_texts(30_000)]
    command = ("pool", "add-data", pool.path, write_json_lines(tmp_path / "data.jsonl", records))
    invoke_json(*command)
    invoke_json("pool", "withdraw-data", pool.path, 0)
    invoke_json("pool", "set", pool.path, "gradient_batch_count=3", "commit_window_ms=3600000")
    number = invoke_json("pool", "pause", pool.path)["round_number"] + 1
    invoke_json("pool", "resume", pool.path)
    call_pool(pool, lambda connection: connection.coordinator.get_opening(number))
    invoke_json("pool", "set", pool.path, "gradient_batch_count=1")
    invoke_json("pool", "withdraw-data", pool.path, 1)
    assert invoke_json(*command)["document_count"] > 29_000
    assert invoke_json(*command)["segments"] == []

    def read_markers(segment, count):
        path = pool.held_out_directory / segment.held_out_digest
        batches = read_held_out_tokens(path, count, (pool.genesis.model.batch_sequence_count, 64))
        return find_markers(np.concatenate(list(batches)))

    _, withdrawn, added = (record.segment for record in read_segment_records(pool.path, []))
    assert (markers := read_markers(withdrawn, 4))
    assert not markers & read_markers(added, added.held_out_batch_count)
    assert not markers & find_markers(map_training_tokens(pool.public_directory, added, 64))


def test_interrupted_withdrawal_is_completed_after_later_rounds(nodes, monkeypatch):
    pool, append_entry = nodes.pool, PoolClients.append_entry
    (segment,) = invoke_json("pool", "add-data", pool.path, *FILES[15:60])["segments"]

    async def append_and_fail(*arguments):
        await append_entry(*arguments)
        raise HearthlineError("interrupted")

    with monkeypatch.context() as patch:
        patch.setattr(PoolClients, "append_entry", append_and_fail)
        with pytest.raises(HearthlineError, match="interrupted"):
            invoke_json("pool", "withdraw-data", pool.path, 1)
    run_round(pool)
    invoke_json("pool", "withdraw-data", pool.path, 1)
    record = read_segment_records(pool.path, ())[1]
    assert record.private_batch_count == segment["held_out_batch_count"]


def test_shard_costs_less_than_twice_its_size(nodes, tmp_path):
    pool, segment = nodes.pool, nodes.pool.genesis.data
    indexes = np.random.default_rng(0).integers(segment.training_sequence_count, size=200)

    async def fetch_shard(connection):
        assets = AssetCache(connection.storage, pool.first_job, tmp_path / "cache")
        return await assets.fetch_rows([segment], indexes), connection.storage.byte_count

    tokens, byte_count = call_pool(pool, fetch_shard)
    assert np.array_equal(tokens, map_training_tokens(pool.public_directory, segment, 64)[indexes])
    assert 0 < byte_count < 2 * tokens.nbytes
