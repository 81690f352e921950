"""The operator's side of a join: tokens, and changes of the coordinator list."""

import base64
import re
import time
import zlib
from typing import NamedTuple

import msgspec
from nacl.signing import SigningKey

from hearthline.client.joining import COORDINATORS_PATH, JOIN_GRANTS_PATH, CoordinatorChange
from hearthline.client.wire import Accepted
from hearthline.operations.connection import PoolClients
from hearthline.pool.config import CoordinatorConfig, StorageConfig, convert_config
from hearthline.pool.config_editing import read_config_with_node, write_coordinators
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.directory import PoolDirectory
from hearthline.pool.files import write_atomically
from hearthline.pool.toml_file import read_table
from hearthline.protocol.crypto import Digest, get_public_key
from hearthline.protocol.entries import JoinGrant, NodeRole, SetJoinGrant
from hearthline.protocol.errors import HearthlineError

_TOKEN_PREFIX = "hearthline-join-"


class JoinToken(NamedTuple):
    """With `pool_id`, the machine authenticates the pool; with `signing_key`, itself."""

    pool_id: Digest
    signing_key: SigningKey

    def encode_text(self) -> str:
        """Return the value of `--token`."""
        data = bytes.fromhex(self.pool_id) + bytes(self.signing_key)
        return _TOKEN_PREFIX + base64.urlsafe_b64encode(data).decode().rstrip("=")


def parse_join_token(text: str) -> JoinToken:
    """Return the token that `JoinToken.encode_text` gave as `text`."""
    if not (match := re.fullmatch(f"{_TOKEN_PREFIX}([A-Za-z0-9_-]{{86}})", text.strip())):
        raise HearthlineError(
            f"a join token is {_TOKEN_PREFIX} and 86 further characters; copy the whole token"
        )
    data = base64.urlsafe_b64decode(f"{match[1]}==")
    return JoinToken(data[:32].hex(), SigningKey(data[32:]))


class Invitation(msgspec.Struct, frozen=True):
    """What the machine of node `name` needs to join."""

    name: str
    role: NodeRole
    urls: tuple[str, ...]
    token: str
    expiry_unix_s: int


async def create_join_token(
    connection: PoolClients,
    pool: PoolDirectory,
    name: str,
    lifetime_s: int,
    new_node: CoordinatorConfig | StorageConfig | None = None,
) -> Invitation:
    """Let one machine fetch pool.toml and the credential of node `name`, which is listed then.

    `new_node` has its addresses, if pool.toml lacks them.
    """
    path = pool.config_path  # its TLS paths stay relative
    config = (
        read_config_with_node(path, new_node)
        if new_node
        else convert_config(read_table(path), str(path))
    )
    roles: dict[str, NodeRole] = {node.name: "storage" for node in config.storage}
    roles |= {node.name: "coordinator" for node in config.coordinators}
    if name not in roles:
        raise HearthlineError(
            f"the pool has no node {name!r}; it has {', '.join(roles)}. For a new one, run "
            "`pool add-storage` or `pool add-coordinator` with --join-token"
        )
    token, now_s = JoinToken(pool.pool_id, SigningKey.generate()), int(time.time())
    config = msgspec.structs.replace(config, removed_storage=None)
    data, token_key = msgspec.msgpack.encode(config), get_public_key(token.signing_key)
    grant = JoinGrant(name, roles[name], token_key, now_s + lifetime_s, zlib.compress(data))
    await connection.coordinator.send_change(
        JOIN_GRANTS_PATH, Accepted, SetJoinGrant(name, grant, now_s)
    )
    write_atomically(pool.get_joined_marker(name), b"")
    urls = connection.info.coordinator_urls
    return Invitation(name, grant.role, urls, token.encode_text(), grant.expiry_unix_s)


async def revoke_join_token(connection: PoolClients, name: str) -> None:
    """Revoke the join token of node `name`, if it has one."""
    entry = SetJoinGrant(name, None, int(time.time()))
    await connection.coordinator.send_change(JOIN_GRANTS_PATH, Accepted, entry)


async def update_coordinators(
    connection: PoolClients, pool: PoolDirectory, change: CoordinatorChange | None = None
) -> None:
    """Log any `change`, and bring pool.toml and `pool.config` to the pool's coordinators."""
    if len(pool.config.coordinators) > 1:
        client = connection.coordinator
        send = client.send_change if change else client.send_request
        nodes = await send(COORDINATORS_PATH, CoordinatorList, change)
        write_coordinators(pool.config_path, nodes)
        pool.config = nodes.update_config(pool.config)
