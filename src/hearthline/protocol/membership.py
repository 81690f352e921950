"""The logged list of coordinators, and the grants with which machines join."""

from collections.abc import Callable, Sequence

import msgspec

from hearthline.protocol import entries
from hearthline.protocol.crypto import PublicKey
from hearthline.protocol.entries import JoinGrant
from hearthline.protocol.errors import ErrorCode, Refusal
from hearthline.protocol.genesis import StorageNode

_UNKNOWN_TOKEN = Refusal(
    ErrorCode.UNAUTHORIZED,
    "the pool does not know this join token: it is mistyped, has expired, or was revoked or "
    "replaced by a newer one",
)


class Membership(msgspec.Struct):
    """Until `coordinators_version` is above 0, only pool.toml lists the coordinators."""

    coordinators_version: int = 0
    coordinators_json: str = "[]"
    grants: dict[str, JoinGrant] = {}  # by node name

    def set_coordinators(self, entry: entries.SetCoordinators) -> Refusal | None:
        """Of two changes that derive from one version, only the first applies."""
        if entry.version <= self.coordinators_version:
            message = "another command changed the coordinators first; repeat this one"
            return Refusal(ErrorCode.STALE_SEQUENCE_NUMBER, message)
        self.coordinators_version, self.coordinators_json = entry.version, entry.coordinators_json
        return None

    def set_grant(self, entry: entries.SetJoinGrant) -> None:
        """Replace the grant of one node, and drop the expired grants."""
        self.grants = {
            name: grant
            for name, grant in self.grants.items()
            if name != entry.name and grant.expiry_unix_s > entry.unix_time_s
        }
        if entry.grant is not None:
            self.grants[entry.name] = entry.grant

    def find_grant(self, token_key: PublicKey, recipient_key: PublicKey) -> JoinGrant | Refusal:
        """Return the grant of a token, unless another machine has used it."""
        grant = next((item for item in self.grants.values() if item.token_key == token_key), None)
        if grant is not None and grant.recipient_key not in (None, recipient_key):
            message = f"the join token of {grant.name} was already used from another directory"
            return Refusal(ErrorCode.UNAUTHORIZED, message)
        return grant or _UNKNOWN_TOKEN

    def redeem_grant(
        self,
        entry: entries.RedeemJoinGrant,
        apply_change: Callable[[entries.SetCoordinators | entries.SetStorageNodes], Refusal | None],
    ) -> Refusal | None:
        """Use up a grant. A repetition by the same recipient changes nothing."""
        grant = self.find_grant(entry.token_key, entry.recipient_key)
        if isinstance(grant, Refusal):
            return grant
        if grant.recipient_key is None and entry.change and apply_change(entry.change):
            return Refusal(ErrorCode.UNAVAILABLE, "the pool's nodes have just changed; retry")
        self.grants[grant.name] = msgspec.structs.replace(grant, recipient_key=entry.recipient_key)
        return None

    def revoke_storage_grants(
        self, previous: Sequence[StorageNode], nodes: Sequence[StorageNode]
    ) -> None:
        """Drop the grants of the nodes that are removed, or whose tokens are rotated."""
        versions = {node.name: node.token_version for node in nodes}
        for node in previous:
            if versions.get(node.name) != node.token_version:
                self.grants.pop(node.name, None)
