"""Prints the size of a coordinator's checkpoint as a pool with cheaters and departures ages.

python -m benchmarks.state_growth --keys 120000 --rounds 600
python -m benchmarks.state_growth --keys 120000 --scale 20 --rounds 2500
python -m benchmarks.state_growth --keys 20000 --scale 40 --machine
"""

import argparse
import gc
import time

from devtools.study.growth import GrowthStudy, LedgerPool, MachinePool, Workload
from hearthline.protocol.ledger import unaudited_claims


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--keys", type=int, default=20_000)
    parser.add_argument("--validators", type=int, default=400)
    parser.add_argument("--replays", type=int, default=8, help="replays_per_validator")
    parser.add_argument("--rounds", type=int, default=600)
    parser.add_argument("--interval", type=int, default=25, help="rounds between two lines")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--scale", type=int, default=1, help="divides the pool and its limits")
    parser.add_argument("--machine", action="store_true", help="also run the committees")
    options = parser.parse_args()
    scale = options.scale
    workload = Workload(options.keys // scale, options.validators // scale, options.replays)
    workload = workload._replace(max_backlog_count=workload.max_backlog_count // scale)
    unaudited_claims.MAX_CLAIM_COUNT //= scale
    study = GrowthStudy(MachinePool if options.machine else LedgerPool, workload, options.seed)
    gc.set_threshold(1_000_000)
    start_time = time.process_time()
    for number in range(1, options.rounds + 1):
        body = study.run_round()
        if number == 1 or number % options.interval == 0:
            sizes = ", ".join(f"{k} {size / 1e6:.2f}" for k, size in study.measure_sizes().items())
            vesting = study.pool.state.vesting
            print(
                f"round {number}: MB {sizes}; {len(body.updates)} updates, "
                f"{len(vesting.accounts)} accounts, "
                f"{len(vesting.claims)} claims, {len(vesting.refunds.periods)} periods; "
                f"max_suspect_percent {body.opening.max_suspect_percent}; "
                f"{time.process_time() - start_time:.0f} CPU s",
                flush=True,
            )


if __name__ == "__main__":
    main()
