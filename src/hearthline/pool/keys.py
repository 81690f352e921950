"""Key files: Ed25519 private keys in PEM, which nobody can mistake for a hexadecimal public key."""

from pathlib import Path

from cryptography.exceptions import UnsupportedAlgorithm
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from nacl.signing import SigningKey

from hearthline.pool.files import acquire_lock, write_atomically
from hearthline.protocol.crypto import Digest
from hearthline.protocol.errors import HearthlineError


def encode_key(signing_key: SigningKey) -> bytes:
    """Return the content of the key file of `signing_key`."""
    return Ed25519PrivateKey.from_private_bytes(bytes(signing_key)).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )


def load_key(path: Path) -> SigningKey:
    """Read the key file at `path`. Release 0.1.0 wrote the seed as 64 hexadecimal digits."""
    try:
        text = path.read_text(encoding="utf-8-sig")
        if "-----BEGIN" not in text:
            return SigningKey(bytes.fromhex(text))
        key = serialization.load_pem_private_key(text.encode(), password=None)
        if not isinstance(key, Ed25519PrivateKey):
            raise TypeError(f"the key is a {type(key).__name__}")
        return SigningKey(key.private_bytes_raw())
    except OSError as error:
        raise HearthlineError(f"cannot read key file {path}: {error.strerror}") from error
    except (ValueError, TypeError, UnsupportedAlgorithm) as error:
        raise HearthlineError(
            f"key file {path} must contain an unencrypted Ed25519 private key in PEM, "
            "or 64 hexadecimal digits"
        ) from error


def load_or_create_key(path: Path) -> SigningKey:
    """Read the key file at `path`, first creating it with mode 0600 if it does not exist."""
    if not path.exists():
        path.parent.mkdir(parents=True, exist_ok=True)
        with acquire_lock(path.with_name(f".{path.name}.lock")):
            if not path.exists():  # another process may have created it meanwhile
                write_atomically(path, encode_key(SigningKey.generate()), 0o600)
    return load_key(path)


def pin_pool_id(directory: Path, pool_id: Digest) -> None:
    """Bind the key in `directory` to the first pool that it joins, and refuse any other."""
    path = directory / "pool-id"
    if not path.exists():
        write_atomically(path, f"{pool_id}\n".encode())
    check_pool_id(directory, pool_id)


def read_pinned_pool_id(directory: Path) -> Digest | None:
    """Return the pool to which the key in `directory` is bound, if any."""
    path = directory / "pool-id"
    return path.read_text(encoding="utf-8-sig").strip() if path.exists() else None


def check_pool_id(directory: Path, pool_id: Digest) -> None:
    """Raise if the key in `directory` is bound to another pool than `pool_id`."""
    path = directory / "pool-id"
    if (pinned_id := read_pinned_pool_id(directory)) not in (None, pool_id):
        raise HearthlineError(
            f"the key in {directory} belongs to pool {pinned_id}, but the URL serves pool "
            f"{pool_id}; give each pool its own --directory, or delete {path} to move the key"
        )
