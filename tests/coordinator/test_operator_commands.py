"""An operator's command takes effect whole or not at all, also when two run at once."""

import asyncio
import shutil
import threading

import pytest
from msgspec.structs import replace

from hearthline.cli.pool import set_parameters
from hearthline.operations.administration import (
    apply_assignments,
    apply_config,
    apply_storage_nodes,
)
from hearthline.operations.connection import PoolClients, connect_operator
from hearthline.operations.settlement import settle_vested_rewards
from hearthline.operations.storage_tokens import rotate_storage_token
from hearthline.pool.config import read_config
from hearthline.pool.config_editing import write_parameters, write_token_version
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.errors import RefusedError
from tests.coordinator.test_settlements import set_addresses


def copy_pool_directory(pool, path):
    shutil.copytree(pool.path, path, ignore=shutil.ignore_patterns("nodes", "logs"))
    return PoolDirectory(path)


async def run_with_equal_reads(pools, operations):
    """Return each operation's result or refusal. All read the pool before any logs an entry."""
    barrier = asyncio.Barrier(len(pools))

    class WaitingClients(PoolClients):
        async def append_entry(self, entry):
            await barrier.wait()
            await super().append_entry(entry)

    async def run_operation(pool, operation):
        async with connect_operator(pool, timeout_s=240) as connection:
            try:
                return await operation(WaitingClients(*connection), pool)
            except RefusedError as error:
                return error

    return await asyncio.gather(*map(run_operation, pools, operations))


async def test_simultaneous_set_commands_in_one_directory_all_apply(cluster):
    names = ("plateau_rounds", "retention_rounds", "max_rounds", "round_reward")
    barrier = threading.Barrier(len(names))

    def set_parameter(name, value):
        barrier.wait()
        set_parameters(cluster.pool.path, [f"{name}={value}"])

    for value in range(1000, 1005):
        await asyncio.gather(*(asyncio.to_thread(set_parameter, name, value) for name in names))
        written = read_config(cluster.pool.config_path).parameters
        for parameters in (await cluster.client.get_parameters(), written):
            assert [getattr(parameters, name) for name in names] == [value] * len(names)


async def test_simultaneous_set_commands_in_two_directories_lose_no_change(cluster, tmp_path):
    pools = [cluster.pool, copy_pool_directory(cluster.pool, tmp_path / "copy")]
    names = ("total_budget", "max_rounds")
    operations = [
        lambda *items, name=name: apply_assignments(*items, [f"{name}=7"]) for name in names
    ]
    results = await run_with_equal_reads(pools, operations)
    expected = [0 if isinstance(result, RefusedError) else 7 for result in results]
    logged = await cluster.client.get_parameters()
    assert [getattr(logged, name) for name in names] == expected != [0, 0]
    for pool, name, value in zip(pools, names, expected, strict=True):
        assert getattr(read_config(pool.config_path).parameters, name) == value


async def test_simultaneous_change_of_the_storage_nodes_is_refused(cluster):
    async with connect_operator(cluster.pool, timeout_s=240) as outdated:
        async with connect_operator(cluster.pool, timeout_s=240) as connection:
            (node,) = connection.info.storage_nodes
            await apply_storage_nodes(connection, [node := replace(node, site="east")])
        text = cluster.pool.config_path.read_text()
        with pytest.raises(RefusedError, match="repeat this one"):
            await rotate_storage_token(outdated, cluster.pool, node.name)
    assert (await cluster.client.get_pool()).storage_nodes == (node,)
    assert cluster.pool.config_path.read_text() == text


async def test_refused_set_leaves_the_file_unchanged(cluster):
    text = cluster.pool.config_path.read_text()
    async with connect_operator(cluster.pool, timeout_s=240) as connection:
        with pytest.raises(RefusedError, match="has not opened"):
            await apply_assignments(
                connection, cluster.pool, ["max_rounds=3", "last_waived_round=4"]
            )
    assert cluster.pool.config_path.read_text() == text


async def test_refused_apply_leaves_the_storage_nodes_unchanged(cluster):
    write_parameters(cluster.pool.config_path, ["last_waived_round=4"])
    write_token_version(cluster.pool.config_path, "storage-0", 9)
    async with connect_operator(pool := PoolDirectory(cluster.pool.path), 240) as connection:
        with pytest.raises(RefusedError, match="has not opened"):
            await apply_config(connection, pool)
    assert (await cluster.client.get_pool()).storage_nodes == connection.info.storage_nodes


async def test_only_one_of_two_directories_is_told_to_pay_a_settlement(cluster, tmp_path):
    await set_addresses(cluster, cluster.validator_keys)
    await cluster.run_round(2)
    pools = [cluster.pool, copy_pool_directory(cluster.pool, tmp_path / "copy")]
    results = await run_with_equal_reads(
        pools, [lambda *items: settle_vested_rewards(*items, 0)] * 2
    )
    assert sorted(result.is_new for result in results) == [False, True]
    assert results[0].settlement == results[1].settlement
