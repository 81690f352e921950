"""The messages with which the operator changes the nodes, and with which a machine joins."""

from typing import ClassVar

import msgspec

from hearthline.pool.config import CoordinatorConfig, PoolConfig
from hearthline.protocol.crypto import Digest, PublicKey, Signable
from hearthline.protocol.entries import NodeRole

JOIN_PATH = "/v1/joins"
JOIN_GRANTS_PATH = "/internal/v1/join-grants"
COORDINATORS_PATH = "/internal/v1/coordinators"


class CoordinatorChange(msgspec.Struct, frozen=True):
    """List the coordinator `name` as `node`, or remove it if that is None."""

    name: str
    node: CoordinatorConfig | None


class JoinRequest(Signable, frozen=True):
    """Signed with the key in the join token, which itself is never sent."""

    domain: ClassVar[str] = "join-request"
    role: NodeRole
    recipient_key: PublicKey  # of the joining directory
    nonce: Digest
    is_dry_run: bool  # returns no credential, and leaves the token unused


class JoinResponse(Signable, frozen=True):
    """Signed with the pool key."""

    domain: ClassVar[str] = "join-response"
    request: JoinRequest
    sealed_files: bytes  # a sealed box for `request.recipient_key`


class JoinFiles(msgspec.Struct, frozen=True):
    """The content of `JoinResponse.sealed_files`."""

    name: str
    config: PoolConfig
    secret: bytes | None = None  # only for a coordinator
    storage_tokens: dict[str, str] = {}  # only for a storage node, by process name
