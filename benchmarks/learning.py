"""Compares how fast a pool and one well-tuned process learn.

Usage: python -m benchmarks.learning OUTPUT_DIRECTORY --data PATH... [--processes N] [--only GLOB]

Pools run through the product's training, scoring, quantization, merge and step search. Each run is
saved in OUTPUT_DIRECTORY and never repeated, so machines can divide the runs with --only.
"""

import argparse
import fnmatch
import itertools
import json
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from benchmarks.learning_report import print_report, write_plot
from benchmarks.learning_runs import ROUND_COUNT, run_pool, run_single_process
from devtools.study.parallel import map_forked
from devtools.study.pool import create_study
from hearthline.model.kernels import set_thread_count
from hearthline.model.presets import get_default_options
from hearthline.operations.base_model import count_parameters, locate_model

WORKER_COUNTS = {"tiny": (4, 16, 64, 256), "stand-in": (16,), "pretrained": (16,)}
# The grid of one process, by model and optimizer: round counts, batch sizes and learning rates.
BASELINE_GRIDS = {
    "tiny": {
        "adam": ((960, 480, 240, 120, 60, 30), (4, 8, 16), (0.002, 0.004, 0.008, 0.016)),
        "own": ((960, 480, 240, 120, 60, 30), (8, 16), (0.002, 0.004, 0.008, 0.016)),
    },
    "stand-in": {
        "adam": ((360, 180, 90), (4, 8, 16), (0.002, 0.004, 0.008)),
        "own": ((360, 180, 90), (8, 16), (0.001, 0.002, 0.004)),
    },
    "pretrained": {
        "adam": ((240, 120, 60), (4, 8, 16), (0.001, 0.002, 0.004)),
        "own": ((240, 120, 60), (8,), (0.001, 0.002, 0.004)),
    },
}


def list_baselines(model):
    return {
        f"{model}/{optimizer}-{'-'.join(map(str, settings))}": partial(
            run_single_process, optimizer, *settings
        )
        for optimizer, grid in BASELINE_GRIDS[model].items()
        for settings in itertools.product(*grid)
    }


def list_pools(model):
    runs = {
        f"pool-{count}": {"worker_counts": [count] * ROUND_COUNT} for count in WORKER_COUNTS[model]
    }
    if model == "tiny":
        honest = {"worker_counts": [48] * ROUND_COUNT}
        runs |= {
            "attack-none": honest,
            "attack-unvetted": honest | {"attacker_count": 32},
            "attack-audited": honest | {"attacker_count": 32, "has_replays": True},
            "long-steady": {"worker_counts": [16] * 200, "has_round_limit": False},
            "long-changing": {
                "worker_counts": [count for count in (32, 2, 32, 4) for _ in range(50)],
                "has_round_limit": False,
            },
        }
    return {f"{model}/{name}": partial(run_pool, **options) for name, options in runs.items()}


def run_missing(arguments, model):
    def select_runs(runs):
        return [
            (path, run)
            for name, run in runs.items()
            if any(fnmatch.fnmatch(name, pattern) for pattern in arguments.only)
            and not (path := arguments.output_directory / f"{name}.json").exists()
        ]

    baselines, pools = select_runs(list_baselines(model)), select_runs(list_pools(model))
    if not baselines and not pools:
        return
    name = arguments.pretrained if model == "pretrained" else model
    _, directory = locate_model(name, None)
    options = get_default_options(name, count_parameters(directory))
    options = replace(options, shard_sequence_count=arguments.shard or None)
    pool, state = create_study(directory, options, arguments.data, arguments.seed)
    print(model, pool.parameters.training, flush=True)
    (arguments.output_directory / model).mkdir(parents=True, exist_ok=True)

    def save_run(job, **options):
        path, run = job
        path.write_text(json.dumps(run(pool, state, **options)))

    for job in pools:
        save_run(job, process_count=arguments.processes)
    map_forked(save_run, baselines, arguments.processes)


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--data", type=Path, nargs="*", default=[], help="as for `hearthline init`")
    parser.add_argument("--pretrained", default="EleutherAI/pythia-14m")
    parser.add_argument("--shard", type=int, default=64, help="sequences; 0 lets `init` choose")
    parser.add_argument("--seed", type=int, default=707)
    parser.add_argument("--only", nargs="*", default=["*"], help="such as 'tiny/pool-*'")
    parser.add_argument("--processes", type=int, default=1)
    parser.add_argument("--plot", type=Path, default=Path("docs/images/learning.png"))
    arguments = parser.parse_args()
    set_thread_count(1)
    results = {}
    for model in WORKER_COUNTS:
        run_missing(arguments, model)
        paths = sorted((arguments.output_directory / model).glob("*.json"))
        title = Path(arguments.pretrained).name if model == "pretrained" else model
        if paths:
            results[title] = {path.stem: json.loads(path.read_text()) for path in paths}
    print_report(results)
    write_plot(results, arguments.plot)


if __name__ == "__main__":
    main()
