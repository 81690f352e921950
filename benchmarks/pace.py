"""Simulate a pool with the defaults of `init`: round length, workers' training time, and vesting.

The state machine is real. Workers and validators take the times of one core of `init`'s machine.
"""

import argparse
import itertools
import statistics

from msgspec.structs import replace

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from devtools.simulation.timing import Timing
from hearthline.operations.init import fit_quorum_size
from hearthline.operations.pace_defaults import (
    EVALUATION_TIME_FACTOR,
    compute_unextended_shard_limit,
    fit_replay_time,
    fit_windows,
)
from hearthline.operations.pay_defaults import fit_pay_defaults
from hearthline.protocol.committees.sizes import fit_committee_size
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import GRADIENT_PASS_COST
from hearthline.protocol.training.procedure import TRAINING_SHARE

SPEC = replace(world.SPEC, sequence_length=128, batch_sequence_count=64)
GRADIENT_TIME_S = 0.091  # per sequence of the stand-in model
# Times of a shard, over those of its gradients. Both include the preconditioner.
WORKER_TIME_RATIO, REPLAY_TIME_RATIO = 2.13, 1.15
UPLOAD_MS = 2000


class PromptPool(SimulatedPool):
    """A pool whose workers reveal as soon as they can, as the standard worker does."""

    def _schedule_reveals(self, reveals):
        for reveal in reveals:
            entry = world.build_reveal_entry(reveal.message, self.machine.time_ms + UPLOAD_MS)
            self._schedule_entry(UPLOAD_MS, entry)


def fit_parameters(validator_count):
    """Return the parameters of `init`, and a worker's time for a shard."""
    evaluation_s = GRADIENT_TIME_S * SPEC.batch_sequence_count / GRADIENT_PASS_COST
    time_ms = round(1000 * EVALUATION_TIME_FACTOR * evaluation_s)
    parameters = Parameters(min_ticket_bits=0, plateau_rounds=0, evaluation_time_ms=time_ms)
    size = int(TRAINING_SHARE * parameters.commit_window_ms / 1000 / GRADIENT_TIME_S * 15 / 16)
    parameters = fit_committee_size(parameters, validator_count)
    parameters = fit_quorum_size(parameters, validator_count, lambda line: None)
    parameters = fit_replay_time(parameters, GRADIENT_TIME_S, ())
    size = min(size, compute_unextended_shard_limit(parameters, validator_count, ()) or size)
    training_ms = round(1000 * WORKER_TIME_RATIO * size * GRADIENT_TIME_S)
    parameters = replace(
        parameters, training=replace(parameters.training, shard_sequence_count=size)
    )
    parameters = fit_windows(SPEC, parameters, training_ms, validator_count, ())
    return fit_pay_defaults(SPEC, parameters, validator_count, ()), training_ms


def run_pool(worker_count, validator_count, arguments):
    parameters, training_ms = fit_parameters(validator_count)
    speed = arguments.slowdown * REPLAY_TIME_RATIO / EVALUATION_TIME_FACTOR
    pool = PromptPool(validator_count, parameters, 0, Timing(speed_range=(speed, speed)), SPEC)
    workers = world.build_keys("worker", worker_count)
    if not arguments.launch:
        pool.vet_workers(workers)
    lengths_s, fallback_count, vested_s, replay_counts = [], 0, {}, []
    for _ in range(arguments.rounds):
        opened_ms = pool.machine.time_ms
        pool.reserve_slots(workers)
        while pool.machine.time_ms < opened_ms + training_ms:
            pool.run_batch()
        pool.submit_updates(workers[arguments.absent :])
        record = pool.run_until_final(10**7)
        pool.log.clear()
        lengths_s.append((pool.machine.time_ms - opened_ms) / 1000)
        fallback_count += record.header.fallback_reason is not None
        replay_counts.append(record.header.passed_audit_count)
        for transfer in (item for item in record.body.transfers if item.vested):
            vested_s.setdefault(transfer.key, pool.machine.time_ms / 1000)
    length_s = statistics.fmean(lengths_s)
    print(
        f"{worker_count} workers, {validator_count} validators, shards of",
        f"{parameters.training.shard_sequence_count}: rounds of {length_s:.0f} s,",
        f"training {training_ms / 1000 / length_s:.0%}, {fallback_count} fallbacks,",
        f"passed audits {replay_counts}; first vested pay after",
        f"{min(vested_s.values(), default=float('inf')):.0f} s, for {len(vested_s)} keys after",
        f"{pool.machine.time_ms / 1000:.0f} s",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workers", type=int, nargs="+", default=[2000])
    parser.add_argument("--validators", type=int, nargs="+", default=[400])
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--absent", type=int, default=0, help="keys that reserve, but never commit")
    parser.add_argument("--slowdown", type=float, default=1, help="of the validators")
    parser.add_argument("--launch", action="store_true", help="no key is vetted at first")
    arguments = parser.parse_args()
    for worker_count, validator_count in itertools.product(arguments.workers, arguments.validators):
        run_pool(worker_count, validator_count, arguments)


if __name__ == "__main__":
    main()
