"""The operator of the fault runs, whose steps can overlap."""

import asyncio

from devtools.faults.pool_operator import PoolOperator
from hearthline.cli.connections import lock_config
from hearthline.pool.config import read_config
from tests.support.synthetic_pool import create_synthetic_pool


async def test_address_change_survives_a_command_that_rewrites_the_config(tmp_path):
    pool = create_synthetic_pool(tmp_path / "pool")
    with lock_config(pool.path):
        content = pool.config_path.read_bytes()
        change = asyncio.create_task(PoolOperator(pool).change_address("storage-0", "127.0.0.9"))
        await asyncio.sleep(0)
        pool.config_path.write_bytes(content)
    await change
    assert "127.0.0.9" in read_config(pool.config_path).storage[0].url
