"""`hearthline export`: download a round's model."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer

from hearthline.cli.connections import run_connected
from hearthline.cli.options import (
    CacheDirectoryOption,
    JsonOption,
    PoolIdOption,
    TimeoutOption,
    UrlArgument,
)
from hearthline.cli.output import print_fields, print_json
from hearthline.timing import BULK_TIMEOUT_S


def export_round(
    url: UrlArgument,
    output_directory: Annotated[
        Path, typer.Argument(metavar="DIRECTORY", help="The directory to create.")
    ],
    round_number: Annotated[
        int | None,
        typer.Option("--round", min=0, help="The round; 0 is the start.  [default: the latest]"),
    ] = None,
    job_number: Annotated[
        int | None, typer.Option("--job", min=1, help="The job.  [default: that of the round]")
    ] = None,
    merged: Annotated[
        bool, typer.Option("--merged", help="Write a whole float32 model that needs no PEFT.")
    ] = False,
    cache_directory: CacheDirectoryOption = None,
    pool_id: PoolIdOption = None,
    timeout_s: TimeoutOption = BULK_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Download the model as a PEFT adapter, or merged."""
    from hearthline.operations.export import export_model

    operation = partial(
        export_model,
        output_directory=output_directory,
        round_number=round_number,
        job_number=job_number,
        is_merged=merged,
        cache_directory=cache_directory,
    )
    result = run_connected(url, pool_id, timeout_s, operation)
    if as_json:
        print_json(result)
        return
    print_fields(
        {
            "Job": result.job_number,
            "Round": result.round_number,
            "Model": result.model_digest,
            "Base model": result.base_model,
            "Directory": result.output_directory,
        }
    )
