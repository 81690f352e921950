"""Text that two jobs share is never held out once it is public, also after a restore."""

import shutil

import pytest
from msgspec.structs import replace

from devtools.simulation import world
from hearthline.coordinator.restore import HeldOutPolicy, LostHistory, compute_batch_usage
from hearthline.operations import add_data as add_data_module
from hearthline.operations import start_job as start_job_module
from hearthline.pool.segments import (
    SegmentRecord,
    adopt_logged_segments,
    detect_lost_records,
    find_segment_record,
    stamp_data_source,
    stamp_own_directory,
    write_segment_record,
)
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import BlobRef, DataSegment
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.pool_state import build_initial_state
from hearthline.protocol.scoring.measurements import ScoringConfig
from tests.operations.test_jobs import list_jobs, model_path, nodes, start_job, use_batches
from tests.support.corpus import generate_texts, write_json_lines
from tests.support.jobs import read_markers, restore_lost_pool, write_chats
from tests.support.operations import invoke_json, run_round

__all__ = ["model_path", "nodes"]


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_backup_from_before_a_job_reuses_no_text_that_it_disclosed(
    nodes, model_path, tmp_path, is_in_backup
):
    pool, backup_path, path = nodes.pool, tmp_path / "backup", tmp_path / "first.jsonl"
    invoke_json("pool", "backup", pool.path, backup_path)
    if not is_in_backup:
        path = write_chats(tmp_path / "added.jsonl", 2)
        invoke_json("pool", "add-data", pool.path, path)
    start_job(pool, model_path, path, "--set=reuse_held_out=true")
    number = run_round(pool).header.round_number
    job, progress = list_jobs(pool)[1]
    disclosed = read_markers(pool, job, progress.data[-1], end_batch=1)[1]
    with restore_lost_pool(nodes, backup_path, number) as pool:
        paths = (path, write_chats(tmp_path / "new.jsonl", 3))
        invoke_json("pool", "add-data", pool.path, *paths, "--never-added")
        ((job, progress),) = list_jobs(pool)
    unused = set()
    for segment, count in zip(progress.data, progress.private_batch_counts, strict=True):
        if not segment.is_withdrawn:
            unused |= read_markers(pool, job, segment, segment.held_out_batch_count - count)[1]
    assert disclosed and unused
    assert not unused & disclosed


def test_interrupted_job_reuses_no_text_of_an_addition_that_was_completed_since(
    nodes, model_path, tmp_path, monkeypatch
):
    pool, path = nodes.pool, write_chats(tmp_path / "added.jsonl", 2)

    def interrupt_command(*_):
        raise HearthlineError("interrupted")

    invoke_json("pool", "withdraw-data", pool.path, 0)  # so that no other count changes
    with monkeypatch.context() as patch:
        patch.setattr(add_data_module, "AddData", interrupt_command)
        patch.setattr(start_job_module, "_log_job", interrupt_command)
        with pytest.raises(HearthlineError, match="interrupted"):
            invoke_json("pool", "add-data", pool.path, path, "--held-out-percent=50")
        with pytest.raises(HearthlineError, match="interrupted"):
            start_job(pool, model_path, path)
    invoke_json("pool", "add-data", pool.path)
    use_batches(pool, 3)
    start_job(pool, model_path, path)
    (first, ended), (second, _) = list_jobs(pool)
    used_count = ended.data[1].held_out_batch_count - ended.private_batch_counts[1]
    disclosed = read_markers(pool, first, ended.data[1], end_batch=used_count)[1]
    assert disclosed and disclosed.isdisjoint(read_markers(pool, second, second.data)[1])


@pytest.mark.parametrize("command", ["add-data", "start-job"])
def test_text_is_held_out_without_the_passages_of_another_job(nodes, model_path, tmp_path, command):
    pool, pages = nodes.pool, generate_texts(200, 1, word_count=60)

    def write_texts(name, texts):
        return write_json_lines(tmp_path / name, [{"text": text} for text in texts])

    invoke_json("pool", "add-data", pool.path, write_texts("pages.jsonl", pages))
    comments = generate_texts(len(pages), 2, word_count=30)
    path = write_texts("variants.jsonl", map(" ".join, zip(comments, pages, strict=True)))
    if command == "add-data":
        start_job(pool, model_path, write_texts("other.jsonl", generate_texts(400, 3)))
        invoke_json("pool", "add-data", pool.path, path)
    else:
        start_job(pool, model_path, path)
    (first, ended), (second, latest) = list_jobs(pool)
    training = read_markers(pool, first, ended.data[1])[0]
    held_out = read_markers(pool, second, latest.data[-1])[1]
    assert len(training) > 100 and len(held_out) > 5
    assert held_out.isdisjoint(training)


@pytest.mark.parametrize("is_lost", [False, True])
def test_archived_record_of_a_lost_and_shared_segment_is_withdrawn_again(tmp_path, is_lost):
    """The archive can have kept the record from before the restore that lost the segment."""
    shared, sharing = (DataSegment(BlobRef(c * 64, 1), 1, c * 64, c * 64, 9) for c in "ab")
    roots = (shared.held_out_root,)
    write_segment_record(tmp_path, SegmentRecord(shared, b"", 1, (), ""))
    write_segment_record(tmp_path, SegmentRecord(sharing, b"", 0, (), "", shared_roots=roots))
    adopt_logged_segments(tmp_path, [] if is_lost else [shared], dict.fromkeys(roots, 2))
    assert find_segment_record(tmp_path, shared).segment.is_withdrawn == is_lost


def restore_large_segment(**history):
    """Return the batches that a segment loses with two rounds of two batches each."""
    genesis = world.build_genesis(4, Parameters(scoring=ScoringConfig(gradient_batch_count=1)))
    state = build_initial_state(genesis, "0" * 64, genesis.configuration)
    state.data = (segment := replace(genesis.data, held_out_batch_count=10**6),)
    usage = compute_batch_usage(state, 0, 3, LostHistory(2, **history))
    return segment.held_out_batch_count - usage.count_unused_batches(segment)


def test_restore_without_the_records_of_lost_jobs_scores_on_no_earlier_text(tmp_path):
    (own_path := tmp_path / "own").mkdir()
    stamp_data_source(own_path)
    stamp_own_directory(own_path)
    copy_path = shutil.copytree(own_path, tmp_path / "copy")
    assert [detect_lost_records(path) for path in (own_path, copy_path, tmp_path)] == [0, 1, 1]
    stamp_data_source(copy_path)
    stamp_own_directory(copy_path)
    assert detect_lost_records(copy_path)  # also in the next restore
    assert restore_large_segment(may_lack_records=True) == 10**6
    assert restore_large_segment() == 2 * 65


def test_lost_job_may_have_raised_the_batches_of_a_round():
    assert restore_large_segment(held_out_policy=HeldOutPolicy.KEEP) == 2 * 2
    counts = {"1" * 64: 17}
    assert restore_large_segment(held_out_policy=HeldOutPolicy.KEEP, job_batch_counts=counts) == 34
