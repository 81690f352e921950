"""Options that `init`, `pool add-data` and `pool start-job` share."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

import typer

from hearthline.cli.output import escape_text, print_note
from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from hearthline.operations.administration import Forecast

PUBLICITY_NOTICE = (
    "This data becomes public: anyone can download the training text, and each held-out batch "
    "once a round has used it."
)

FieldOption = Annotated[
    list[str] | None,
    typer.Option(
        "--field",
        help="Field or column with text or chat messages. Repeat it to join several.  "
        "[default: as before, or detected]",
    ),
]
AnswerFieldOption = Annotated[
    str | None,
    typer.Option(help="Field with the answer to the prompt in --field. The loss covers only this."),
]
TextUnitOption = Annotated[
    Literal["file", "paragraph", "line"] | None,
    typer.Option(help="What one document of a text file is.  [default: as before, or file]"),
]
HeldOutOption = Annotated[
    int | None,
    typer.Option(
        min=1,
        max=90,
        help="Share of the tokens that is held out for scoring.  [default: for init 10, or up to "
        "25 of a small corpus; then the same]",
    ),
]
NeverAddedOption = Annotated[
    bool,
    typer.Option(
        "--never-added",
        help="Required after a restore that may have lost additions: the pool never had any "
        "of the text that it does not recognize.",
    ),
]
ChatTemplateOption = Annotated[
    Path | None,
    typer.Option(
        exists=True, dir_okay=False, help="Jinja file that replaces the model's template."
    ),
]


def collect_overrides(
    fields: list[str] | None,
    answer_field: str | None,
    text_unit: str | None,
    held_out_percent: int | None,
) -> dict[str, Any]:
    """Return the fields of `CorpusOptions` that have a value."""
    values = {
        "fields": tuple(fields or ()),
        "answer_field": answer_field,
        "text_unit": text_unit,
        "held_out_percent": held_out_percent,
    }
    return {name: value for name, value in values.items() if value}


def print_progress(line: str) -> None:
    """Print `line`, which may quote the data, to standard error."""
    print_note(escape_text(line))


def read_chat_template(path: Path | None) -> str | None:
    """Return the text of the file that `ChatTemplateOption` names."""
    try:
        return path.read_text(encoding="utf-8-sig") if path else None
    except UnicodeDecodeError as error:
        raise HearthlineError(f"{path} is not UTF-8 text; save it as UTF-8") from error


def describe_forecast(forecast: "Forecast") -> str:
    """Return `forecast` as a round count and a duration."""
    units = (("days", 86_400), ("hours", 3600), ("minutes", 60))
    unit, unit_s = next((unit for unit in units if forecast.remaining_s >= unit[1]), units[-1])
    duration = f"{forecast.remaining_s / unit_s:.1f} {unit}"
    basis = f"{duration} at {forecast.round_s:,.1f} s per round"
    basis = basis if forecast.is_measured else f"about {duration} with whole windows"
    ending = ", and is then reused" if forecast.reuses_batches else ""
    return f"{forecast.remaining_round_count:,} rounds ({basis}){ending}"
