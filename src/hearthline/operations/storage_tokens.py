"""The files of a storage machine, which hold its own token and no other secret."""

import os
from pathlib import Path

from msgspec.structs import replace

from hearthline.operations.administration import apply_storage_nodes
from hearthline.operations.backup import STORE_PATTERN
from hearthline.operations.connection import PoolClients
from hearthline.pool import directory as layout
from hearthline.pool.config import get_configured_name, read_config
from hearthline.pool.config_editing import write_token_version
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import copy_file, write_atomically
from hearthline.pool.tls import read_certificates_pem
from hearthline.protocol.crypto import derive_storage_token
from hearthline.protocol.errors import HearthlineError


def write_storage_files(pool: PoolDirectory, name: str, path: Path) -> None:
    """Create or update, at `path`, the pool directory of the machine of storage node `name`."""
    node = pool.config.get_storage_config(name)
    if (path / layout.SECRET_FILE).exists():
        raise HearthlineError(f"{path} holds a pool secret; choose another directory")
    if (path / layout.GENESIS_FILE).exists() and PoolDirectory(path).pool_id != pool.pool_id:
        raise HearthlineError(f"{path} holds another pool than {pool.pool_id}")
    config_path = path / layout.CONFIG_FILE
    has_object_store = config_path.exists() and read_config(config_path).object_store
    if has_object_store and not pool.config.object_store:
        raise HearthlineError(
            f"copy [object_store] from {config_path} to {pool.config_path} first; without it, the "
            "node would not serve its archived updates"
        )
    _copy_authority(pool, path)
    for source in pool.public_directory.glob(STORE_PATTERN):
        if not (target := path / layout.PUBLIC_DIRECTORY / source.name).exists():
            copy_file(source, target)
    for process in node.list_processes():
        token = derive_storage_token(pool.secret, process.name, node.token_version)
        write_atomically(
            path / layout.TOKENS_DIRECTORY / process.name, f"{token}\n".encode(), 0o600
        )
    for file_name in (layout.CONFIG_FILE, layout.GENESIS_FILE):
        copy_file(pool.path / file_name, path / file_name)


def _copy_authority(pool: PoolDirectory, path: Path) -> None:
    """Copy the certificates of a `ca_file` inside `pool`, without any private key in that file."""
    if not pool.config.ca_file:
        return
    relative_path = Path(os.path.relpath(pool.config.ca_file, pool.path))
    if ".." not in relative_path.parts:
        write_atomically(path / relative_path, read_certificates_pem(pool.config.ca_file))


async def rotate_storage_token(connection: PoolClients, pool: PoolDirectory, name: str) -> int:
    """Revoke the token of storage node `name`, and return the version of its new one."""
    nodes = {node.name: node for node in connection.info.storage_nodes}
    if name not in (names := dict.fromkeys(map(get_configured_name, nodes.values()))):
        raise HearthlineError(f"the pool has no storage node {name!r}; it has {', '.join(names)}")
    version = max(nodes[name].token_version + 1, await fetch_unused_token_version(connection))
    for node in connection.info.storage_nodes:
        if get_configured_name(node) == name:
            nodes[node.name] = replace(node, token_version=version)
    await apply_storage_nodes(connection, list(nodes.values()))
    write_token_version(pool.config_path, name, version)
    return version


async def fetch_unused_token_version(connection: PoolClients) -> int:
    """Return a token version that no node has had, not even a removed one of the same name."""
    return (await connection.coordinator.get_status()).storage_version
