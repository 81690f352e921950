"""Measure one writer's append latency and throughput, and a follower's lag, on three members."""

import argparse
import asyncio
import random
import statistics
import tempfile
import time
from contextlib import AsyncExitStack
from pathlib import Path

import msgspec

from hearthline.coordinator.replication.factory import open_configured_log
from hearthline.coordinator.replication.log import Log, LogPosition
from hearthline.pool.config import EtcdConfig, build_local_config


def generate_record(size: int) -> bytes:
    """Return JSON rows of random integers, which resemble the measurements in reports."""
    rows = [[random.getrandbits(bits) for bits in (30, 24, 20, 10, 40)] for _ in range(size // 30)]
    return msgspec.json.encode(rows)[:size]


async def follow_records(log: Log, position: LogPosition, last_index: int) -> float:
    while position.index < last_index:
        for record in await log.read_records(position, 1):
            position = record.position
    return time.monotonic()


async def measure_appends(writer: Log, follower: Log, size: int, count: int) -> None:
    data = generate_record(size)
    position = await writer.read_head()
    reader = asyncio.create_task(follow_records(follower, position, position.index + count))
    latencies_s = []
    for _ in range(count):
        start_s = time.monotonic()
        record = await writer.append(position, data)
        assert record is not None
        position = record.position
        latencies_s.append(time.monotonic() - start_s)
    end_s = time.monotonic()
    print(
        f"{size:>8} bytes x {count:>3}: median {statistics.median(latencies_s) * 1e3:6.1f} ms, "
        f"{size * count / sum(latencies_s) / 1e6:5.1f} MB/s, "
        f"follower lag {(await reader - end_s) * 1e3:4.0f} ms"
    )


async def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--etcd", default="etcd", help="path of the etcd binary")
    etcd = EtcdConfig(parser.parse_args().etcd)
    config = msgspec.structs.replace(build_local_config(3), etcd=etcd)
    async with AsyncExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        logs = {}
        for node in config.coordinators:
            context = open_configured_log(config, b"secret", node.name, directory / node.name)
            logs[node.name] = await stack.enter_async_context(context)
        while not all(log.get_leader_name() for log in logs.values()):
            await asyncio.sleep(0.1)
        writer = logs.pop(logs[node.name].get_leader_name())
        follower = next(iter(logs.values()))
        for size, count in ((2**10, 200), (2**16, 96), (2**18, 24), (2**20, 6), (2**21, 3)):
            await measure_appends(writer, follower, size, count)


if __name__ == "__main__":
    asyncio.run(main())
