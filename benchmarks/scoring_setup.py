"""Command-line options and set-up that the scoring benchmarks share."""

import argparse
import dataclasses
from pathlib import Path

import msgspec
from msgspec.structs import replace

from devtools.study.pool import create_study
from devtools.study.rounds import StudyRound, run_rounds
from devtools.study.settings import StudySettings, build_honest_cohorts, merge_by_mean
from hearthline.model.kernels import set_thread_count
from hearthline.model.presets import get_default_options
from hearthline.operations.base_model import count_parameters, locate_model
from hearthline.protocol.arithmetic.previews import choose_preview_format


def build_parser(description):
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--model", default="tiny", help="a preset, a directory or a hub name")
    parser.add_argument("--data", type=Path, nargs="*", default=[], help="as for `hearthline init`")
    parser.add_argument("--chat-template", type=Path)
    parser.add_argument("--shard", type=int, default=64, help="sequences; 0 lets `init` choose")
    parser.add_argument("--options", default="{}", help="fields of ModelOptions, as JSON")
    parser.add_argument("--batches", type=int, default=16, help="in the pooled gradient")
    parser.add_argument("--mode", choices=["replayed", "open"], default="replayed")
    parser.add_argument("--previews", action="store_true", help="needs a large rank in --options")
    parser.add_argument("--first-round", type=int, default=1, help="earlier rounds have 8 workers")
    parser.add_argument("--seed", type=int, default=202)
    parser.add_argument("--processes", type=int, default=1)
    return parser


def load_pool(arguments, documents):
    """Return a new pool on `documents`, and its state."""
    set_thread_count(1)
    _, directory = locate_model(arguments.model, None)
    options = replace(
        get_default_options(arguments.model, count_parameters(directory)),
        shard_sequence_count=arguments.shard or None,
        **msgspec.json.decode(arguments.options),
    )
    template = arguments.chat_template and arguments.chat_template.read_text()
    return create_study(directory, options, documents, arguments.seed, None, template)


def start_study(arguments):
    """Return the pool and its state at the start of `arguments.first_round`."""
    pool, state = load_pool(arguments, arguments.data)
    scoring = replace(pool.parameters.scoring, gradient_batch_count=arguments.batches)
    training = replace(pool.parameters.training, mode=arguments.mode)
    parameters = replace(pool.parameters, scoring=scoring, training=training)
    if arguments.previews:
        parameters = replace(parameters, min_preview_update_size=1)
        if not choose_preview_format(parameters, pool.network.spec.value_count, is_screened=True):
            raise SystemExit("--previews needs a larger rank or a smaller --shard")
    pool = dataclasses.replace(pool, parameters=parameters)
    settings = StudySettings(process_count=arguments.processes)
    rounds = run_rounds(pool, state, settings, build_honest_cohorts(8), arguments.first_round - 1)
    for next_state, _ in rounds:
        state = next_state
    return pool, state


def run_sampled_rounds(pool, state, arguments, measure_round, key_count):
    """Call `measure_round`, which returns the next state, in each of `arguments.rounds`.

    The rounds between them train `pool` with `key_count` honest keys.
    """
    settings = StudySettings(checks_honest_rows=False, process_count=arguments.processes)
    while state.round_number <= max(arguments.rounds):
        if state.round_number in arguments.rounds:
            state = measure_round(state)
        else:
            cohorts = build_honest_cohorts(key_count)
            state, _ = StudyRound(pool, state, settings).run_cohorts(cohorts)


def build_recording_settings(arguments, **overrides):
    """Return a list, and the settings of a round that appends its merged updates to that list."""
    merged = []

    def record_updates(updates):
        merged[:] = updates
        return merge_by_mean(updates)

    return merged, StudySettings(
        merge_updates=record_updates,
        checks_honest_rows=False,
        process_count=arguments.processes,
        **overrides,
    )
