"""The first steps of a worker at its home in a `StorageCluster`."""

from msgspec.structs import replace
from nacl.signing import SigningKey

from hearthline.client.reservations import reserve_slot
from hearthline.protocol.entries import SetParameters, SetPaused
from hearthline.worker.submission import sign_submission
from tests.support.storage_cluster import PARAMETERS


async def open_round(cluster, home, **overrides):
    parameters = replace(PARAMETERS, **{"commit_window_ms": 600_000} | overrides)
    await cluster.coordinator.append_entries([SetParameters(parameters), SetPaused(False)])
    cluster.round_number += 1
    await cluster.wait_for_status(lambda status: status.round_number >= cluster.round_number)
    await cluster.coordinator.append_entries([SetPaused(True)])
    status = await home.get_status()
    while status.round_number < cluster.round_number:
        status = await home.get_status(status.version)
    return home.opening


async def reserve_submission(cluster, home, signing_key=None):
    """Return the messages and the file of a key with a slot."""
    signing_key, data = signing_key or SigningKey.generate(), cluster.build_update()
    arguments = (signing_key, cluster.pool.pool_id, home.opening)
    await reserve_slot(home, *arguments)
    count = home.opening.procedure.shard_sequence_count
    return sign_submission(*arguments, data, count, salt="0" * 64), data
