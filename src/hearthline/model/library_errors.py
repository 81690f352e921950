"""One-line messages for the failures of third-party libraries."""

import textwrap
from collections.abc import Iterator
from contextlib import contextmanager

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
