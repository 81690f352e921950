"""Changes to a pool that has never run, which takes all its settings from pool.toml."""

from collections.abc import Sequence

from hearthline.client.sessions import create_session, is_node_running
from hearthline.operations.administration import (
    Change,
    check_new_parameters,
    list_parameter_changes,
)
from hearthline.pool.config import is_loopback_url
from hearthline.pool.config_editing import override_parameters, write_parameters
from hearthline.pool.directory import UNSTARTED_FILE, PoolDirectory
from hearthline.protocol.errors import HearthlineError


async def is_never_started(pool: PoolDirectory) -> bool:
    """Return whether `pool` has no log yet. Only a pool on this machine can show that."""
    urls = list(filter(is_loopback_url, pool.config.coordinator_urls))
    if not (urls and (pool.path / UNSTARTED_FILE).exists()):
        return False
    async with create_session(pool.config.ca_file) as session:  # it may run from a copy
        return not any([await is_node_running(session, url) for url in urls])


def write_initial_parameters(pool: PoolDirectory, assignments: Sequence[str]) -> list[Change]:
    """Apply the NAME=VALUE `assignments` to pool.toml, and return the changes."""
    previous = pool.config.parameters
    parameters = override_parameters(previous, assignments)
    check_new_parameters(previous, parameters)
    if number := parameters.last_waived_round:
        raise HearthlineError(f"last_waived_round ({number}) has not opened")
    write_parameters(pool.config_path, assignments)
    return list_parameter_changes(previous, parameters)
