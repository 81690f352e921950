import pytest

from tests.support.log_cluster import LogCluster


@pytest.fixture
def cluster(request, tmp_path):
    with LogCluster(tmp_path, getattr(request, "param", 3)) as cluster:
        cluster.start_members(cluster.member_names)
        cluster.wait_for_appends(cluster.member_names)
        yield cluster
    cluster.check_history()
    for name in cluster.names:
        cluster.erase_disk(name)
