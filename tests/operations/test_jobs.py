"""`pool start-job` on a pool's servers: the sides of shared text, repetitions and restores."""

import json
import shutil

import pytest

from hearthline.local.pool import LocalPool
from hearthline.operations import start_job as start_job_module
from hearthline.pool.config import read_config
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.entries import SkipRounds
from hearthline.protocol.errors import HearthlineError
from tests.support.corpus import CHAT_TEMPLATE
from tests.support.jobs import create_other_model, read_markers, restore_lost_pool, write_chats
from tests.support.operations import (
    call_pool,
    invoke_command,
    invoke_json,
    run_round,
    wait_for_storage,
)
from tests.support.pools import build_test_parameters, create_tiny_pool

OPTIONS = ("--rank=2", "--batch-sequence-count=4", "--shard-sequence-count=16")


@pytest.fixture(scope="module")
def model_path(tmp_path_factory):
    return create_other_model(tmp_path_factory.mktemp("models") / "other")


@pytest.fixture
def nodes(tmp_path):
    """The servers of a paused pool whose first job has the conversations of seed 0."""
    pool = create_tiny_pool(
        tmp_path / "pool",
        parameters=build_test_parameters(commit_window_ms=300, reveal_window_ms=300),
        validator_count=1,
        data=[write_chats(tmp_path / "first.jsonl", 0)],
        chat_template=CHAT_TEMPLATE,
        model_options={"batch_sequence_count": 4, "shard_sequence_count": 16},
        secret=bytes(32),
    )
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        wait_for_storage(pool)
        invoke_json("pool", "pause", pool.path, "--wait")
        yield nodes


def start_job(pool, model_path, data_path, *options):
    arguments = (pool.path, "--model", model_path, "--data", data_path, *OPTIONS)
    return invoke_json("pool", "start-job", *arguments, *options)


def list_jobs(pool):
    async def fetch_jobs(connection):
        client = connection.coordinator
        return [
            (await client.get_job(item.number), item) for item in await client.list_job_progress()
        ]

    return call_pool(pool, fetch_jobs)


def get_status(pool):
    return call_pool(pool, lambda connection: connection.coordinator.get_status())


def use_batches(pool, round_count):
    entry = SkipRounds(get_status(pool).round_number + 1 + round_count)
    call_pool(pool, lambda connection: connection.append_entry(entry))


def test_shared_text_keeps_its_side_under_another_tokenizer_and_template(
    nodes, model_path, tmp_path
):
    pool = nodes.pool
    use_batches(pool, 5)
    result = start_job(pool, model_path, tmp_path / "first.jsonl")
    assert (result["job_number"], result["is_new"], result["is_paused"]) == (2, True, True)
    (first, ended), (second, _) = list_jobs(pool)
    used_count = first.data.held_out_batch_count - ended.private_batch_counts[0]
    training, private = read_markers(pool, first, first.data, first_batch=used_count)
    disclosed = read_markers(pool, first, first.data, end_batch=used_count)[1]
    new_training, new_held_out = read_markers(pool, second, second.data)
    assert len(disclosed) == 40 and len(training) > 400
    assert new_training == training
    assert new_held_out.isdisjoint(training | disclosed)
    assert len(new_held_out & private) > 0.8 * len(private)


def test_added_data_keeps_the_sides_of_an_earlier_job(nodes, model_path, tmp_path):
    pool = nodes.pool
    start_job(pool, model_path, write_chats(tmp_path / "second.jsonl", 1))
    assert not invoke_json("pool", "add-data", pool.path)["segments"]
    invoke_json("pool", "add-data", pool.path, write_chats(tmp_path / "all.jsonl", 0, 1, 2))
    (first, ended), (second, latest) = list_jobs(pool)
    assert (len(ended.data), len(latest.data)) == (1, 2)
    training, held_out = read_markers(pool, first, first.data)
    new_training, new_held_out = read_markers(pool, second, latest.data[1])
    assert training <= new_training and new_training.isdisjoint(held_out)
    assert new_held_out and new_held_out.isdisjoint(training)
    invoke_json("pool", "withdraw-data", pool.path, 1)
    assert [item["is_withdrawn"] for item in invoke_json("pool", "list-data", pool.path)] == [
        False,
        True,
    ]


def test_round_reward_above_total_budget_starts_no_job(nodes, model_path, tmp_path):
    options = ("--set=total_budget=70", "--set=round_reward=71")
    with pytest.raises(HearthlineError, match="exceeds total_budget"):
        start_job(nodes.pool, model_path, tmp_path / "first.jsonl", *options)
    assert len(list_jobs(nodes.pool)) == 1


def test_pool_without_held_out_data_needs_new_data_or_reuse(nodes, model_path, tmp_path):
    pool, data_path = nodes.pool, tmp_path / "first.jsonl"
    use_batches(pool, get_status(pool).remaining_round_count)
    assert get_status(pool).stop_reason
    paths = set(pool.path.glob("[cp]*[sc]/*"))
    with pytest.raises(HearthlineError, match=r"too little data.*reuse_held_out=true"):
        start_job(pool, model_path, data_path)
    assert {path.name for path in set(pool.path.glob("[cp]*[sc]/*")) - paths} <= {"models"}
    assert (
        start_job(pool, model_path, data_path, "--set=reuse_held_out=true")["stop_reason"] is None
    )
    (first, _), (second, _) = list_jobs(pool)
    assert read_markers(pool, second, second.data)[0] == read_markers(pool, first, first.data)[0]
    invoke_json("pool", "set", pool.path, "reuse_held_out=false")
    assert "no unused held-out batch" in get_status(pool).stop_reason


