"""Command-line options and set-up that the scorer benchmarks share."""

import argparse
from pathlib import Path

import msgspec
import numpy as np
from huggingface_hub import snapshot_download

from benchmarks.scoring_study import list_corpus_files
from hearthline.bench.study.pool import create_study
from hearthline.bench.study.rounds import run_rounds
from hearthline.bench.study.settings import StudySettings, build_honest_cohorts
from hearthline.model.network import set_thread_count
from hearthline.model.presets import PRESETS, ModelOptions, get_preset_directory
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig


def build_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--model", default="stand-in", help="a preset or a Hugging Face model")
    parser.add_argument("--options", default="{}", help="fields of ModelOptions, as JSON")
    parser.add_argument("--first-round", type=int, default=1, help="earlier rounds have 6 workers")
    parser.add_argument("--seed", type=int, default=202)
    parser.add_argument("--processes", type=int, default=1)
    return parser


def build_settings(mode="bounded", **fields):
    return StudySettings(parameters=Parameters(scoring=ScoringConfig(mode=mode)), **fields)


def fetch_base_directory(model):
    if model in PRESETS:
        return get_preset_directory(model)
    patterns = ["*.json", "*.safetensors", "*.txt"]
    return Path(snapshot_download(model, allow_patterns=patterns, ignore_patterns="*/*"))


def start_study(arguments):
    """Return the pool and its state at the start of `arguments.first_round`."""
    set_thread_count(1)
    directory = fetch_base_directory(arguments.model)
    options = msgspec.structs.replace(
        PRESETS.get(arguments.model, ModelOptions()), **msgspec.json.decode(arguments.options)
    )
    pool, state = create_study(directory, options, list_corpus_files(), arguments.seed)
    settings = build_settings(process_count=arguments.processes)
    rounds = run_rounds(pool, state, settings, build_honest_cohorts(6), arguments.first_round - 1)
    for next_state, _ in rounds:
        state = next_state
    return pool, state


def compute_spearman(left, right):
    """Return the rank correlation. Equal values share their mean rank."""

    def compute_ranks(values):
        ordered = np.sort(values)
        return ordered.searchsorted(values) + ordered.searchsorted(values, "right")

    return np.corrcoef(compute_ranks(left), compute_ranks(right))[0, 1]
