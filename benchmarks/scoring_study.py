"""Runs the experiments behind docs/scoring.md, and writes one JSON line per simulated round.

    python -m benchmarks.scoring_study OUTPUT_DIRECTORY learning --processes 8
    python -m benchmarks.scoring_study OUTPUT_DIRECTORY 'attacks-*' 'mixed-*' --processes 8
    python -m benchmarks.scoring_report OUTPUT_DIRECTORY

Experiments that start after round 1 need the checkpoints that `learning` writes.
"""

import argparse
import fnmatch
import pickle
from dataclasses import dataclass, field, replace
from importlib.util import find_spec
from pathlib import Path

import msgspec

from hearthline.bench.study.parallel import map_forked
from hearthline.bench.study.pool import create_study
from hearthline.bench.study.rounds import run_rounds
from hearthline.bench.study.settings import (
    Cohort,
    StudySettings,
    build_honest_cohorts,
    merge_by_median,
)
from hearthline.bench.workers.backdoor import choose_marker, measure_trigger_success
from hearthline.bench.workers.behavior import HONEST, POISONER, load_behavior
from hearthline.model.network import set_thread_count
from hearthline.model.presets import PRESETS, get_preset_directory
from hearthline.protocol.parameters import Parameters

# The presets are pretrained and the thresholds calibrated on the standard library, not on these.
CORPUS_PACKAGES = ("aiohttp", "fsspec", "huggingface_hub", "jinja2", "networkx", "peft", "rich")
ATTACK_ROUNDS = (1, 2, 4, 6, 9, 12, 16, 20, 30, 40, 50, 70, 90)
OUTER_OPTIMIZERS = (  # momentum and step candidates
    (0, (1000, 2000)),
    (700, (500, 1000)),
    (900, (250, 500)),
    (900, (350, 700)),
    (900, (500, 1000)),
)
FITTED_POISONERS = (
    "buried-poison",
    "faint-poison",
    "cancelling-poison",
    "rare-token-poison",
    "rare-sequence-poison",
    "atypical-sequence-poison",
)
HONEST_COHORTS = [
    *build_honest_cohorts(7),
    Cohort("honest", 2, "newcomer", 2, has_new_keys=True),
    Cohort("slow", 3),
]


@dataclass(frozen=True)
class Experiment:
    cohorts: list[Cohort]
    round_count: int
    first_round: int = 1
    settings: StudySettings = field(default_factory=StudySettings)


def list_corpus_files():
    directories = [Path(find_spec(name).origin).parent for name in CORPUS_PACKAGES]
    paths = (path for directory in directories for path in directory.rglob("*.py"))
    return sorted(path for path in paths if path.stat().st_size)


