"""Measures `init` and `pool add-data` on a large corpus, and the bytes that one shard costs.

python benchmarks/large_corpus.py DIRECTORY --size-mb 10000

DIRECTORY needs 3.5 times the corpus size. The text is random phrases of Python's reference manual.
"""

import argparse
import asyncio
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np

from hearthline.client.assets import AssetCache
from hearthline.local.pool import LocalPool
from hearthline.model.standard_library import read_pretraining_documents
from hearthline.operations.connection import connect_operator
from hearthline.pool.directory import PoolDirectory

PHRASES_PER_DOCUMENT = 56  # about 1 kB


def write_corpus(path, size, seed):
    words = re.findall(r"[A-Za-z]+[,.]?", " ".join(read_pretraining_documents()))
    phrases = np.array([" ".join(words[start : start + 3]) for start in range(len(words))], object)
    generator = np.random.default_rng(seed)
    with path.open("w") as file:
        while file.tell() < size:
            rows = generator.choice(phrases, (1000, PHRASES_PER_DOCUMENT)).tolist()
            file.writelines(f'{{"text": "{" ".join(row)}"}}\n' for row in rows)


def measure_command(*arguments):
    start_s = time.monotonic()
    process = subprocess.Popen([sys.executable, "-m", "hearthline", *map(str, arguments)])
    _, status, usage = os.wait4(process.pid, 0)
    assert status == 0, f"{arguments} failed"
    print(
        f"{time.monotonic() - start_s:.0f} s, {usage.ru_utime + usage.ru_stime:.0f} CPU-s, "
        f"peak RSS {usage.ru_maxrss / 2**20:.2f} GiB",
        flush=True,
    )


async def measure_shards(pool, cache_directory):
    async with connect_operator(pool, timeout_s=600) as connection:
        assets = AssetCache(connection.storage, pool.first_job, cache_directory)
        segment = pool.genesis.data
        for row_count in (16, 64, 1024):
            indexes = np.random.default_rng(row_count).integers(
                segment.training_sequence_count, size=row_count
            )
            start_s, start_count = time.monotonic(), connection.storage.byte_count
            tokens = await assets.fetch_rows([segment], indexes)
            ratio = (connection.storage.byte_count - start_count) / tokens.nbytes
            elapsed_ms = 1000 * (time.monotonic() - start_s)
            print(
                f"{row_count} rows: {ratio:.2f} times their size, {elapsed_ms:.0f} ms", flush=True
            )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--size-mb", type=int, default=10_000)
    parser.add_argument("--model", default="EleutherAI/pythia-14m")
    options = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=options.directory) as name:
        corpus_path, pool_path = Path(name, "corpus.jsonl"), Path(name, "pool")
        write_corpus(corpus_path, options.size_mb * 10**6, seed=0)
        measure_command(
            "init",
            pool_path,
            "--model",
            options.model,
            "--data",
            corpus_path,
            "--shard-sequence-count=64",
        )
        write_corpus(corpus_path, options.size_mb * 10**4, seed=1)
        with LocalPool(PoolDirectory(pool_path)) as nodes:
            nodes.start_servers()
            asyncio.run(measure_shards(nodes.pool, Path(name, "cache")))
            measure_command("pool", "add-data", pool_path, corpus_path)


if __name__ == "__main__":
    main()
