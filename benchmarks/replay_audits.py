"""Counts the audits that honest updates fail when machines differ in kernels and threads.

Usage: python -m benchmarks.replay_audits --rounds 40 --shards 50 [--emulator 'qemu-x86_64 ...']

A pool trains; in each round, every machine trains the same shards in its own process.
"""

import os
import pickle
import shlex
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from benchmarks.scoring_setup import build_parser, start_study
from devtools.study.rounds import StudyRound
from devtools.study.settings import StudySettings, build_honest_cohorts
from hearthline.model.kernels import set_thread_count
from hearthline.model.network import Network
from hearthline.model.replay_test import build_replay_test, check_replay_test
from hearthline.model.training import ProcedureTrainer, select_public_rows
from hearthline.operations.base_model import locate_model
from hearthline.protocol.arithmetic.sketch import compute_sketch, is_sketch_close
from hearthline.protocol.errors import HearthlineError

KERNEL_VARIABLES = ("ATEN_CPU_CAPABILITY", "ONEDNN_MAX_CPU_ISA", "MKL_CBWR")
PINNED = ("avx2", "AVX2", "COMPATIBLE")
# Each has kernel variables and a thread count. The others are compared with the first.
MACHINES = {
    "pinned, 1 thread": (PINNED, 1),
    "pinned, 3 threads": (PINNED, 3),
    "pinned, 8 threads": (PINNED, 8),
    "AVX-512, 1 thread": (("avx512", "ALL", "AUTO"), 1),
    "AVX, 4 threads": (("default", "AVX", "AUTO"), 4),
    "SSE4, 2 threads": (("default", "SSE41", "COMPATIBLE"), 2),
}


def run_machine():
    """Read a job from standard input, and write its results to standard output."""
    thread_count, model, known_answer, rounds = pickle.load(sys.stdin.buffer)
    set_thread_count(thread_count)
    network, sketches, is_admitted = Network(*model), [], True
    try:
        check_replay_test(network, *known_answer)
    except HearthlineError:
        is_admitted = False
    start_s = time.process_time()
    for seed, inputs, shards in rounds:
        for update in map(ProcedureTrainer(network, *inputs).train_shard, shards):
            sketches.append(
                [compute_sketch(seed, update.values), compute_sketch(seed, update.state)]
            )
    pickle.dump((is_admitted, time.process_time() - start_s, sketches), sys.stdout.buffer)


def record_rounds(pool, state, arguments):
    rng, training_set = np.random.default_rng(arguments.seed), pool.training_set
    for number in range(1, arguments.rounds + 1):
        study_round = StudyRound(pool, state, StudySettings(process_count=arguments.processes))
        opening, procedure = study_round.opening, study_round.opening.procedure
        public_tokens = training_set.get_sequences(select_public_rows(opening))
        inputs = (procedure, state.adapter, public_tokens, opening.reference.max_update_norm)
        shape = (arguments.shards, procedure.shard_sequence_count)
        indexes = rng.integers(training_set.sequence_count, size=shape)
        yield study_round.challenge.seed, inputs, list(map(training_set.get_sequences, indexes))
        if number < arguments.rounds:
            state, _ = study_round.run_cohorts(build_honest_cohorts(4))


def measure_distances(sketches, expected):
    actual, expected = (
        np.array([[np.frombuffer(part, "<i8") for part in pair] for pair in item], float)
        for item in (sketches, expected)
    )
    return np.linalg.norm(actual - expected, axis=2) / np.linalg.norm(expected, axis=2)


def main():
    parser = build_parser(__doc__.splitlines()[0])
    parser.add_argument("--rounds", type=int, default=40)
    parser.add_argument("--shards", type=int, default=50, help="per round")
    parser.add_argument("--emulator", help="a command prefix; compares only it with this machine")
    arguments = parser.parse_args()
    pool, state = start_study(arguments)
    tolerance = pool.parameters.audit_tolerance
    rounds = list(record_rounds(pool, state, arguments))
    test = build_replay_test(pool.network, rounds[0][1][0], state.adapter, pool.evaluation_tokens)
    known_answer = (test, state.adapter, pool.evaluation_tokens, tolerance)
    model = (pool.network.spec, locate_model(arguments.model, None)[1])
    machines = MACHINES
    if arguments.emulator:
        machines = dict.fromkeys(("native", arguments.emulator), (PINNED, 1))

    def start_machine(name):
        values, thread_count = machines[name]
        prefix = shlex.split(name) if name == arguments.emulator else []
        code = "from benchmarks.replay_audits import run_machine; run_machine()"
        output = subprocess.check_output(
            [*prefix, sys.executable, "-c", code],
            input=pickle.dumps((thread_count, model, known_answer, rounds)),
            env=os.environ | dict(zip(KERNEL_VARIABLES, values, strict=True)),
        )
        return pickle.loads(output)

    results = list(ThreadPoolExecutor(arguments.processes).map(start_machine, machines))
    expected = results[0][2]
    for name, (is_admitted, cpu_s, sketches) in zip(machines, results, strict=True):
        pairs = list(zip(sketches, expected, strict=True))
        failures = [not all(map(is_sketch_close, *pair, [tolerance] * 2)) for pair in pairs]
        print(
            f"{name}: {'admitted' if is_admitted else 'refused'}, {cpu_s:.0f} CPU s, "
            f"{sum(failures)} of {len(pairs)} failed, {sum(a == b for a, b in pairs)} identical, "
            f"largest distance {measure_distances(sketches, expected).max():.2g}"
        )


if __name__ == "__main__":
    main()
