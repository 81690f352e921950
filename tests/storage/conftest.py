import pytest

from tests.support.disk_faults import start_faulty_storage
from tests.support.storage_cluster import run_cluster, run_proxied_cluster


@pytest.fixture
async def cluster(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
async def single_node_cluster(tmp_path):
    async with run_cluster(tmp_path, storage_count=1) as cluster:
        yield cluster


@pytest.fixture
async def proxied_cluster(tmp_path):
    async with run_proxied_cluster(tmp_path) as cluster:
        yield cluster


@pytest.fixture
async def faulty_cluster(tmp_path):
    async with run_cluster(tmp_path, start_storage=start_faulty_storage) as cluster:
        yield cluster
