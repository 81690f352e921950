"""`hearthline watch`: report each new model of a pool."""

import textwrap
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
import typer

from hearthline.cli.connections import run_connected
from hearthline.cli.data_options import collect_overrides, print_progress
from hearthline.cli.nodes import DeviceOption
from hearthline.cli.options import (
    CacheDirectoryOption,
    JsonOption,
    PoolIdOption,
    TimeoutOption,
    UrlArgument,
)
from hearthline.cli.output import escape_text, print_json
from hearthline.protocol.errors import HearthlineError
from hearthline.timing import BULK_TIMEOUT_S

if TYPE_CHECKING:
    from hearthline.model.answers import Answer
    from hearthline.operations.connection import PoolClients
    from hearthline.operations.watch import PublishedModel

_SHOWN_PROMPT_LENGTH = 160  # characters at the end of a prompt


class ModelReport(msgspec.Struct, frozen=True):
    """One model. Round 0 is the job's initial model."""

    job_number: int
    round_number: int
    model_digest: str
    starting_loss: float | None  # in nats, on the pool's evaluation set, of the model before
    example_count: int
    match_count: int
    exact_match: float | None  # from 0 to 1; None without --evaluate
    samples: list[Any]  # of `Answer`, whose module imports torch


def watch_pool(
    url: UrlArgument,
    data_path: Annotated[
        Path | None,
        typer.Option("--evaluate", metavar="FILE", help="Conversations, or prompts with answers."),
    ] = None,
    fields: Annotated[
        list[str] | None,
        typer.Option("--field", help="Field with the prompt or messages.  [default: detected]"),
    ] = None,
    answer_field: Annotated[str | None, typer.Option(help="Field with the answer.")] = None,
    sample_count: Annotated[
        int, typer.Option("--samples", min=0, help="Show the answers to so many examples.")
    ] = 3,
    tensorboard_directory: Annotated[
        Path | None,
        typer.Option("--tensorboard", file_okay=False, help="Write one run per job there."),
    ] = None,
    command: Annotated[
        str | None,
        typer.Option(
            "--exec",
            metavar="COMMAND",
            help="Run this shell command for each model, with HEARTHLINE_URL, HEARTHLINE_JOB, "
            "HEARTHLINE_ROUND, HEARTHLINE_MODEL_DIGEST and HEARTHLINE_EXACT_MATCH.",
        ),
    ] = None,
    first_round: Annotated[
        int | None, typer.Option(min=0, help="0 is the initial model.  [default: the latest]")
    ] = None,
    is_latest_only: Annotated[
        bool, typer.Option("--latest-only", help="Skip models to keep up with the pool.")
    ] = False,
    is_following: Annotated[
        bool, typer.Option("--follow/--no-follow", help="Wait for further models.")
    ] = True,
    device: DeviceOption = "cpu",
    cache_directory: CacheDirectoryOption = None,
    pool_id: PoolIdOption = None,
    timeout_s: TimeoutOption = BULK_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Report each new model, with its exact match on your examples."""
    from hearthline.operations.watch import ModelFollower

    evaluator = None
    if data_path:
        from hearthline.model.corpus.options import CorpusOptions
        from hearthline.operations.evaluation import ModelEvaluator

        options = CorpusOptions(**collect_overrides(fields, answer_field, None, None))
        evaluator = ModelEvaluator(data_path, options, cache_directory, device, print_progress)
    elif fields or answer_field:
        raise typer.BadParameter("--field and --answer-field need --evaluate")

    async def report_models(connection: "PoolClients") -> None:
        follower = ModelFollower(connection, is_following, print_progress)
        async for model in follower.iterate_models(first_round, is_latest_only):
            answers: list[Answer] = []
            if evaluator:
                request = partial(evaluator.evaluate_model, connection, model)
                answers = await follower.retry_request(request)
            report = _build_report(model, answers, sample_count)
            (print_json if as_json else _print_report)(report)
            if tensorboard_directory:
                _write_events(writers, tensorboard_directory, report)
            if command:
                _run_command(command, url, report)

    writers: dict[int, Any] = {}
    try:
        run_connected(url, pool_id, timeout_s, report_models)
    finally:
        for writer in writers.values():
            writer.close()


def _build_report(
    model: "PublishedModel", answers: list["Answer"], sample_count: int
) -> ModelReport:
    loss = model.header.evaluation_loss if model.header else None
    match_count = sum(answer.is_match for answer in answers)
    return ModelReport(
        job_number=model.job.number,
        round_number=model.round_number,
        model_digest=model.blob.digest,
        starting_loss=None if loss is None else loss / 1e9,
        example_count=len(answers),
        match_count=match_count,
        exact_match=match_count / len(answers) if answers else None,
        samples=answers[:sample_count],
    )


def _format_samples(report: ModelReport) -> str:
    lines = []
    for answer in report.samples:
        is_long = len(answer.prompt) > _SHOWN_PROMPT_LENGTH
        lines += [
            f"Prompt     {'...' * is_long}{answer.prompt[-_SHOWN_PROMPT_LENGTH:]}",
            f"Expected   {answer.expected}",
            f"{'Correct' if answer.is_match else 'Wrong':<11}{answer.generated}",
        ]
    # The indentation also makes TensorBoard's Markdown show the text literally.
    return textwrap.indent("\n".join(map(escape_text, lines)), "    ")


def _print_report(report: ModelReport) -> None:
    name = f"round {report.round_number}" if report.round_number else "initial model"
    result = f"model {report.model_digest}"
    if report.exact_match is not None:
        counts = f"{report.match_count:,} of {report.example_count:,}"
        result = f"exact match {report.exact_match:.1%} ({counts})"
    typer.echo(f"Job {report.job_number}, {name}: {result}")
    if report.samples:
        typer.echo(_format_samples(report))


def _write_events(writers: dict[int, Any], directory: Path, report: ModelReport) -> None:
    """Add `report` to the run of its job, whose writer is created in `writers` if necessary."""
    from tensorboardX import SummaryWriter

    if report.job_number not in writers:
        # An absolute path cannot start with "s3:" or "gs:", which would select a cloud service.
        path = directory.absolute() / f"job-{report.job_number}"
        writers[report.job_number] = SummaryWriter(str(path), flush_secs=1)
    writer = writers[report.job_number]
    if report.starting_loss is not None:
        writer.add_scalar("evaluation_loss", report.starting_loss, report.round_number - 1)
    if report.exact_match is not None:
        writer.add_scalar("exact_match", report.exact_match, report.round_number)
    if report.samples:
        writer.add_text("samples", _format_samples(report), report.round_number)


def _run_command(command: str, url: str, report: ModelReport) -> None:
    from hearthline.operations.user_commands import run_user_command

    variables = {
        "url": url,
        "job": report.job_number,
        "round": report.round_number,
        "model_digest": report.model_digest,
        "exact_match": report.exact_match,
    }
    try:
        run_user_command(command, variables)
    except HearthlineError as error:
        name = f"job {report.job_number}, round {report.round_number}"
        raise HearthlineError(f"{error} for {name}; continue with --first-round") from error
