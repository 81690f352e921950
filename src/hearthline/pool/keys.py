"""Key files: the 32-byte Ed25519 seed as 64 hexadecimal digits."""

import os
from contextlib import suppress
from pathlib import Path

from nacl.signing import SigningKey

from hearthline.pool.files import create_temporary_file, sync_path
from hearthline.protocol.errors import HearthlineError


def load_key(path: Path) -> SigningKey:
    """Read the key file at `path`."""
    try:
        return SigningKey(bytes.fromhex(path.read_text(encoding="utf-8-sig")))
    except OSError as error:
        raise HearthlineError(f"cannot read key file {path}: {error.strerror}") from error
    except ValueError as error:
        raise HearthlineError(f"key file {path} must contain 64 hexadecimal digits") from error


def load_or_create_key(path: Path) -> SigningKey:
    """Read the key file at `path`, first creating it with mode 0600 if it does not exist."""
    if not path.exists():
        with create_temporary_file(path.parent) as temporary_path:
            temporary_path.write_text(bytes(SigningKey.generate()).hex() + "\n")
            sync_path(temporary_path)
            # Unlike a rename, a link never replaces a key that another process just created.
            with suppress(FileExistsError):
                os.link(temporary_path, path)
        sync_path(path.parent)
    return load_key(path)
