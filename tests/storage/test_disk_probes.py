"""A storage node whose disk works, but is far slower than the others."""

from types import SimpleNamespace

import pytest

from hearthline.storage.disk_probes import DiskMonitor
from tests.support.disk_faults import inject_fault, start_faulty_storage
from tests.support.storage_cluster import run_cluster, wait_until

NAME = "storage-0"


@pytest.mark.parametrize("fault", ["slow-fsync", "slow-read"])
async def test_pool_names_and_avoids_a_slow_disk_until_it_recovers(tmp_path, fault):
    async with run_cluster(tmp_path, 4, start_storage=start_faulty_storage) as cluster:
        (submission,) = await cluster.open_reveal_window()
        fault_path = inject_fault(cluster, NAME, fault, "partial")
        await cluster.wait_for_status(lambda status: status.slow_storage_nodes == (NAME,))
        home = await cluster.create_home(NAME)
        await home.get_status()
        await home.run_upload(home.create_upload(submission.reveal, submission.data))
        fault_path.unlink()
        await cluster.wait_for_status(lambda status: not status.slow_storage_nodes)
        await wait_until(lambda: len(cluster.list_holders(submission.blob)) >= 3)


@pytest.mark.parametrize(
    ("peer_durations_s", "is_slow"),
    [([0.01, 0.01], True), ([0.01, None], True), ([0.01, 1000], False), ([None, None], False)],
)
async def test_disk_is_slow_only_beside_peers_that_are_far_faster(peer_durations_s, is_slow):
    async def send_request(index, *_):
        if peer_durations_s[index] is None:
            raise ConnectionError
        return peer_durations_s[index]

    store, check_count = SimpleNamespace(disk=SimpleNamespace(is_slow=False)), 0
    context = SimpleNamespace(store=store, peers=SimpleNamespace(send_request=send_request))

    def is_done():  # after 1 s or more
        nonlocal check_count
        return (check_count := check_count + 1) > 10

    assert await DiskMonitor(context, lambda: [0, 1])._compare_with_peers(is_done) == is_slow
