"""Measure a worker's CPU time per trained sequence, and a validator's for a round's updates."""

import time

from benchmarks.scoring_setup import build_parser, start_study
from devtools.study.rounds import StudyRound
from devtools.study.settings import Cohort, StudySettings
from hearthline.bench.workers.behavior import load_behavior
from hearthline.protocol.crypto import hash_tagged


def measure_worker(pool, state):
    """Return an honest submission. The time includes the set-up of the round's trainer."""
    context = StudyRound(pool, state, StudySettings()).build_context(Cohort("honest", 1))
    context.cache.clear()
    start_s = time.process_time()
    (submission,) = load_behavior("honest")(context)
    cpu_ms = 1000 * (time.process_time() - start_s) / submission.sequence_count
    print(f"worker: {cpu_ms:.2f} CPU ms per sequence", flush=True)
    return submission


def measure_validator(pool, state, submission, workers_per_validator):
    study_round = StudyRound(pool, state, StudySettings(screened_count=400 * workers_per_validator))
    shard, network = study_round.get_shard(submission), pool.network
    update_count = workers_per_validator * pool.parameters.committee_size
    network.token_count, start_s = 0, time.process_time()
    for index in range(update_count):
        study_round.scorer.measure_update(shard, submission.data)
        study_round.scorer.check_rows(shard, submission.data, hash_tagged("cost", index))
    print(
        f"{workers_per_validator} workers per validator:",
        f"{network.token_count / network.spec.batch_token_count:.1f} evaluations,",
        f"{update_count * len(submission.data) / 1e6:.0f} MB,",
        f"{time.process_time() - start_s:.1f} CPU s",
        flush=True,
    )


def main():
    parser = build_parser(__doc__)
    parser.add_argument("--workers-per-validator", type=int, nargs="*", default=[12, 50, 125, 250])
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    submission = measure_worker(pool, state)
    for worker_count in arguments.workers_per_validator:
        measure_validator(pool, state, submission, worker_count)


if __name__ == "__main__":
    main()
