"""The versioned list of coordinators. The log orders its changes, and pool.toml caches it."""

import msgspec
from msgspec.structs import replace

from hearthline.pool.config import CoordinatorConfig, PoolConfig
from hearthline.protocol.membership import Membership


class CoordinatorList(msgspec.Struct, frozen=True):
    """A higher `version` replaces a lower one. An edit of pool.toml keeps the version."""

    version: int
    nodes: tuple[CoordinatorConfig, ...]

    @classmethod
    def from_config(cls, config: PoolConfig) -> "CoordinatorList":
        """Return the list in `config`."""
        return cls(config.coordinators_version or 0, config.coordinators)

    @classmethod
    def from_log(cls, membership: Membership) -> "CoordinatorList":
        """Return the logged list, which is empty at version 0."""
        text = membership.coordinators_json
        nodes = msgspec.json.decode(text, type=tuple[CoordinatorConfig, ...])
        return cls(membership.coordinators_version, nodes)

    def update_config(self, config: PoolConfig) -> PoolConfig:
        """Return `config` with this list, unless its own is as recent."""
        if self.version <= (config.coordinators_version or 0):
            return config
        nodes = self.merge_nodes(config)
        return replace(config, coordinators=nodes, coordinators_version=self.version)

    def merge_nodes(self, config: PoolConfig) -> tuple[CoordinatorConfig, ...]:
        """Return `nodes` with the bind addresses of `config`, which a machine may have edited."""
        tables = {(item.name, item.url, item.internal_url): item for item in config.coordinators}

        def merge_node(node: CoordinatorConfig) -> CoordinatorConfig:
            table = tables.get((node.name, node.url, node.internal_url), node)
            return replace(node, listen=table.listen, internal_listen=table.internal_listen)

        return tuple(map(merge_node, self.nodes))
