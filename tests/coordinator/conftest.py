import pytest

from tests.support.synthetic_pool import create_synthetic_pool, start_cluster


@pytest.fixture
async def cluster(tmp_path):
    async with start_cluster(create_synthetic_pool(tmp_path / "pool")) as started:
        yield started


@pytest.fixture
async def replicated_cluster(tmp_path):
    async with start_cluster(create_synthetic_pool(tmp_path / "pool", 3)) as started:
        yield started
