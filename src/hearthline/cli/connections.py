"""Runs a command's asynchronous operation against a running pool."""

from collections.abc import Awaitable, Callable
from contextlib import AbstractContextManager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from hearthline.cli.options import parse_pool_id, split_urls

if TYPE_CHECKING:
    from hearthline.client.coordinator import CoordinatorClient
    from hearthline.operations.connection import PoolClients
    from hearthline.pool.directory import PoolDirectory

ResultT = TypeVar("ResultT")


def query_pool(
    url: str, timeout_s: float, query: Callable[["CoordinatorClient"], Awaitable[ResultT]]
) -> ResultT:
    """Return the result of `query` on a client of the coordinators at `url`."""
    import asyncio

    from hearthline.client.coordinator import CoordinatorClient

    async def run_query() -> ResultT:
        async with CoordinatorClient(split_urls(url), timeout_s=timeout_s) as client:
            return await query(client)

    return asyncio.run(run_query())


def run_connected(
    url: str,
    pool_id: str | None,
    timeout_s: float,
    operation: Callable[["PoolClients"], Awaitable[ResultT]],
) -> ResultT:
    """Return the result of `operation` on a connection to the pool at `url`."""
    import asyncio

    from hearthline.operations.connection import connect_pool

    urls, pool_id = split_urls(url), parse_pool_id(pool_id)

    async def run_operation() -> ResultT:
        async with connect_pool(urls, pool_id=pool_id, timeout_s=timeout_s) as connection:
            return await operation(connection)

    return asyncio.run(run_operation())


def lock_config(pool_path: Path) -> AbstractContextManager[object]:
    """Wait until no other command changes pool.toml, and exclude them until the context ends."""
    from hearthline.pool.directory import CONFIG_LOCK_FILE, PoolDirectory
    from hearthline.pool.files import acquire_lock

    return acquire_lock(PoolDirectory(pool_path).path / CONFIG_LOCK_FILE)


def change_config(
    pool_path: Path,
    operation: Callable[["PoolClients", "PoolDirectory"], Awaitable[ResultT]],
    edit_unstarted_pool: Callable[["PoolDirectory"], ResultT] | None = None,
) -> ResultT:
    """Call `run_as_operator` under `lock_config`, once pool.toml has the joined coordinators.

    Before the pool's first start, call `edit_unstarted_pool` instead, if it is given.
    """
    import asyncio

    from hearthline.operations.first_start import is_never_started
    from hearthline.operations.join_tokens import update_coordinators
    from hearthline.pool.directory import UNSTARTED_FILE, PoolDirectory

    async def run_operation(connection: "PoolClients", pool: PoolDirectory) -> ResultT:
        await connection.coordinator.expire_pending_requests()
        await update_coordinators(connection, pool)
        return await operation(connection, pool)

    with lock_config(pool_path):
        if edit_unstarted_pool and asyncio.run(is_never_started(pool := PoolDirectory(pool_path))):
            result = edit_unstarted_pool(pool)
            if not (pool.path / UNSTARTED_FILE).exists():  # a coordinator has started meanwhile
                run_as_operator(pool_path, run_operation)
            return result
        return run_as_operator(pool_path, run_operation)


def run_as_operator(
    pool_path: Path, operation: Callable[["PoolClients", "PoolDirectory"], Awaitable[ResultT]]
) -> ResultT:
    """Return the result of `operation` on the running pool whose directory is `pool_path`."""
    import asyncio

    from hearthline.operations.connection import connect_operator
    from hearthline.operations.observations import record_observations
    from hearthline.pool.directory import PoolDirectory

    pool = PoolDirectory(pool_path)

    async def run_operation() -> ResultT:
        async with connect_operator(pool) as connection:
            result = await operation(connection, pool)
            with suppress(OSError):  # the directory may be read-only
                await record_observations(connection, pool)
            return result

    return asyncio.run(run_operation())
