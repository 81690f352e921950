import asyncio
import resource
import subprocess
import sys

import pytest

from hearthline.client import failover
from hearthline.model import loading
from hearthline.pool.config import find_free_ports
from hearthline.pool.files import lock_directory
from hearthline.pool.keys import pin_pool_id
from hearthline.protocol.errors import HearthlineError
from hearthline.validator.node import run_validator
from tests.support.liveness import wait_until
from tests.support.synthetic_pool import create_synthetic_pool, start_cluster


async def test_validator_logs_why_it_cannot_reach_the_pool(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(failover, "REPORT_INTERVAL_S", 0.2)
    url = f"http://127.0.0.1:{find_free_ports(1)[0]}"
    validator = asyncio.create_task(run_validator([url], tmp_path))
    try:
        await asyncio.to_thread(
            wait_until,
            lambda: any(text.startswith("retrying") and url in text for text in caplog.messages),
        )
        assert not validator.done()
    finally:
        validator.cancel()


async def test_validator_refuses_a_pool_with_another_id(tmp_path):
    pool, other_id = create_synthetic_pool(tmp_path / "pool"), "0" * 64
    command = [sys.executable, "-m", "hearthline", "validator", *pool.config.coordinator_urls]
    command += ["--directory", tmp_path / "validator", "--pool-id", other_id]
    async with start_cluster(pool):
        result = subprocess.run(command, capture_output=True, text=True, timeout=240, check=False)
    assert result.returncode == 1
    assert f"has ID {pool.pool_id}, expected {other_id}" in result.stderr


async def test_validator_signs_only_for_the_first_pool_that_its_key_joined(tmp_path):
    pool, directory = create_synthetic_pool(tmp_path / "pool"), tmp_path / "validator"
    directory.mkdir()
    pin_pool_id(directory, "0" * 64)
    async with start_cluster(pool):
        with pytest.raises(HearthlineError, match="belongs to pool 0000"):
            await run_validator(pool.config.coordinator_urls, directory)


async def test_validator_may_open_a_connection_to_each_of_thousands_of_storage_nodes(tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    try:
        with lock_directory(tmp_path), pytest.raises(HearthlineError):  # ends the start early
            await run_validator([], tmp_path)
        assert resource.getrlimit(resource.RLIMIT_NOFILE)[0] > 1024
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


async def test_validator_says_why_it_cannot_run_a_job(tmp_path, monkeypatch):
    monkeypatch.setattr(loading, "measure_usable_memory", lambda: -1)
    pool = create_synthetic_pool(tmp_path / "pool")
    async with start_cluster(pool):
        with pytest.raises(HearthlineError, match=r"cannot run job 1 \(simulated\).*of memory"):
            await run_validator(
                pool.config.coordinator_urls, tmp_path / "validator", cache_directory=tmp_path
            )
