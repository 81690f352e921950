"""`hearthline init`: create a pool directory."""

import math
import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli import data_options, job_options
from hearthline.cli.options import JsonOption, parse_digest
from hearthline.cli.output import print_fields, print_json

if TYPE_CHECKING:
    from hearthline.model.corpus.options import DataReport
    from hearthline.pool.config import PoolConfig
    from hearthline.pool.directory import PoolDirectory
    from hearthline.protocol.parameters import Parameters

_NODES_METAVAR = "COUNT|URLS"


def initialize_pool(
    pool_path: Annotated[Path, typer.Argument(metavar="POOL", help="The directory to create.")],
    model: job_options.ModelOption = "stand-in",
    revision: job_options.RevisionOption = None,
    data: job_options.DataOption = None,
    fields: data_options.FieldOption = None,
    answer_field: data_options.AnswerFieldOption = None,
    text_unit: data_options.TextUnitOption = None,
    chat_template: data_options.ChatTemplateOption = None,
    held_out_percent: data_options.HeldOutOption = None,
    rank: job_options.RankOption = None,
    alpha: job_options.AlphaOption = None,
    target_modules: job_options.TargetModulesOption = None,
    sequence_length: job_options.SequenceLengthOption = None,
    batch_sequence_count: job_options.BatchSequenceCountOption = None,
    shard_sequence_count: job_options.ShardSequenceCountOption = None,
    training_batch_size: job_options.TrainingBatchSizeOption = None,
    learning_rate: job_options.LearningRateOption = None,
    coordinators: Annotated[
        str,
        typer.Option(metavar=_NODES_METAVAR, help="A count on loopback, or comma-separated URLs."),
    ] = "1",
    storage: Annotated[
        str, typer.Option(metavar=_NODES_METAVAR, help="The same for storage nodes.")
    ] = "1",
    ca_file: Annotated[
        str | None, typer.Option(help="Private CA of https nodes, such as tls/ca.pem (in POOL).")
    ] = None,
    allow_cleartext: Annotated[
        bool, typer.Option("--allow-cleartext", help="Allow http URLs on a trusted network.")
    ] = False,
    validators: Annotated[
        int, typer.Option(min=0, max=1000, help="Validator keys to generate and stake.")
    ] = 3,
    validator_key: Annotated[
        list[str] | None, typer.Option(help="Also stake this public key. Repeatable.")
    ] = None,
    reference_key: Annotated[
        list[str] | None,
        typer.Option(help="A reference worker's public key. Repeatable.  [default: generate 3]"),
    ] = None,
    assignments: job_options.AssignmentsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Create a pool from a base model and your data.

    The data becomes public. Options without a stated default depend on the model.
    """
    validator_keys = [parse_digest(key, "--validator-key") for key in validator_key or ()]
    reference_keys = [parse_digest(key, "--reference-key") for key in reference_key or ()]
    config = _build_config(coordinators, storage, ca_file, allow_cleartext, assignments or [])
    job_options.check_data_option(data, config)

    from hearthline.model.corpus.options import CorpusOptions, DataReport
    from hearthline.operations.init import create_pool
    from hearthline.pool.config_editing import list_assigned_names

    report = DataReport()
    pool = create_pool(
        pool_path,
        model=model,
        revision=revision,
        data=data or (),
        config=config,
        validator_count=validators,
        validator_keys=validator_keys,
        reference_keys=reference_keys,
        model_options=job_options.collect_model_options(
            rank,
            alpha,
            target_modules,
            sequence_length,
            batch_sequence_count,
            shard_sequence_count,
            training_batch_size,
            learning_rate,
        ),
        corpus_options=CorpusOptions(
            **data_options.collect_overrides(fields, answer_field, text_unit, held_out_percent)
        ),
        fixed_parameters=list_assigned_names(assignments or ()),
        data_report=report,
        chat_template=data_options.read_chat_template(chat_template),
        report_progress=data_options.print_progress,
    )
    _print_summary(pool, report, as_json)


def _parse_nodes(text: str, option: str) -> tuple[int, list[str]]:
    """Return the node count and the URLs, if any, in the value `text` of `option`."""
    urls = [] if text.isdecimal() else job_options.split_list(text)
    count = int(text) if text.isdecimal() else len(urls)
    if not 1 <= count <= 1000:
        raise typer.BadParameter(f"expected 1 to 1000 nodes, got {count}", param_hint=option)
    return count, urls


def _build_config(
    coordinators: str,
    storage: str,
    ca_file: str | None,
    allow_cleartext: bool,
    assignments: list[str],
) -> "PoolConfig":
    from hearthline.pool import config_editing
    from hearthline.pool.config import PoolConfig, TlsConfig, build_local_config
    from hearthline.protocol.parameters import Parameters

    count, coordinator_urls = _parse_nodes(coordinators, "--coordinators")
    storage_count, storage_urls = _parse_nodes(storage, "--storage")
    if count not in (1, 3, 5):
        raise typer.BadParameter(f"expected 1, 3 or 5, got {count}", param_hint="--coordinators")
    if bool(coordinator_urls) != bool(storage_urls):
        raise typer.BadParameter("give URLs for both --coordinators and --storage, or for neither")
    uses_tls = any(url.lower().startswith("https:") for url in coordinator_urls + storage_urls)
    if ca_file and not uses_tls:
        raise typer.BadParameter("it applies only to https URLs", param_hint="--ca-file")
    parameters = config_editing.override_parameters(Parameters(), assignments)
    if not coordinator_urls:
        return build_local_config(count, storage_count, parameters)
    try:
        return PoolConfig(
            tuple(
                config_editing.build_coordinator_config(
                    f"coordinator-{index}", url, is_replicated=count > 1
                )
                for index, url in enumerate(coordinator_urls)
            ),
            tuple(
                config_editing.build_storage_config(f"storage-{index}", url)
                for index, url in enumerate(storage_urls)
            ),
            TlsConfig("tls/certificate.pem", "tls/key.pem", ca_file) if uses_tls else None,
            parameters=parameters,
            allow_cleartext=allow_cleartext,
        )
    except ValueError as error:
        raise typer.BadParameter(str(error)) from error


def _describe_pay(parameters: "Parameters") -> dict[str, str]:
    from hearthline.protocol.amounts import format_amount
    from hearthline.protocol.scoring.rewards import compute_reward_pools

    count, budget = parameters.full_reward_worker_count, parameters.total_budget
    worker_reward, validator_reward = compute_reward_pools(parameters, parameters.round_reward)
    return {
        "Pay": (
            f"up to {format_amount(parameters.round_reward, parameters.reward_unit)} per round; "
            f"total_budget is {f'{budget:,}' if budget else 'unlimited'}"
        ),
        "Workers' share": (
            f"{100 - parameters.validator_percent}%: up to {worker_reward:,}, reached "
            + (f"with {count:,} workers" if count else "at capacity")
        ),
        "Validators' share": (
            f"{parameters.validator_percent}% (validator_percent): up to {validator_reward:,}"
        ),
    }


def _print_summary(pool: "PoolDirectory", report: "DataReport", as_json: bool) -> None:
    from hearthline.compat.replay import load_initial_state
    from hearthline.operations.administration import compute_forecast
    from hearthline.protocol.arithmetic.tensors import build_update_header

    genesis, spec = pool.genesis, pool.genesis.model
    state, _ = load_initial_state(pool.genesis_json)
    forecast = compute_forecast(state.forecast_round_count(spec), state.parameters)
    training = state.parameters.training
    token_count = genesis.data.training_sequence_count * spec.sequence_length
    _, update_size = build_update_header(spec, training.shard_sequence_count)
    round_count = min(forecast.remaining_round_count, state.parameters.max_rounds or math.inf)
    epochs = round_count * training.shard_sequence_count / genesis.data.training_sequence_count
    reference_count = max(1, len(state.parameters.reference_workers))
    if as_json:
        summary = {"pool_id": pool.pool_id, "model": spec.name, "forecast": forecast}
        summary |= {"training_token_count": token_count, "update_size": update_size}
        summary |= {"validator_percent": state.parameters.validator_percent}
        summary |= {"epochs_per_worker": epochs}
        print_json(summary | {"urls": pool.config.coordinator_urls, "data": report})
        return
    print_fields(
        {
            "Pool": pool.pool_id,
            "Model": spec.name,
            "Options": (
                f"rank {spec.rank}; sequences of {spec.sequence_length} tokens: "
                f"{spec.batch_sequence_count} per batch, "
                f"{training.shard_sequence_count} per shard, "
                f"{training.training_batch_size} per step"
            ),
            "Update size": f"{update_size / 1e6:.2f} MB",
            "Training tokens": token_count,
            "Held-out data": data_options.describe_forecast(forecast),
            "Epochs": (
                f"{epochs:.2g} per worker in those rounds, so {reference_count * epochs:.2g} with "
                f"{reference_count} worker(s); reuse_held_out=true allows more"
            ),
            "Windows": (
                f"up to {state.parameters.commit_window_ms / 1000:,g} s to train, "
                f"and {state.parameters.reveal_window_ms / 1000:,g} s to upload"
            ),
            **_describe_pay(state.parameters),
            "Configuration": pool.config_path,
            "URL": ",".join(pool.config.coordinator_urls),
            "Start here": f"hearthline up {shlex.quote(str(pool.path))}",
        }
    )
