"""Arguments and options that several commands share, and their parsers."""

import os
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import urlsplit

import typer

from hearthline.protocol.errors import HearthlineError

if TYPE_CHECKING:
    from nacl.signing import SigningKey


UrlArgument = Annotated[
    str, typer.Argument(metavar="URL", help="A coordinator's URL, or several separated by commas.")
]
PoolArgument = Annotated[Path, typer.Argument(metavar="POOL", help="The pool directory.")]
NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="The node's name in pool.toml.")]
JsonOption = Annotated[bool, typer.Option("--json", help="Print JSON instead of text.")]
PoolIdOption = Annotated[str | None, typer.Option(help="Refuse a pool with another ID.")]
CacheDirectoryOption = Annotated[
    Path | None,
    typer.Option(help="Cache of the base model and data.  [default: ~/.cache/hearthline]"),
]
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


def split_urls(text: str) -> list[str]:
    """Return the URLs in the value of a `UrlArgument`."""
    urls = [url.strip().rstrip("/") for url in text.split(",") if url.strip()]
    if not urls or not all(url.lower().startswith(("http://", "https://")) for url in urls):
        raise typer.BadParameter(f"{text!r} must start with http:// or https://", param_hint="URL")
    for url in urls:
        try:
            urlsplit(url).port  # noqa: B018 (the property validates the port)
        except ValueError as error:
            raise typer.BadParameter(f"{url!r} is not a valid URL: {error}") from error
    return urls


def parse_digest(text: str, option: str) -> str:
    """Return the value `text` of `option`, a public key or pool ID, in canonical form."""
    digest = text.strip().lower()
    if not re.fullmatch("[0-9a-f]{64}", digest):
        raise typer.BadParameter(f"{text!r} is not 64 hexadecimal digits", param_hint=option)
    return digest


def read_key_file(path: Path, option: str) -> list[str]:
    """Return the public keys in `path`, the value of `option`, in canonical form."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except UnicodeError as error:
        raise typer.BadParameter(f"{path} is not UTF-8 text", param_hint=option) from error
    return [
        parse_digest(text, f"{option}, line {number}")
        for number, line in enumerate(lines, 1)
        for text in re.findall(r'[^\s,;"]+', line)
    ]


def parse_pool_id(text: str | None) -> str | None:
    """Return the value of a `PoolIdOption` in canonical form."""
    return None if text is None else parse_digest(text, "--pool-id")


def load_signing_key(directory: Path | None, *roles: str) -> "SigningKey":
    """Return the key in `directory`, or else the only key in the default directories of `roles`."""
    from hearthline.pool.keys import load_key

    return load_key(find_key_directory(directory, *roles) / "key")


def find_key_directory(directory: Path | None, *roles: str) -> Path:
    """Return the directory of the key that `load_signing_key` returns."""
    directories = [directory] if directory else list(map(get_default_directory, roles))
    paths = [directory / "key" for directory in directories if (directory / "key").exists()]
    if not paths:
        raise HearthlineError(
            f"there is no key file in {' or '.join(map(str, directories))}; run `hearthline "
            f"{roles[0]}` first, or give the --directory that it uses"
        )
    if len(paths) > 1:
        names = " and ".join(str(path.parent) for path in paths)
        raise HearthlineError(f"{names} both have a key; select one with --directory")
    return paths[0].parent


def resolve_public_key(key: str | None, directory: Path | None, role: str) -> str:
    """Return `key`, or else the public key in `directory` or in the default directory of `role`."""
    from hearthline.protocol.crypto import get_public_key

    if key is not None and directory is not None:
        raise typer.BadParameter("give either --key or --directory")
    if key is not None:
        return parse_digest(key, "--key")
    return get_public_key(load_signing_key(directory, role))
