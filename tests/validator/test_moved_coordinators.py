"""Running validators, while the addresses of the coordinators change."""

import asyncio

from msgspec.structs import replace
from yarl import URL

from hearthline.pool.config import build_local_config, write_config
from hearthline.pool.directory import PoolDirectory
from tests.support.live_pool import VALIDATOR_NAMES, start_live_pool
from tests.support.tcp_proxy import TcpProxy


async def serve_round(live_pool, coordinator):
    """Restart the coordinator as `coordinator`, and wait until all validators serve a round."""
    pool = live_pool.pool
    live_pool.kill_node(coordinator.name)
    write_config(pool.config_path, replace(pool.config, coordinators=(coordinator,)))
    live_pool.pool = PoolDirectory(pool.path)
    live_pool.kill_node("storage-0")
    live_pool.start_servers()
    number = (await live_pool.open_round()).round_number
    for name in VALIDATOR_NAMES:
        await asyncio.to_thread(live_pool.wait_for_log, name, f"served round {number}")


async def move_coordinator(live_pool):
    (old,), (new,) = live_pool.pool.config.coordinators, build_local_config().coordinators
    await serve_round(live_pool, old)
    async with TcpProxy(URL(new.url).port, URL(old.url).port):  # both addresses answer
        await serve_round(live_pool, replace(old, url=new.url))
    await serve_round(live_pool, new)


def test_validators_follow_a_coordinator_to_its_new_address(tmp_path):
    with start_live_pool(tmp_path / "pool") as live_pool:
        asyncio.run(move_coordinator(live_pool))
