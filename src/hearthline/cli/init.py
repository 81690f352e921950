"""`hearthline init`: create a pool directory."""

import math
import shlex
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hearthline.cli import data_options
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
    model: Annotated[
        str,
        typer.Option(help="Hugging Face name or directory of a causal LM, or stand-in, or tiny."),
    ] = "stand-in",
    revision: Annotated[
        str | None, typer.Option(help="Branch, tag or commit of a hub model.  [default: main]")
    ] = None,
    data: Annotated[
        list[Path] | None,
        typer.Option(
            help="A text, JSON, CSV, Parquet or Arrow file, a directory of them, or a hub data "
            "set. Repeatable.  "
            "[default on loopback: the Python standard library]"
        ),
    ] = None,
    fields: data_options.FieldOption = None,
    answer_field: data_options.AnswerFieldOption = None,
    text_unit: data_options.TextUnitOption = None,
    chat_template: data_options.ChatTemplateOption = None,
    held_out_percent: data_options.HeldOutOption = None,
    rank: Annotated[int | None, typer.Option(min=1, help="LoRA rank.")] = None,
    alpha: Annotated[int | None, typer.Option(min=1, help="LoRA alpha.  [default: rank]")] = None,
    target_modules: Annotated[
        str | None, typer.Option(help="Comma-separated layer names.  [default: all linear layers]")
    ] = None,
    sequence_length: Annotated[
        int | None,
        typer.Option(min=2, help="Tokens per sequence.  [default: fits the conversations]"),
    ] = None,
    batch_sequence_count: Annotated[
        int | None, typer.Option(min=1, help="Sequences per held-out batch.")
    ] = None,
    shard_sequence_count: Annotated[
        int | None, typer.Option(min=1, help="Sequences that a worker trains on per round.")
    ] = None,
    training_batch_size: Annotated[
        int | None, typer.Option(min=1, help="Sequences per optimizer step.")
    ] = None,
    learning_rate: Annotated[float | None, typer.Option(help="Workers' learning rate.")] = None,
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
    assignments: Annotated[
        list[str] | None,
        typer.Option("--set", metavar="NAME=VALUE", help="Set a parameter. Repeatable."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Create a pool from a base model and your data.

    The data becomes public. Options without a stated default depend on the model.
    """
    validator_keys = [parse_digest(key, "--validator-key") for key in validator_key or ()]
    reference_keys = [parse_digest(key, "--reference-key") for key in reference_key or ()]
    config = _build_config(coordinators, storage, ca_file, allow_cleartext, assignments or [])
    if data:
        typer.echo(data_options.PUBLICITY_NOTICE, err=True)
    elif config.remote_urls:
        raise typer.BadParameter(
            f"it is required for a pool at {config.remote_urls[0]}: the default corpus is public, "
            "so workers could train on its held-out text",
            param_hint="--data",
        )

    from hearthline.model.corpus.options import CorpusOptions, DataReport
    from hearthline.operations.init import create_pool
    from hearthline.pool.config_editing import list_assigned_names

    overrides = {
        "rank": rank,
        "alpha": alpha or rank,
        "target_modules": tuple(_split_list(target_modules)) if target_modules else None,
        "sequence_length": sequence_length,
        "batch_sequence_count": batch_sequence_count,
        "shard_sequence_count": shard_sequence_count,
        "training_batch_size": training_batch_size,
        "learning_rate": learning_rate,
    }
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
        model_options={name: value for name, value in overrides.items() if value is not None},
        corpus_options=CorpusOptions(
            **data_options.collect_overrides(fields, answer_field, text_unit, held_out_percent)
        ),
        fixed_parameters=list_assigned_names(assignments or ()),
        data_report=report,
        chat_template=data_options.read_chat_template(chat_template),
        report_progress=data_options.print_progress,
    )
    _print_summary(pool, report, as_json)


def _split_list(text: str) -> list[str]:
    return text.replace(",", " ").split()


def _parse_nodes(text: str, option: str) -> tuple[int, list[str]]:
    """Return the node count and the URLs, if any, in the value `text` of `option`."""
    urls = [] if text.isdecimal() else _split_list(text)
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
    from hearthline.protocol.scoring.rewards import compute_reward_pools

    count, budget = parameters.full_reward_worker_count, parameters.total_budget
    worker_reward, validator_reward = compute_reward_pools(parameters, parameters.round_reward)
    return {
        "Pay": (
            f"up to {parameters.round_reward:,} per round; "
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
    forecast = compute_forecast(state.remaining_round_count, state.parameters)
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