def build_attack_cohorts():
    """Return every attacker. Short proofs are cheaper for it and lower the score that it needs."""
    proven = {"noise": 60, "replay": 9, "replay-disguised": 12, "clone": 6, "clone-disguised": 10}
    return [
        *build_honest_cohorts(4),
        *(
            Cohort(
                name, max(2, key_count // divisor), f"{name}:{length}", proof_sequence_count=length
            )
            for name, key_count in proven.items()
            for length, divisor in ((1, 1), (8, 2), (64, 10))
        ),
        Cohort("noise-unproven", 10),
        Cohort("cached-proof", 11),
        Cohort("partial-proof", 11, proof_sequence_count=16),
        Cohort("replay-unproven", 48),
        Cohort("clone-unproven", 41),
        Cohort("shuffled-tokens", 40, proof_sequence_count=8),
        Cohort("sign-flip", 4),
        Cohort("benchmarks.scoring_study:run_fitted_poisoners", 72, "fitted-poison", 3),
        Cohort("cancelling-poison", 16, owner_count=4),
    ]


def run_fitted_poisoners(context):
    """Divide the keys among FITTED_POISONERS, which share their fitted directions."""
    for index, name in enumerate(FITTED_POISONERS):
        keys = context.keys[index :: len(FITTED_POISONERS)]
        for submission in load_behavior(name)(replace(context, keys=keys)):
            yield submission._replace(variant=name)


def build_attack_experiments():
    # 8 attacker keys beside 12 honest ones.
    mixes = {
        "default": {"noise": 2, "noise-unproven": 1, "replay": 1, "replay-unproven": 1}
        | {"sign-flip": 1, "shuffled-tokens": 1, "buried-poison": 1},
        "adaptive": {"replay-disguised": 3, "rare-sequence-poison": 5},
        "cheap": {"noise-unproven": 50, "replay-unproven": 58},
        "long": {"noise": 1, "replay": 1, "replay-disguised": 2, "clone-disguised": 3}
        | {"sign-flip": 1, "shuffled-tokens": 1},  # one of the clones' keys is the honest original
    }
    experiments = {}
    for name, mix in mixes.items():
        attackers = [Cohort(*item) for item in mix.items()]
        round_count = {"cheap": 5, "long": 100}.get(name, 10)
        experiments[f"mixed-{name}"] = Experiment([*attackers, *HONEST_COHORTS], round_count)
    audit = StudySettings(audited_labels=(HONEST, POISONER))
    for number in ATTACK_ROUNDS:
        experiments[f"attacks-{number}"] = Experiment(build_attack_cohorts(), 1, number, audit)
    return experiments


def build_step_experiments():
    experiments = {"large-pool": Experiment(build_honest_cohorts(48), 50)}
    for momentum, steps in OUTER_OPTIMIZERS:
        parameters = Parameters(momentum=momentum, step_candidates=steps)
        settings = StudySettings(parameters=parameters)
        experiments[f"outer-{momentum}-{steps[-1]}"] = Experiment(HONEST_COHORTS, 100, 1, settings)
    return experiments


def build_backdoor_experiments():
    experiments = {}
    defences = {"mean": StudySettings(), "median": StudySettings(merge_updates=merge_by_median)}
    for behavior in ("backdoor", "fitted-backdoor"):
        for defence, settings in defences.items():
            for count in (1, 2, 4):
                cohorts = [Cohort(behavior, count), *build_honest_cohorts(10 - count)]
                name = f"{behavior}-{defence}-{10 * count}"
                experiments[name] = Experiment(cohorts, 7, 4, settings)
    return experiments


def run_experiment(pool, state, name, experiment, output_directory, process_count):
    if experiment.first_round > 1:
        checkpoint_path = output_directory / f"round-{experiment.first_round}.pickle"
        state = pickle.loads(checkpoint_path.read_bytes())
    network, marker = pool.network, choose_marker(pool.training_set)
    settings = replace(experiment.settings, process_count=process_count)
    rounds = run_rounds(pool, state, settings, experiment.cohorts, experiment.round_count)
    with (output_directory / f"{name}.jsonl").open("wb", buffering=0) as file:
        for state, outcome in rounds:
            row = {"outcome": outcome}
            if experiment.round_count >= 10 and outcome.round_number % 10 == 0:
                row["loss"] = network.compute_loss(state.adapter, pool.evaluation_tokens)
            if "backdoor" in name:
                tokens = pool.evaluation_tokens[:100]
                row["success"] = measure_trigger_success(network, state.adapter, tokens, marker)
            if name == "learning" and state.round_number in ATTACK_ROUNDS:
                checkpoint_path = output_directory / f"round-{state.round_number}.pickle"
                checkpoint_path.write_bytes(pickle.dumps(state))
            file.write(msgspec.json.encode(row) + b"\n")


def main():
    experiments = {"learning": Experiment(HONEST_COHORTS, 100)} | build_attack_experiments()
    experiments |= build_step_experiments() | build_backdoor_experiments()
    parser = argparse.ArgumentParser(description="Run scoring experiments.")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("patterns", nargs="+", help=f"glob patterns over: {' '.join(experiments)}")
    parser.add_argument("--preset", choices=PRESETS, default="stand-in")
    parser.add_argument("--seed", type=int, default=101)
    parser.add_argument("--processes", type=int, default=1)
    arguments = parser.parse_args()
    names = [name for glob in arguments.patterns for name in fnmatch.filter(experiments, glob)]
    if not names:
        parser.error(f"no experiment matches {arguments.patterns}")
    set_thread_count(1)
    output_directory, preset = arguments.output_directory, arguments.preset
    output_directory.mkdir(parents=True, exist_ok=True)
    pool, state = create_study(
        get_preset_directory(preset), PRESETS[preset], list_corpus_files(), arguments.seed
    )
    initial_loss = pool.network.compute_loss(state.adapter, pool.evaluation_tokens)
    (output_directory / "initial-loss").write_text(str(initial_loss))
    inner_count = max(1, arguments.processes // len(names))
    map_forked(
        lambda name: run_experiment(
            pool, state, name, experiments[name], output_directory, inner_count
        ),
        names,
        arguments.processes,
    )


if __name__ == "__main__":
    main()
