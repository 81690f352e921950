"""The pool directory that `hearthline init` writes."""

from functools import cached_property
from pathlib import Path

import msgspec
from nacl.signing import SigningKey

from hearthline.pool.config import PoolConfig, read_config
from hearthline.protocol.crypto import (
    derive_seed,
    derive_signing_key,
    derive_storage_token,
    get_public_key,
)
from hearthline.protocol.errors import HearthlineError
from hearthline.protocol.genesis import Job, compute_pool_id, decode_genesis

GENESIS_FILE = "genesis.json"
CONFIG_FILE = "pool.toml"
SECRET_FILE = "secret"
PUBLIC_DIRECTORY = "public"
HELD_OUT_DIRECTORY = "held-out"
CORPUS_DIRECTORY = "corpus"
CHAT_TEMPLATE_FILE = f"{CORPUS_DIRECTORY}/chat_template.jinja"
DATA_LOCK_FILE = "data.lock"
CONFIG_LOCK_FILE = "config.lock"
NODES_DIRECTORY = "nodes"
# The second is for a node's other keys, which a restore puts beside the one that it uses.
KEY_PATTERNS = (f"{NODES_DIRECTORY}/*/key", f"{NODES_DIRECTORY}/*/key-{'[0-9a-f]' * 16}")
JOINED_DIRECTORY = "joined"
TOKENS_DIRECTORY = "tokens"
UNSTARTED_FILE = "unstarted"  # from `init` until a coordinator first reads pool.toml


def read_secret(path: Path) -> bytes:
    """Return the pool secret in the file at `path`."""
    try:
        return bytes.fromhex(path.read_text(encoding="utf-8-sig"))
    except (OSError, ValueError) as error:
        raise HearthlineError(f"cannot read the pool secret {path}: {error}") from error


class PoolDirectory:
    """A pool's genesis record, configuration, secret and data files."""

    def __init__(self, path: Path, *, secret_path: Path | None = None) -> None:
        self.path = path.absolute()
        self.config_path = self.path / CONFIG_FILE
        self.public_directory = self.path / PUBLIC_DIRECTORY
        self.held_out_directory = self.path / HELD_OUT_DIRECTORY
        self._secret_path = secret_path or self.path / SECRET_FILE
        genesis_path = self.path / GENESIS_FILE
        if not genesis_path.is_file():
            raise HearthlineError(
                f"{path} is not a pool directory: it has no {GENESIS_FILE}; "
                "create one with `hearthline init`"
            )
        self.genesis_json = genesis_path.read_bytes()
        try:
            self.genesis = decode_genesis(self.genesis_json)
        except msgspec.DecodeError as error:
            raise HearthlineError(
                f"{genesis_path} is corrupt or has an unsupported format version: {error}"
            ) from error
        self.pool_id = compute_pool_id(self.genesis_json)

    @cached_property
    def first_job(self) -> Job:
        """Job 1, without its known answers."""
        return self.genesis.build_first_job()

    @cached_property
    def config(self) -> PoolConfig:
        """The content of pool.toml at the time of the first access."""
        return read_config(self.config_path)

    @cached_property
    def secret(self) -> bytes:
        """The secret from which seeds, the signing key and the operator token derive."""
        secret = read_secret(path := self._secret_path)
        if get_public_key(derive_signing_key(secret)) != self.genesis.pool_key:
            raise HearthlineError(f"{path} does not match pool_key in {GENESIS_FILE}")
        return secret

    @cached_property
    def signing_key(self) -> SigningKey:
        """The key that signs receipts and headers."""
        return derive_signing_key(self.secret)

    @cached_property
    def operator_token(self) -> str:
        """The bearer token of operator commands and of requests between coordinators."""
        return derive_seed(self.secret, "operator-token")

    def get_storage_token(self, name: str) -> str:
        """Return the token of storage node `name`: from its token file, or else from the secret."""
        path = self.path / TOKENS_DIRECTORY / name
        if path.exists():
            try:
                return bytes.fromhex(path.read_text(encoding="utf-8-sig")).hex()
            except (OSError, ValueError) as error:
                raise HearthlineError(f"cannot read the storage token {path}: {error}") from error
        node = self.config.get_storage_config(name)
        if not (self.path / SECRET_FILE).exists():
            raise HearthlineError(
                f"{path} does not exist; start the node with --join and a `pool join-token`"
            )
        return derive_storage_token(self.secret, name, node.token_version)

    def get_node_directory(self, name: str) -> Path:
        """Return the default data directory of node `name`. It may not exist yet."""
        return self.path / NODES_DIRECTORY / name

    def get_joined_marker(self, name: str) -> Path:
        """Return the file that keeps `up` from starting node `name`, which runs elsewhere."""
        return self.path / JOINED_DIRECTORY / name

    def list_node_names(self, prefix: str) -> list[str]:
        """Return the names `prefix`-N of the node directories that hold a key, ordered by N."""
        names = [path.parent.name for path in self.path.glob(f"{NODES_DIRECTORY}/{prefix}-*/key")]
        return sorted(names, key=lambda name: (len(name), name))
