"""`hearthline pool add-data`, `list-data` and `withdraw-data`."""

from pathlib import Path
from typing import Annotated

import typer

from hearthline.cli import data_options
from hearthline.cli.connections import run_as_operator
from hearthline.cli.data_options import describe_forecast, print_progress
from hearthline.cli.options import JsonOption, PoolArgument
from hearthline.cli.output import print_json, print_note, print_result, print_table


def add_pool_data(
    pool_path: PoolArgument,
    paths: Annotated[
        list[Path] | None,
        typer.Argument(metavar="DATA...", help="Data files, directories or hub data sets."),
    ] = None,
    fields: data_options.FieldOption = None,
    answer_field: data_options.AnswerFieldOption = None,
    text_unit: data_options.TextUnitOption = None,
    chat_template: data_options.ChatTemplateOption = None,
    held_out_percent: data_options.HeldOutOption = None,
    is_never_added: data_options.NeverAddedOption = False,
    as_json: JsonOption = False,
) -> None:
    """Add new documents, which become public.

    Without DATA, only finish an addition that was interrupted or lost in a restore.
    """
    print_note(data_options.PUBLICITY_NOTICE)

    from hearthline.operations.add_data import add_data

    options = data_options.collect_overrides(fields, answer_field, text_unit, held_out_percent)
    arguments = (
        paths or [],
        options,
        data_options.read_chat_template(chat_template),
        print_progress,
        is_never_added,
    )
    result = run_as_operator(
        pool_path, lambda connection, pool: add_data(connection, pool, *arguments)
    )
    for line in result.report.list_lines() if paths else result.report.notes:
        print_progress(line)
    text = (
        f"Published {len(result.segments)} segment(s); found {result.document_count:,} new "
        f"documents and {result.duplicate_count:,} duplicates.\n"
        f"Held-out data lasts {describe_forecast(result.forecast)}."
    )
    print_result(result, text, as_json)


def list_pool_data(pool_path: PoolArgument, as_json: JsonOption = False) -> None:
    """List the data segments: one from init, and one from each addition."""
    from hearthline.operations.add_data import list_data

    segments = run_as_operator(pool_path, list_data)
    if as_json:
        print_json(segments)
        return
    print_table(
        ["Segment", "Training sequences", "Held-out batches", "Withdrawn"],
        (
            (
                index,
                segment.training_sequence_count,
                segment.held_out_batch_count,
                segment.is_withdrawn,
            )
            for index, segment in enumerate(segments)
        ),
    )


def withdraw_pool_data(
    pool_path: PoolArgument,
    segment_index: Annotated[
        int, typer.Argument(metavar="SEGMENT", min=0, help="A number from list-data.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Stop training and scoring on a data segment, from the next round on.

    Its training text stays public. Corrected files can be added again.
    This also discards the segment of an interrupted add-data.
    """
    from hearthline.operations.add_data import withdraw_data

    forecast = run_as_operator(
        pool_path, lambda connection, pool: withdraw_data(connection, pool, segment_index)
    )
    text = f"Withdrew segment {segment_index}. Held-out data lasts {describe_forecast(forecast)}."
    print_result({"segment_index": segment_index, "forecast": forecast}, text, as_json)
