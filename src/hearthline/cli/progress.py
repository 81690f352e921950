"""A line of live progress that degrades to plain lines when the output is not a terminal."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager

from hearthline.cli.output import escape_text


@contextmanager
def open_progress_line(*, stderr: bool = False) -> Iterator[Callable[[object, str], None]]:
    """Yield `show(stage, text)`. A terminal shows the latest text; a file, each stage's first."""
    from rich.console import Console
    from rich.text import Text

    console = Console(stderr=stderr, soft_wrap=True)
    last_stage: object = object()

    def print_line(stage: object, text: str) -> None:
        nonlocal last_stage
        if stage != last_stage:
            console.print(Text(escape_text(text)))
        last_stage = stage

    if console.is_terminal:
        with console.status("") as status:
            yield lambda _, text: status.update(Text(escape_text(text)))
    else:
        yield print_line
