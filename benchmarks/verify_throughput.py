#!/usr/bin/env python3
"""Time the stage of `verify` that downloads and sums updates, against one local storage node.

The updates are random and repeat after --distinct-count, so the node reads from its page cache.
"""

import argparse
import asyncio
import itertools
import resource
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

from hearthline.local.pool import LocalPool
from hearthline.operations import verify
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_to_store
from hearthline.protocol.arithmetic.tensors import PROOF_BYTES_PER_TOKEN, encode_update
from hearthline.protocol.crypto import Signed
from hearthline.protocol.messages import Commit, Reveal
from hearthline.protocol.records import UpdateResult


def write_update(pool: PoolDirectory, rng: np.random.Generator) -> tuple[UpdateResult, int]:
    """Store one update; return its result and the total of its weighted values."""
    spec, weight = pool.genesis.model, int(rng.integers(2, 1024))
    values = rng.integers(-2000, 2000, spec.value_count, np.int16)
    proof = np.zeros((1, spec.sequence_length * PROOF_BYTES_PER_TOKEN), np.uint8)
    blob = write_to_store(encode_update(spec, values, proof), pool.public_directory)
    commit, reveal = Signed(Commit(1, "", 1, 0, 0), "", ""), Reveal(1, blob.digest, blob.size, "")
    return UpdateResult(commit, reveal, None, (), None, 1, weight, 0), weight * int(values.sum())


async def measure_sums(
    pool: PoolDirectory, updates: list[tuple[UpdateResult, int]], fetch_counts: list[int]
) -> None:
    async with connect_operator(pool, timeout_s=120) as connection:
        connection.storage.set_nodes(pool.config.storage_nodes)
        await connection.storage.fetch_blob(pool.genesis.initial_model)
        results, totals = zip(*updates, strict=True)
        size = sum(result.reveal.size for result in results)
        for fetch_count in fetch_counts:
            verify._CONCURRENT_FETCH_COUNT = fetch_count
            start_s, start_cpu_s = time.monotonic(), time.process_time()
            total = await verify.RoundVerifier(*connection)._sum_updates(results)
            elapsed_s = time.monotonic() - start_s
            assert int(total.sum()) == sum(totals)
            print(
                f"{fetch_count} fetches: {size / 1e9:.1f} GB in {elapsed_s:.1f} s, "
                f"{time.process_time() - start_cpu_s:.1f} CPU-s, peak "
                f"{resource.getrusage(resource.RUSAGE_SELF).ru_maxrss // 1024} MiB",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--update-count", type=int, default=20_000)
    parser.add_argument("--distinct-count", type=int, default=500)
    parser.add_argument("--fetch-counts", type=int, nargs="+", default=[8])
    arguments, rng = parser.parse_args(), np.random.default_rng()
    with tempfile.TemporaryDirectory() as name:
        subprocess.run(["hearthline", "init", name], check=True, capture_output=True)
        pool = PoolDirectory(Path(name))
        distinct = [write_update(pool, rng) for _ in range(arguments.distinct_count)]
        updates = list(itertools.islice(itertools.cycle(distinct), arguments.update_count))
        with LocalPool(pool) as nodes:
            nodes.start_servers()
            asyncio.run(measure_sums(pool, updates, arguments.fetch_counts))


if __name__ == "__main__":
    main()
