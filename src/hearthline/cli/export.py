"""`hearthline export`: download a round's model."""

from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import replace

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
    adapter_only: Annotated[
        bool, typer.Option("--adapter-only", help="Omit the copy of the base model.")
    ] = False,
    repository: Annotated[
        str | None,
        typer.Option(
            "--push",
            metavar="OWNER/NAME",
            help="Upload the export to this Hugging Face repository, which must be new or "
            "private at the first push. Needs --adapter-only or --merged.",
        ),
    ] = None,
    cache_directory: CacheDirectoryOption = None,
    pool_id: PoolIdOption = None,
    timeout_s: TimeoutOption = BULK_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Download the model as a PEFT adapter or merged, with a model card."""
    from hearthline.operations.export import export_model
    from hearthline.operations.hub_push import prepare_repository, push_export
    from hearthline.operations.model_card import ExportFormat

    if merged and adapter_only:
        raise typer.BadParameter("pass either --merged or --adapter-only")
    if repository is not None and not (merged or adapter_only):
        raise typer.BadParameter("--push needs --adapter-only or --merged")
    repository_id = None if repository is None else prepare_repository(repository)
    adapter_format = ExportFormat.ADAPTER_ONLY if adapter_only else ExportFormat.ADAPTER
    operation = partial(
        export_model,
        output_directory=output_directory,
        round_number=round_number,
        job_number=job_number,
        export_format=ExportFormat.MERGED if merged else adapter_format,
        cache_directory=cache_directory,
    )
    result = run_connected(url, pool_id, timeout_s, operation)
    if repository_id:
        message = f"Job {result.job_number}, round {result.round_number}"
        result = replace(result, commit_url=push_export(output_directory, repository_id, message))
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
            "Pushed": result.commit_url,
        }
    )
