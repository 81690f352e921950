"""Known issues of storage nodes."""

import asyncio

import pytest

from tests.support.storage_cluster import run_cluster, wait_until


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a restore has its own holders")
async def test_restore_of_an_intact_update_adds_no_lasting_copy(tmp_path):
    async with run_cluster(tmp_path, storage_count=6) as cluster:
        submissions = await cluster.reveal_before_seal(8)
        await cluster.finish_round()
        for item in submissions:
            path = f"/v1/blobs/{item.blob.digest}?round_number={cluster.round_number}"
            path += f"&worker={item.reveal.key}"
            await cluster.put_message(cluster.rank_nodes(item.blob)[0], path, None, item.data)

        async def are_repairs_finished():
            reads = (
                cluster.read_metric(name, "hearthline_storage_repairs") for name in cluster.names
            )
            return not any(await asyncio.gather(*reads))

        await wait_until(are_repairs_finished)
        assert {len(cluster.list_holders(item.blob)) for item in submissions} == {3}
