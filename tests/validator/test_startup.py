import asyncio

from hearthline.client import retries
from hearthline.pool.config import find_free_ports
from hearthline.validator.node import run_validator
from tests.support.liveness import wait_until


async def test_validator_logs_why_it_cannot_reach_the_pool(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(retries, "_FIRST_REQUEST_TIMEOUT_S", 0.2)
    url = f"http://127.0.0.1:{find_free_ports(1)[0]}"
    validator = asyncio.create_task(run_validator([url], tmp_path))
    try:
        await asyncio.to_thread(wait_until, lambda: f"no coordinator of {url}" in caplog.text)
        assert not validator.done()
    finally:
        validator.cancel()
