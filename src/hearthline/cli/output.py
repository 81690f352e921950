"""Exit codes, and output as tables or JSON."""

from collections.abc import Iterable, Mapping, Sequence
from enum import IntEnum
from typing import TYPE_CHECKING

import msgspec
import typer

from hearthline.protocol.errors import HearthlineError, RefusedError

if TYPE_CHECKING:
    from rich.table import Table


class ExitCode(IntEnum):
    """Exit codes of every command."""

    OK = 0
    ERROR = 1
    USAGE = 2
    UNAVAILABLE = 3  # no node answered; the same command may succeed later
    REFUSED = 4  # the pool refused the request
    CHECK_FAILED = 5  # the command ran and found a violation or a mismatch
    INTERRUPTED = 130


def get_exit_code(error: HearthlineError) -> ExitCode:
    """Return the exit code of a command that raised `error`."""
    if isinstance(error, RefusedError):
        return ExitCode.UNAVAILABLE if error.code.is_retryable else ExitCode.REFUSED
    return ExitCode.ERROR


def print_json(value: object) -> None:
    """Print `value` as one line of JSON."""
    typer.echo(msgspec.json.encode(value, enc_hook=str).decode())


def print_note(text: str) -> None:
    """Print the progress line `text` to standard error."""
    typer.echo(text, err=True)


def print_result(result: object, text: str, as_json: bool) -> None:
    """Print `result` as JSON, or its description `text`."""
    if as_json:
        print_json(result)
    else:
        typer.echo(text)


def escape_text(value: object) -> str:
    """Return `value` as text without control characters, which a terminal would interpret."""
    return "".join(char if char.isprintable() else ascii(char)[1:-1] for char in str(value))


def print_fields(fields: Mapping[str, object]) -> None:
    """Print one aligned line for each field whose value is not None."""
    width = max(map(len, fields))
    for name, value in fields.items():
        if value is not None:
            typer.echo(f"{name:<{width}}  {_format_cell(value)}")


def build_table(
    columns: Sequence[str], rows: Iterable[Sequence[object]], title: str | None = None
) -> "Table":
    """Return a table with right-aligned numbers. Cells are never interpreted as markup."""
    from rich import box
    from rich.table import Table
    from rich.text import Text

    rows = list(rows)
    table = Table(title=title, title_justify="left", title_style="bold", box=box.SIMPLE_HEAD)
    for index, column in enumerate(columns):
        is_numeric = any(isinstance(row[index], int | float) for row in rows)
        table.add_column(column, justify="right" if is_numeric else "left", overflow="fold")
    for row in rows:
        table.add_row(*(Text(_format_cell(value)) for value in row))
    return table


def print_table(
    columns: Sequence[str], rows: Iterable[Sequence[object]], title: str | None = None
) -> None:
    """Print the result of `build_table`."""
    from rich.console import Console

    Console().print(build_table(columns, rows, title))


def _format_cell(value: object) -> str:
    match value:
        case None:
            return "-"
        case bool():
            return "yes" if value else "no"
        case int():
            return f"{value:,}"
        case float():
            return f"{value:,.4f}"
    return escape_text(value)
