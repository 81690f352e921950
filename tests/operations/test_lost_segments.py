"""Data that was added after the backup, in a pool that is restored, mostly without its archive."""

import shutil
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthline.model.standard_library import list_pool_files
from hearthline.operations import add_data
from hearthline.pool.held_out import read_held_out_tokens
from hearthline.pool.segments import detect_lost_records, read_segment_records, write_segment_record
from hearthline.protocol.errors import HearthlineError, RefusedError
from tests.support.corpus import generate_texts, write_json_lines
from tests.support.operations import call_pool, destroy_log_archive, invoke_json, wait_for_storage

FILES = list_pool_files()


@pytest.mark.parametrize("is_storage_lost", [False, True])
def test_pool_takes_new_data_but_never_holds_out_the_lost_data(nodes, tmp_path, is_storage_lost):
    pool, command = nodes.pool, ("pool", "add-data", nodes.pool.path)
    number = invoke_json("pool", "backup", pool.path, tmp_path / "backup")["final_round_number"]
    (lost,) = invoke_json(*command, *FILES[15:60])["segments"]
    for name in ("coordinator-0", "storage-0"):
        nodes.kill_node(name)
        if is_storage_lost or name == "coordinator-0":
            shutil.rmtree(pool.get_node_directory(name))
    for directory in (pool.public_directory, pool.held_out_directory):
        shutil.rmtree(directory)
    destroy_log_archive(pool)
    invoke_json("pool", "restore", pool.path, tmp_path / "backup", f"--last-opened-round={number}")
    nodes.start_servers()
    wait_for_storage(pool)

    result = invoke_json(*command)
    assert result["segments"] == [] and "segment 1 are lost" in result["report"]["notes"][0]
    assert (pool.public_directory / lost["training"]["digest"]).exists() != is_storage_lost
    assert invoke_json(*command, *FILES[15:60])["segments"] == []
    assert len(invoke_json(*command, *FILES[60:100])["segments"]) == 1


def restore_pool(nodes, backup_path, *options, has_archive=False):
    for name in ("coordinator-0", "storage-0"):
        nodes.kill_node(name)
    shutil.rmtree(nodes.pool.get_node_directory("coordinator-0"))
    if not has_archive:
        destroy_log_archive(nodes.pool)
    result = invoke_json("pool", "restore", nodes.pool.path, backup_path, *options)
    nodes.start_servers()
    wait_for_storage(nodes.pool)
    return result


def test_repeated_changes_after_a_restore_give_the_same_segments(nodes, tmp_path):
    path = nodes.pool.path
    number = invoke_json("pool", "backup", path, tmp_path / "backup")["final_round_number"]

    def apply_changes():
        invoke_json("pool", "add-data", path, *FILES[15:60], "--held-out-percent=30")
        invoke_json("pool", "withdraw-data", path, 1)
        invoke_json("pool", "add-data", path, *FILES[60:100])
        return invoke_json("pool", "list-data", path)

    expected_segments = apply_changes()
    restore_pool(nodes, tmp_path / "backup", f"--last-opened-round={number}")
    assert apply_changes() == expected_segments
    invoke_json("pool", "add-data", path, *FILES[15:60])
    invoke_json("pool", "withdraw-data", path, 2)
    segments = invoke_json("pool", "list-data", path)
    assert [segment["is_withdrawn"] for segment in segments] == [False, True, True, False]


def interrupt_addition(nodes, paths):
    """Build a segment from `paths` without uploading its training file, and return its record."""
    nodes.kill_node("storage-0")
    with pytest.raises(RefusedError):
        invoke_json("pool", "add-data", nodes.pool.path, *paths)
    nodes.restart_node("storage-0")
    wait_for_storage(nodes.pool)
    return read_segment_records(nodes.pool.path, ())[-1]


def test_cancelled_addition_is_not_published_with_other_files(nodes):
    path = nodes.pool.path
    cancelled = interrupt_addition(nodes, FILES[15:100]).segment
    for paths in (FILES[100:150], FILES[15:90]):
        with pytest.raises(HearthlineError, match="interrupted add-data left segment 1"):
            invoke_json("pool", "add-data", path, *paths)
    assert len(read_segment_records(path, ())) == 2
    invoke_json("pool", "withdraw-data", path, 1)
    assert invoke_json("pool", "add-data", path)["segments"] == []
    (segment,) = invoke_json("pool", "add-data", path, *FILES[15:90])["segments"]
    assert segment["training"]["digest"] != cancelled.training.digest
    segments = invoke_json("pool", "list-data", path)
    assert [item["is_withdrawn"] for item in segments] == [False, True, False]


