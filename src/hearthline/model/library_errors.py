"""One-line messages for the failures of third-party libraries."""

import textwrap
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from hearthline.protocol.errors import HearthlineError

_MAX_SUMMARY_LENGTH = 300


def summarize_error(error: Exception) -> str:
    """Return the start of the message of `error` on one line."""
    message = textwrap.shorten(str(error), _MAX_SUMMARY_LENGTH)
    return message if " " in message else f"{type(error).__name__} {message}".strip()


@contextmanager
def explain_library_errors(failure: str) -> Iterator[None]:
    """Convert any exception to HearthlineError. Hugging Face libraries share no error class."""
    try:
        yield
    except HearthlineError:
        raise
    except Exception as error:
        raise HearthlineError(f"{failure}: {summarize_error(error)}") from error


@contextmanager
def report_unreadable_files(directory: Path) -> Iterator[None]:
    """After an exception, raise the OSError of a file in `directory` that cannot be opened.

    safetensors reports a disk error or a denied permission as a missing file.
    """
    try:
        yield
    except Exception:
        for path in filter(Path.is_file, directory.iterdir()):
            path.open("rb").close()
        raise