def test_interrupted_command_is_completed_and_starts_one_job(
    nodes, model_path, tmp_path, monkeypatch
):
    pool, data_path, delays = nodes.pool, tmp_path / "first.jsonl", []
    invoke_json("pool", "resume", pool.path)

    def interrupt_command(*_):
        raise KeyboardInterrupt

    def record_delay(*_):
        call_pool(pool, wait_for_final_round)
        interrupt_command()

    async def wait_for_final_round(connection):
        status = await connection.coordinator.get_status()
        while status.phase != "final":
            status = await connection.coordinator.get_status(status.version)
        delays.append(status.waiting_for)

    def run_until(name, function):
        with monkeypatch.context() as patch:
            patch.setattr(start_job_module, name, function)
            command = ("pool", "start-job", pool.path, "--model", model_path, "--data", data_path)
            assert invoke_command(*command, *OPTIONS, "--set=max_rounds=7").exit_code
        assert "start-job" not in (get_status(pool).waiting_for or "")

    run_until("_install_files", record_delay)
    assert "start-job" in delays[0]
    invoke_json("pool", "pause", pool.path, "--wait")
    run_until("StartJob", interrupt_command)
    assert not invoke_json("pool", "add-data", pool.path)["segments"]
    assert len(list_jobs(pool)) == 1
    monkeypatch.setattr(start_job_module, "build_job", None)  # its text may be public by now
    run_until("write_parameters", interrupt_command)
    assert len(list_jobs(pool)) == 2
    moved_path = shutil.copy(data_path, tmp_path / "moved.jsonl")
    command = ("pool", "start-job", pool.path, "--model", model_path, "--data", moved_path)
    result = invoke_json(*command, *OPTIONS, "--set=max_rounds=7")
    assert (result["job_number"], result["is_new"]) == (2, False)
    assert read_config(pool.config_path).parameters.max_rounds == 7
    assert invoke_json("pool", "apply", pool.path, "--dry-run") == []


def test_archive_restores_both_jobs_into_a_new_directory(nodes, model_path, tmp_path):
    pool, url = nodes.pool, nodes.urls[0]
    first_number = run_round(pool).header.round_number
    start_job(pool, model_path, data_path := write_chats(tmp_path / "second.jsonl", 1))
    jobs = list_jobs(pool)
    nodes.kill_node("coordinator-0")
    restored_path, storage_url = tmp_path / "restored", pool.config.storage_nodes[0].url
    secret_option = f"--secret={pool.path / 'secret'}"
    assert not invoke_json("pool", "restore", restored_path, storage_url, secret_option)[
        "missing_files"
    ]
    restored = PoolDirectory(restored_path)
    with LocalPool(restored) as new_nodes:
        new_nodes.start_coordinator("coordinator-0")
        assert [job for job, _ in list_jobs(restored)] == [job for job, _ in jobs]
        wait_for_storage(restored)
        assert not start_job(restored, model_path, data_path)["is_new"]
        assert run_round(restored).header.job_number == 2
        invoke_json("pool", "add-data", restored_path, write_chats(tmp_path / "more.jsonl", 0, 2))
        assert invoke_command("verify", url, "--first-round=1").exit_code == 0
        assert "2, rank 2" in invoke_command("status", url).stdout
        for number, rank in ((1, 16), (2, 2)):
            path = tmp_path / f"export-{number}"
            options = (f"--job={number}", "--cache-directory", tmp_path / "cache")
            result = invoke_json("export", url, path, *options)
            assert (result["round_number"] == first_number) == (number == 1)
            assert json.loads((path / "adapter_config.json").read_text())["r"] == rank


@pytest.mark.parametrize("sharing", ["none", "start", "addition"])
def test_backup_from_before_a_job_reuses_no_batch_of_it(nodes, model_path, tmp_path, sharing):
    pool, backup_path = nodes.pool, tmp_path / "backup"
    invoke_json("pool", "backup", pool.path, backup_path)
    data_path = write_chats(tmp_path / "second.jsonl", 0 if sharing == "start" else 1)
    start_job(pool, model_path, data_path)
    if sharing == "addition":
        invoke_json("pool", "add-data", pool.path, write_chats(tmp_path / "added.jsonl", 0, 3))
    is_shared = sharing != "none"
    lost_job = list_jobs(pool)[1][0]
    invoke_json("pool", "backup", pool.path, tmp_path / "later-backup")
    number = run_round(pool).header.round_number
    with restore_lost_pool(nodes, backup_path, number) as pool:
        assert not invoke_json("pool", "add-data", pool.path)["segments"]
        ((_, progress),) = list_jobs(pool)
        assert progress.data[0].is_withdrawn == is_shared
        with pytest.raises(HearthlineError, match="--never-added"):
            start_job(pool, model_path, write_chats(tmp_path / "unknown.jsonl", 2))
        if not is_shared:
            assert start_job(pool, model_path, data_path)["is_new"]
            job, progress = list_jobs(pool)[1]
            assert job == lost_job
            assert 0 < progress.private_batch_counts[0] < job.data.held_out_batch_count
    manifest = json.loads((tmp_path / "later-backup" / "backup.json").read_text())
    assert {f"public/{blob.digest}" for blob in lost_job.model_blobs} <= manifest["files"].keys()
    assert f"corpus/{lost_job.data.held_out_digest}.job" in manifest["files"]
