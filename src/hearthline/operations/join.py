"""The machine's side of a join. Every step can be repeated after an interruption."""

import asyncio
import logging
import secrets
from collections.abc import Sequence
from pathlib import Path

import msgspec
from msgspec.structs import replace
from nacl.public import SealedBox
from nacl.signing import SigningKey

from hearthline.client.accounts import fetch_optional
from hearthline.client.authentication import fetch_authentic_pool
from hearthline.client.coordinator import CoordinatorClient
from hearthline.client.joining import JOIN_PATH, JoinFiles, JoinRequest, JoinResponse
from hearthline.client.sessions import create_session
from hearthline.client.storage import StorageClient
from hearthline.coordinator.replication.etcd_process import find_binary, get_listen_url
from hearthline.operations.join_tokens import JoinToken
from hearthline.pool import directory as layout
from hearthline.pool.config import PoolConfig, convert_config, write_config
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import lock_file, write_atomically
from hearthline.pool.keys import load_or_create_key
from hearthline.pool.tls import check_validity_period
from hearthline.pool.toml_file import read_table
from hearthline.protocol.crypto import Signed, get_public_key, is_signature_valid, sign_message
from hearthline.protocol.entries import NodeRole
from hearthline.protocol.errors import HearthlineError, RefusedError
from hearthline.protocol.genesis import BlobRef
from hearthline.protocol.records import PoolInfo
from hearthline.timing import BULK_TIMEOUT_S

_JOIN_DIRECTORY = "join"  # the recipient key, and the node's name for each finished join
_CA_FILE = "tls/ca.pem"

_logger = logging.getLogger(__name__)


async def join_machine(
    path: Path,
    role: NodeRole,
    urls: Sequence[str],
    token: JoinToken,
    expected_name: str | None = None,
    timeout_s: float = BULK_TIMEOUT_S,
) -> str:
    """Write the pool directory `path` of the node of `token`, and return the node's name.

    After a finished join, this sends no request, so the same command restarts the node.
    """
    record_path = path / _JOIN_DIRECTORY / f"{role}-{get_public_key(token.signing_key)}"
    if record_path.exists():
        return _check_name(record_path.read_text(), expected_name)
    _check_directory(path, token)
    ca_file = path / _CA_FILE if (path / _CA_FILE).exists() else None
    async with create_session(ca_file) as session:
        client = CoordinatorClient(urls, session=session, timeout_s=timeout_s)
        if (info := await fetch_optional(client.get_pool())) is None:
            raise HearthlineError(
                f"{', '.join(urls)} is no coordinator; --join needs a coordinator's URL"
            )
        if (actual_id := info.pool_id) != token.pool_id:
            raise HearthlineError(
                f"{', '.join(urls)} serves pool {actual_id}, but the join token is for pool "
                f"{token.pool_id}; check the URL and the token"
            )
        pool = await fetch_authentic_pool(client, token.pool_id)
        path.mkdir(0o700, parents=True, exist_ok=True)
        key = load_or_create_key(path / _JOIN_DIRECTORY / "key")
        # The node counts as down from its listing until its start, so all slow steps come first.
        files = await _fetch_files(client, pool, token, key, role, is_dry_run=True)
        _check_name(files.name, expected_name)
        _check_machine(path, role, _merge_config(path, files))
        await _check_ports(files)
        if role == "storage":
            storage = StorageClient(pool.storage_nodes, session=session, timeout_s=timeout_s)
            await _download_public_files(storage, pool, path / layout.PUBLIC_DIRECTORY)
        files = await _fetch_files(client, pool, token, key, role, is_dry_run=False)
    async with lock_file(path / layout.CONFIG_LOCK_FILE):
        if files.secret is not None:
            write_atomically(path / layout.SECRET_FILE, f"{files.secret.hex()}\n".encode(), 0o600)
        for name, text in files.storage_tokens.items():
            write_atomically(path / layout.TOKENS_DIRECTORY / name, f"{text}\n".encode(), 0o600)
        write_config(path / layout.CONFIG_FILE, _merge_config(path, files))
        write_atomically(path / layout.GENESIS_FILE, pool.genesis_json.encode())
        write_atomically(record_path, files.name.encode())
    _logger.info("joined pool %s as %s", pool.pool_id, files.name)
    return files.name


def _check_name(name: str, expected_name: str | None) -> str:
    if expected_name not in (None, name):
        raise HearthlineError(f"NAME is {expected_name}, but the join token is that of {name}")
    return name