def test_cancelled_addition_is_deleted_from_storage(nodes, monkeypatch):
    pool = nodes.pool
    with monkeypatch.context() as patch, pytest.raises(HearthlineError, match="interrupted"):
        patch.setattr(add_data, "AddData", Mock(side_effect=HearthlineError("interrupted")))
        invoke_json("pool", "add-data", pool.path, *FILES[15:100])
    blob = read_segment_records(pool.path, ())[-1].segment.training
    assert call_pool(pool, lambda connection: connection.storage.fetch_blob(blob))
    nodes.kill_node("storage-0")
    with pytest.raises(HearthlineError, match="storage-0 may still have its text"):
        invoke_json("pool", "withdraw-data", pool.path, 1)
    nodes.restart_node("storage-0")
    wait_for_storage(pool)
    invoke_json("pool", "withdraw-data", pool.path, 1)
    assert not list(pool.path.rglob(blob.digest))
    with pytest.raises(RefusedError, match="not_found"):
        call_pool(pool, lambda connection: connection.storage.fetch_blob(blob))
    path = f"/internal/v1/files/{pool.genesis.data.training.digest}"
    with pytest.raises(RefusedError, match="a logged segment has"):
        call_pool(pool, lambda item: item.storage.send_request("storage-0", "DELETE", path, bool))


def test_restore_publishes_an_interrupted_addition_only_with_its_files(nodes, tmp_path):
    path = nodes.pool.path
    number = invoke_json("pool", "backup", path, tmp_path / "backup")["final_round_number"]
    lost_segments = invoke_json("pool", "add-data", path, *FILES[15:60])["segments"]
    interrupted = interrupt_addition(nodes, FILES[60:100]).segment
    restore_pool(nodes, tmp_path / "backup", f"--last-opened-round={number}")
    result = invoke_json("pool", "add-data", path)
    assert result["segments"] == lost_segments
    assert "segment 2 was incomplete" in result["report"]["notes"][0]
    (segment,) = invoke_json("pool", "add-data", path, *FILES[60:100])["segments"]
    assert segment["held_out_digest"] == interrupted.held_out_digest


def test_repetition_completes_an_addition_that_was_interrupted_after_its_entry(nodes):
    path = nodes.pool.path
    invoke_json("pool", "add-data", path, *FILES[15:60])
    write_segment_record(path, replace(read_segment_records(path, ())[-1], publication="pending"))
    assert invoke_json("pool", "add-data", path, *FILES[15:60])["segments"] == []
    assert read_segment_records(path, ())[-1].publication == "complete"


def test_backup_omits_subdirectories_of_the_operator(nodes, tmp_path):
    (nodes.pool.path / "settlements" / "paid").mkdir(parents=True)
    manifest = invoke_json("pool", "backup", nodes.pool.path, tmp_path / "backup")
    assert not any(name.startswith("settlements") for name in manifest["files"])


@pytest.mark.parametrize(("step", "has_archive"), [(1, False), (-1, True), (-1, False)])
def test_lost_additions_that_are_combined_reuse_no_disclosed_text(
    nodes, tmp_path, step, has_archive
):
    pool, records = nodes.pool, [{"text": text[:62] + "."} for text in generate_texts(30_000)]
    paths = [write_json_lines(tmp_path / f"{index}.jsonl", records[index::2]) for index in (0, 1)]

    def add_batches(*paths):
        (segment,) = invoke_json("pool", "add-data", pool.path, *paths)["segments"]
        path = pool.held_out_directory / segment["held_out_digest"]
        shape = (pool.genesis.model.batch_sequence_count, 64)
        batches = read_held_out_tokens(path, segment["held_out_batch_count"], shape)
        return [{row.tobytes() for row in batch} for batch in batches]

    number = invoke_json("pool", "backup", pool.path, tmp_path / "backup")["final_round_number"]
    number += invoke_json("pool", "forecast", pool.path)["remaining_round_count"] + 2
    disclosed_rows = add_batches(paths[0])[0]  # by round `number`
    shutil.rmtree(pool.path / "corpus")
    options = ("--keep-held-out", f"--last-opened-round={number}")
    result = restore_pool(nodes, tmp_path / "backup", *options, has_archive=has_archive)
    public_paths = set(pool.public_directory.iterdir())
    segments = invoke_json("pool", "list-data", pool.path)
    with pytest.raises(HearthlineError, match=r"nothing was published.*--never-added"):
        add_batches(*paths[::step])
    assert set(pool.public_directory.iterdir()) == public_paths
    assert invoke_json("pool", "list-data", pool.path) == segments
    # Despite a false statement, an archived record recognizes text, and the same order is skipped.
    new_paths = paths[::step] if has_archive or step == 1 else paths[1:]
    batches = add_batches(*new_paths, "--never-added")
    counts = call_pool(pool, lambda connection: connection.coordinator.count_unused_batches())
    assert 0 < len(batches) - counts[-1] == min(result["future_skip_count"], len(batches) // 2)
    batches = batches[len(batches) - counts[-1] :]
    assert batches and not disclosed_rows & set().union(*batches)


def test_backup_from_a_copy_does_not_vouch_for_its_records(nodes, tmp_path):
    ignore = shutil.ignore_patterns("nodes", "logs")
    paths = [shutil.copytree(nodes.pool.path, tmp_path / name, ignore=ignore) for name in "ab"]
    invoke_json("pool", "upgrade", paths[0])  # which finds nothing to upgrade
    invoke_json("pool", "backup", paths[0], tmp_path / "backup-0")
    invoke_json("pool", "backup", nodes.pool.path, tmp_path / "backup-1")
    invoke_json("pool", "add-data", paths[1], *FILES[15:60])
    invoke_json("pool", "backup", paths[1], tmp_path / "backup-2")
    assert list(map(detect_lost_records, [nodes.pool.path, *paths])) == [False, True, False]
