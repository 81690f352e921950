"""The list of coordinators that a running coordinator uses."""

import logging
from collections.abc import Callable, Sequence

from hearthline.pool.config import CoordinatorConfig
from hearthline.pool.coordinator_list import CoordinatorList
from hearthline.pool.directory import PoolDirectory

_Listener = Callable[[Sequence[CoordinatorConfig]], None]

_logger = logging.getLogger(__name__)


class Roster:
    """Keeps `pool.config` at the latest list from the log or from another supervisor.

    A coordinator that was down during a change cannot read the log until a recovery has run, and
    that needs equal lists. So supervisors pass their lists on too.
    """

    def __init__(self, pool: PoolDirectory, own_name: str) -> None:
        self.current = CoordinatorList.from_config(pool.config)
        self._offered_version = self.current.version  # the highest so far, adopted or not
        self._listeners: list[_Listener] = []
        self._pool = pool
        self._own_name = own_name

    def add_listener(self, listener: _Listener) -> None:
        """Call `listener` with the current coordinators, and after each change."""
        self._listeners.append(listener)
        listener(self.current.nodes)

    def offer_list(self, offered: CoordinatorList) -> None:
        """Adopt `offered` if it is later. A removed coordinator serves on with its last list."""
        if offered.version <= self._offered_version or len(self.current.nodes) == 1:
            return
        self._offered_version, names = offered.version, [node.name for node in offered.nodes]
        if self._own_name not in names:
            _logger.warning(
                "the pool no longer lists %s; stop it once another coordinator has logged "
                "`removed etcd member`",
                self._own_name,
            )
            return
        try:
            self._pool.config = offered.update_config(self._pool.config)
        except ValueError as error:
            _logger.error("pool.toml does not allow the coordinators %s: %s", names, error)
            return
        self.current = offered
        for listener in self._listeners:
            listener(offered.nodes)
        _logger.info("the coordinators are now %s", ", ".join(names))
