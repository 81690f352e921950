"""Destroys all coordinators of a busy pool at random moments, and checks each restore.

python -m benchmarks.total_loss --first-seed 100 --seed-count 50
"""

import argparse
import asyncio
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from tests.support.total_loss import run_total_losses


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, required=True)
    parser.add_argument("--seed-count", type=int, default=1)
    parser.add_argument("--loss-count", type=int, default=3, help="per seed")
    arguments, failure_count = parser.parse_args(), 0
    for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
        path = Path(tempfile.mkdtemp(prefix=f"total-loss-{seed}-"))
        try:
            run = asyncio.run(run_total_losses(path, seed, arguments.loss_count))
        except Exception:
            traceback.print_exc()
            print(f"seed {seed}: FAILED; the logs are in {path}", flush=True)
            failure_count += 1
            continue
        shutil.rmtree(path)
        history, config = run.history, run.pool.config
        print(
            f"seed {seed}: passed; {len(config.coordinators)} coordinators, {len(config.storage)} "
            f"storage nodes, losses at {run.moments[:-1]}; {len(history.headers)} rounds, "
            f"{len(history.batch_uses)} batches, {len(history.settlements)} settlements, "
            f"{len(history.deposits)} deposits, {len(history.segment_digests)} segments",
            flush=True,
        )
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
