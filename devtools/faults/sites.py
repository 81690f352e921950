"""Which site each node of a run is in, and which links a fault of a site cuts."""

from hearthline.bench.plan import RunPlan
from hearthline.bench.scenario import Action
from hearthline.pool.config import PoolConfig


class Sites:
    """Deals the coordinators, the storage nodes and the honest validators over the sites.

    Workers are in no site, and with one site, no node is.
    """

    def __init__(self, plan: RunPlan, config: PoolConfig) -> None:
        self._count = plan.scenario.sites
        roles = (
            [node.name for node in config.coordinators],
            [node.name for node in config.storage],
            [plan.get_validator_name(index, 1) for index in range(plan.honest_validator_count)],
        )
        self._indexes = {
            name: index % self._count
            for names in roles
            for index, name in enumerate(names)
            if self._count > 1
        }

    @property
    def node_names(self) -> list[str]:
        """The nodes that are in a site."""
        return list(self._indexes)

    def get_site(self, name: str) -> str:
        """Return the name of the site of node `name`, or "" if it has none."""
        return f"site-{self._indexes[name]}" if name in self._indexes else ""

    def list_affected_nodes(self, action: Action, target: str) -> list[str]:
        """Return the nodes that `action` cuts off in the site of `target`, or in its pair."""
        index = self._indexes[target]
        indexes = {index, (index + 1) % self._count} if action == "cut_site_pair" else {index}
        return [
            name
            for name in self._indexes
            if self._indexes[name] in indexes
            and (action == "isolate_site" or not name.startswith("coordinator"))
        ]

    def is_cut(self, action: Action, target: str, source: str, destination: str) -> bool:
        """Return whether `action` on the site of `target` drops packets between the two nodes."""
        ends, names = {source, destination}, set(self.list_affected_nodes(action, target))
        if self.get_site(source) == self.get_site(destination) or not ends & names:
            return False
        if action == "cut_site_pair":
            return ends <= names
        return action == "isolate_site" or all(
            name in self._indexes and not name.startswith("coordinator") for name in ends
        )
