"""Options and helpers of the commands that workers and validators run."""

import os
import re
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from hearthline.cli.output import split_urls

if TYPE_CHECKING:
    from hearthline.client.coordinator import CoordinatorClient

ResultT = TypeVar("ResultT")

DEFAULT_TIMEOUT_S = 10.0

DirectoryOption = Annotated[
    Path | None,
    typer.Option(
        "--directory",
        file_okay=False,
        help="Directory of the key and state.  [default: ~/.local/share/hearthline/ROLE]",
    ),
]
KeyOption = Annotated[
    str | None, typer.Option("--key", help="A public key, instead of the key in --directory.")
]
TimeoutOption = Annotated[
    float, typer.Option("--timeout-s", min=0, help="How long to retry when no coordinator answers.")
]


def get_default_directory(role: str) -> Path:
    """Return the directory of `role` in the user's XDG data directory."""
    data_directory = os.environ.get("XDG_DATA_HOME") or Path.home() / ".local" / "share"
    return Path(data_directory, "hearthline", role)


def parse_digest(text: str, option: str) -> str:
    """Return the value `text` of `option`, a public key or pool ID, in canonical form."""
    digest = text.strip().lower()
    if not re.fullmatch("[0-9a-f]{64}", digest):
        raise typer.BadParameter(f"{text!r} is not 64 hexadecimal digits", param_hint=option)
    return digest


def resolve_public_key(key: str | None, directory: Path | None, role: str) -> str:
    """Return `key`, or else the public key in `directory` or in the default directory of `role`."""
    from hearthline.pool.keys import load_key
    from hearthline.protocol.crypto import get_public_key

    if key is not None and directory is not None:
        raise typer.BadParameter("give either --key or --directory")
    if key is not None:
        return parse_digest(key, "--key")
    return get_public_key(load_key((directory or get_default_directory(role)) / "key"))


def query_pool(
    url: str, timeout_s: float, query: Callable[["CoordinatorClient"], Awaitable[ResultT]]
) -> ResultT:
    """Return the result of `query` on a client of the coordinators at `url`."""
    import asyncio

    from hearthline.client.coordinator import CoordinatorClient

    async def run_query() -> ResultT:
        async with CoordinatorClient(split_urls(url), timeout_s=timeout_s) as client:
            return await query(client)

    return asyncio.run(run_query())
