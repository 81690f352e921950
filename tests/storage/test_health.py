"""A node that cannot do its work, or whose blobs lack copies, says so in `/healthz`."""

import asyncio

from hearthline.operations.administration import fetch_seen_round
from tests.support.storage_cluster import wait_until

NODE = "storage-0"


async def test_node_without_a_coordinator_is_unhealthy_but_tells_a_restore_its_round(
    single_node_cluster,
):
    cluster = single_node_cluster

    async def is_unhealthy():
        async with cluster.session.get(f"{cluster.client.urls[NODE]}/healthz") as response:
            return response.status == 503 and "no heartbeat" in await response.text()

    await cluster.open_reveal_window()
    cluster.processes.kill_node("coordinator-0")
    await wait_until(is_unhealthy, 40)
    assert await fetch_seen_round(cluster.client) == cluster.round_number
    cluster.processes.restart_node("coordinator-0")
    await cluster.wait_until_healthy(NODE)


async def test_repair_is_pending_while_every_copy_of_a_blob_is_corrupt(single_node_cluster):
    cluster = single_node_cluster
    (submission,) = await cluster.reveal_before_seal(1)
    await cluster.finish_round()
    blob = submission.blob

    async def count_pending_repairs():
        health = await cluster.client.send_request(NODE, "GET", "/healthz/details", dict)
        return health["pending_repair_count"]

    async def is_repaired():
        return not await count_pending_repairs()

    async def scrub_blob():
        await cluster.client.send_request(
            NODE, "POST", f"/v1/blobs/{blob.digest}/scrub", type(None)
        )

    await asyncio.sleep(2)  # for the repairs that the end of the round schedules
    await wait_until(is_repaired)
    (path,) = cluster.find_files(NODE, blob)
    path.write_bytes(bytes(blob.size))
    await scrub_blob()
    await wait_until(lambda: cluster.read_metric(NODE, "hearthline_storage_corrupt_blobs"))
    assert await count_pending_repairs()
    path.unlink()
    await scrub_blob()
    await wait_until(is_repaired)
