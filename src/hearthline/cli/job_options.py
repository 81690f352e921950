"""Options that `init` and `pool start-job` share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import typer

from hearthline.cli import data_options

if TYPE_CHECKING:
    from hearthline.pool.config import PoolConfig

ModelOption = Annotated[
    str,
    typer.Option(help="Hugging Face name or directory of a causal LM, or stand-in, or tiny."),
]
RevisionOption = Annotated[
    str | None, typer.Option(help="Branch, tag or commit of a hub model.  [default: main]")
]
DataOption = Annotated[
    list[Path] | None,
    typer.Option(
        help="A text, JSON, CSV, Parquet or Arrow file, a directory of them, or a hub data "
        "set. Repeatable.  "
        "[default on loopback: the Python standard library]"
    ),
]
RankOption = Annotated[int | None, typer.Option(min=1, help="LoRA rank.")]
AlphaOption = Annotated[int | None, typer.Option(min=1, help="LoRA alpha.  [default: rank]")]
TargetModulesOption = Annotated[
    str | None, typer.Option(help="Comma-separated layer names.  [default: all linear layers]")
]
SequenceLengthOption = Annotated[
    int | None,
    typer.Option(min=2, help="Tokens per sequence.  [default: fits the conversations]"),
]
BatchSequenceCountOption = Annotated[
    int | None, typer.Option(min=1, help="Sequences per held-out batch.")
]
ShardSequenceCountOption = Annotated[
    int | None, typer.Option(min=1, help="Sequences that a worker trains on per round.")
]
TrainingBatchSizeOption = Annotated[
    int | None, typer.Option(min=1, help="Sequences per optimizer step.")
]
LearningRateOption = Annotated[float | None, typer.Option(help="Workers' learning rate.")]
AssignmentsOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="NAME=VALUE", help="Set a parameter. Repeatable."),
]


def split_list(text: str) -> list[str]:
    """Return the items of `text`, which commas or spaces separate."""
    return text.replace(",", " ").split()


def check_data_option(data: list[Path] | None, config: "PoolConfig") -> None:
    """Say that `data` becomes public, or refuse the default corpus for a pool beyond loopback."""
    if data:
        typer.echo(data_options.PUBLICITY_NOTICE, err=True)
    elif config.remote_urls:
        raise typer.BadParameter(
            f"it is required for a pool at {config.remote_urls[0]}: the default corpus is public, "
            "so workers could train on its held-out text",
            param_hint="--data",
        )


def collect_model_options(
    rank: int | None,
    alpha: int | None,
    target_modules: str | None,
    sequence_length: int | None,
    batch_sequence_count: int | None,
    shard_sequence_count: int | None,
    training_batch_size: int | None,
    learning_rate: float | None,
) -> dict[str, Any]:
    """Return the fields of `ModelOptions` that have a value."""
    overrides = {
        "rank": rank,
        "alpha": alpha or rank,
        "target_modules": tuple(split_list(target_modules)) if target_modules else None,
        "sequence_length": sequence_length,
        "batch_sequence_count": batch_sequence_count,
        "shard_sequence_count": shard_sequence_count,
        "training_batch_size": training_batch_size,
        "learning_rate": learning_rate,
    }
    return {name: value for name, value in overrides.items() if value is not None}
