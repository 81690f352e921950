"""Tells whose bearer token a request carries."""

from aiohttp import web

from hearthline.coordinator.replica import Replica
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.crypto import Digest, compute_digest, derive_storage_token
from hearthline.protocol.genesis import StorageNode

OPERATOR = ""  # the principal of the operator token; no storage node has this name

_HEADER_DIGEST = web.RequestKey("header_digest", str)


class TokenTable:
    """The operator token, and the current token of each storage node in the log."""

    def __init__(self, pool: PoolDirectory, replica: Replica) -> None:
        self._pool = pool
        self._replica = replica
        self._nodes: tuple[StorageNode, ...] | None = None
        self._principals: dict[Digest, str] = {}  # by digest, so that timing reveals no token

    def find_principal(self, request: web.Request) -> str | None:
        """Return `OPERATOR` or a storage node's name; None without a valid token."""
        header = request.headers.get("Authorization")
        if header is None or not header.isascii():
            return None
        if (nodes := self._replica.machine.pool.storage_nodes) is not self._nodes:
            tokens = {
                node.name: derive_storage_token(self._pool.secret, node.name, node.token_version)
                for node in nodes
            }
            tokens[OPERATOR] = self._pool.operator_token
            self._nodes = nodes
            self._principals = {
                compute_digest(f"Bearer {token}".encode()): name for name, token in tokens.items()
            }
        if (digest := request.get(_HEADER_DIGEST)) is None:  # once for all calls of a stream
            digest = request[_HEADER_DIGEST] = compute_digest(header.encode())
        return self._principals.get(digest)
