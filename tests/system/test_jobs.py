"""Running workers and validators follow a pool to its next job, and audit the earlier one."""

import asyncio
import contextlib
import dataclasses
import math

import pytest

from hearthline.client.coordinator import CoordinatorClient
from hearthline.model import loading
from hearthline.protocol.errors import HearthlineError
from hearthline.worker.api import JobChangedError
from tests.support.jobs import create_other_model, write_chats
from tests.support.live_pool import VALIDATOR_NAMES, start_live_pool
from tests.support.liveness import wait_until
from tests.support.operations import invoke_command, invoke_json
from tests.system.test_worker import join_as

MAX_ROUND_COUNT = 12


async def submit_update(worker):
    training_round = await worker.wait_for_round()
    untimed_round = dataclasses.replace(training_round, stop_time_s=math.inf)
    return await worker.submit_update(training_round, *await worker.train_update(untimed_round))


async def run_round(live_pool, workers):
    """Wait for the round, and not for the workers: on a busy machine, one can miss it."""
    submissions = [asyncio.create_task(submit_update(worker)) for worker in workers]
    number = (await live_pool.open_round()).round_number
    async with CoordinatorClient(live_pool.urls) as client:
        await client.get_header(number, wait=True)
        record = await client.get_record(number)
    for worker, submission in zip(workers, submissions, strict=True):
        if worker.key in {update.commit.key for update in record.body.updates}:
            await submission
        elif not submission.cancel():
            submission.result()
    return record


async def run_until(live_pool, workers, predicate):
    for _ in range(MAX_ROUND_COUNT):
        if predicate(record := await run_round(live_pool, workers)):
            return record
    raise AssertionError(f"no round of {MAX_ROUND_COUNT} satisfies {predicate.__name__}")


def has_pending_pay(record):
    return record.header.worker_reward + record.header.deferred_amount > record.header.vested_amount


@pytest.fixture
def live_pool(tmp_path):
    """A pool that audits one update per round."""
    options = {"replays_per_validator": 1, "commit_window_ms": 5000, "reveal_window_ms": 2000}
    with start_live_pool(tmp_path / "pool", {"shard_sequence_count": 16}, **options) as live_pool:
        yield live_pool


async def test_clients_follow_a_job_and_audit_the_earlier_one(live_pool, tmp_path, monkeypatch):
    model_path, data_path = (
        create_other_model(tmp_path / "other"),
        write_chats(tmp_path / "data.jsonl", 1),
    )
    url = live_pool.urls[0]
    async with contextlib.AsyncExitStack() as stack:
        names = ("first", "second", "custom", "small")
        *workers, custom, small = [
            await stack.enter_async_context(join_as(live_pool, name)) for name in names
        ]
        custom.load_peft_model()
        earlier = await run_until(live_pool, [*workers, small], has_pending_pay)

        command = (
            "pool",
            "start-job",
            live_pool.pool.path,
            "--model",
            model_path,
            "--data",
            data_path,
        )
        arguments = ("--rank=2", "--batch-sequence-count=4", "--shard-sequence-count=16")
        await asyncio.to_thread(invoke_json, *command, *arguments)
        for name in VALIDATOR_NAMES:
            path = live_pool.get_log_path(name)
            wait_until(lambda path=path: path.read_text().count("self-test passed") == 2)
        with pytest.raises(JobChangedError, match=r"job 2 \(other\)"):
            await custom.wait_for_round()
        assert custom.load_peft_model().config.vocab_size == 600
        with monkeypatch.context() as patch:
            patch.setattr(loading, "measure_usable_memory", lambda: 1000)
            with pytest.raises(HearthlineError, match=r"cannot run job 2 \(other\).*of memory"):
                await small.wait_for_round()

        records = []

        def has_merged_and_audited(record):
            records.append(record)
            audits = (audit for item in records for audit in item.body.audits)
            numbers = {audit.target.round_number for audit in audits if audit.is_passed}
            has_merged = any(item.header.accepted_count for item in records)
            return has_merged and min(numbers, default=math.inf) <= earlier.header.round_number

        await run_until(live_pool, workers, has_merged_and_audited)
        assert {item.header.job_number for item in records} == {2}
        assert not any(item.header.failed_audit_count for item in records)
        assert all(worker.spec.name == "other" for worker in workers)
    live_pool.check_exit_codes()
    result = await asyncio.to_thread(invoke_command, "verify", url, "--first-round=1")
    assert result.exit_code == 0 and "(job 2): verified" in result.stdout, result.stdout
    command = ("pool", "backup", live_pool.pool.path, tmp_path / "backup")
    manifest = await asyncio.to_thread(invoke_json, *command)
    assert f"public/{earlier.header.model.digest}" in manifest["files"]
