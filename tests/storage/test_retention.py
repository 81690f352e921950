"""Which parameters and which rounds make nodes delete or copy updates."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.entries import SetParameters, SkipRounds
from tests.support.storage_cluster import PARAMETERS, wait_until


async def run_round(cluster, **overrides):
    (submission,) = await cluster.reveal_before_seal(1, **overrides)
    await cluster.finish_round()
    return submission.blob


async def wait_for_repairs(cluster):
    """Wait until the nodes have finished a pass of repairs, which retention precedes."""

    async def is_repaired(name):
        health = await cluster.client.send_request(name, "GET", "/healthz", dict)
        return health["phase"] == "final" and not health["pending_repair_count"]

    async def are_all_repaired():
        return all(await asyncio.gather(*map(is_repaired, cluster.names)))

    await wait_until(are_all_repaired)


@pytest.mark.parametrize("setting", ["retention_rounds", "replica_count"])
async def test_setting_deletes_nothing_until_a_round_opens_with_it(cluster, setting):
    blob = await run_round(cluster)
    await run_round(cluster)
    await cluster.coordinator.append_entries([SetParameters(replace(PARAMETERS, **{setting: 1}))])
    for name in cluster.names:
        cluster.processes.restart_node(name)
    await cluster.wait_until_healthy(*cluster.names)
    await wait_for_repairs(cluster)
    assert len(cluster.list_holders(blob)) == 3
    await run_round(cluster, **{setting: 1})
    await wait_until(lambda: len(cluster.list_holders(blob)) == (setting == "replica_count"))


async def test_rounds_that_a_restore_skipped_do_not_count_as_age(single_node_cluster):
    cluster = single_node_cluster
    blob = await run_round(cluster, retention_rounds=2)
    cluster.round_number += 3
    await cluster.coordinator.append_entries([SkipRounds(cluster.round_number + 1)])
    await run_round(cluster, retention_rounds=2)
    await wait_for_repairs(cluster)
    assert cluster.list_holders(blob)
    await run_round(cluster, retention_rounds=2)
    await wait_until(lambda: not cluster.list_holders(blob))


async def test_raised_replica_count_applies_to_older_updates(cluster):
    blob = await run_round(cluster, replica_count=1)
    await wait_for_repairs(cluster)
    assert len(cluster.list_holders(blob)) == 1
    await run_round(cluster)
    await wait_for_repairs(cluster)
    assert len(cluster.list_holders(blob)) == 3