def _check_directory(path: Path, token: JoinToken) -> None:
    if (path / layout.GENESIS_FILE).exists() and PoolDirectory(path).pool_id != token.pool_id:
        raise HearthlineError(f"{path} holds another pool than {token.pool_id}")
    if (path / layout.SECRET_FILE).exists() and not (path / _JOIN_DIRECTORY).exists():
        raise HearthlineError(
            f"{path} already holds a pool secret, and a join would replace its pool.toml; choose "
            "another directory"
        )


def _check_machine(path: Path, role: NodeRole, config: PoolConfig) -> None:
    """Raise, while the token is unused, for what would keep the node from starting."""
    if config.tls is not None:
        for name in filter(None, msgspec.structs.astuple(config.tls)):
            if not (path / name).is_file():
                raise HearthlineError(f"the pool uses TLS; provide {path / name} and retry")
        check_validity_period(str(path / config.tls.certificate_file))
    if role == "coordinator":
        find_binary(config.etcd.binary)


async def _check_ports(files: JoinFiles) -> None:
    """Raise if this machine cannot bind an address of the node."""
    addresses = []
    for table in files.config.storage:
        if table.name == files.name:
            addresses += [process.listen for process in table.list_processes()]
    for node in files.config.coordinators:
        if node.name == files.name:
            urls = (node.etcd_client_url, node.etcd_peer_url, node.supervisor_url)
            addresses += [node.listen, node.internal_listen]
            addresses += [get_listen_url(url).authority for url in urls if url]
    for address in filter(None, addresses):
        host, _, port = address.rpartition(":")
        try:
            server = await asyncio.get_running_loop().create_server(
                asyncio.Protocol, host.strip("[*]"), int(port), start_serving=False
            )
        except OSError as error:
            raise HearthlineError(f"{files.name} cannot listen on {address}: {error}") from error
        server.close()


async def _fetch_files(
    client: CoordinatorClient,
    pool: PoolInfo,
    token: JoinToken,
    key: SigningKey,
    role: NodeRole,
    *,
    is_dry_run: bool,
) -> JoinFiles:
    request = JoinRequest(role, get_public_key(key), secrets.token_hex(32), is_dry_run)
    message = sign_message(token.signing_key, pool.pool_id, request)
    response = await client.send_request(JOIN_PATH, Signed[JoinResponse], message, is_bulk=True)
    is_signed = response.key == pool.genesis.pool_key and is_signature_valid(pool.pool_id, response)
    if not is_signed or response.body.request != request:
        raise HearthlineError(f"pool {pool.pool_id} has not signed the response; check the URL")
    data = SealedBox(key.to_curve25519_private_key()).decrypt(response.body.sealed_files)
    return msgspec.msgpack.decode(data, type=JoinFiles)


def _merge_config(path: Path, files: JoinFiles) -> PoolConfig:
    """Keep what an existing pool.toml says about this machine and its other storage nodes."""
    if not (config_path := path / layout.CONFIG_FILE).exists():
        return files.config
    old = convert_config(read_table(config_path), str(config_path))
    tables = {table.name: table for table in files.config.storage}
    for table in old.storage:
        if table.name != files.name and (path / layout.TOKENS_DIRECTORY / table.name).exists():
            tables[table.name] = table
    try:
        return replace(
            files.config,
            storage=tuple(tables.values()),
            tls=old.tls if old.tls and files.config.tls else files.config.tls,
            etcd=replace(files.config.etcd, binary=old.etcd.binary),
            object_store=files.config.object_store or old.object_store,
        )
    except ValueError as error:
        raise HearthlineError(f"{config_path} conflicts with the pool: {error}") from error


async def _download_public_files(storage: StorageClient, pool: PoolInfo, directory: Path) -> None:
    """Fetch the files of the genesis record, which every storage node serves from `directory`."""
    directory.mkdir(exist_ok=True)
    for blob in (*pool.first_job.model_blobs, *pool.genesis.data.public_blobs):
        if not (directory / blob.digest).exists():
            _logger.info("downloading public file %s (%.1f MB)", blob.digest, blob.size / 1e6)
            try:
                await storage.download_blob(
                    BlobRef(blob.digest, blob.size), directory / blob.digest
                )
            except RefusedError as error:
                raise RefusedError(
                    error.code,
                    f"no storage node serves public file {blob.digest} ({error.refusal.message}); "
                    "start one, or write this directory with `hearthline pool storage-files`",
                ) from error
