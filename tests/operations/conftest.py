import pytest

from hearthline.local.pool import LocalPool
from hearthline.model.standard_library import list_pool_files
from tests.support.operations import invoke_json, wait_for_storage
from tests.support.pools import build_test_parameters, create_tiny_pool


@pytest.fixture
def nodes(tmp_path):
    """The servers of a paused pool whose rounds are short and empty."""
    parameters = build_test_parameters(commit_window_ms=300, reveal_window_ms=300)
    pool = create_tiny_pool(
        tmp_path / "pool", parameters=parameters, validator_count=1, data=list_pool_files()[:15]
    )
    with LocalPool(pool) as nodes:
        nodes.start_servers()
        wait_for_storage(pool)
        invoke_json("pool", "pause", pool.path, "--wait")
        yield nodes
