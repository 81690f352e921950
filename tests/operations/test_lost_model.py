"""A pool whose latest model has lost every copy."""

import pytest

from tests.support.operations import invoke_command, run_round, run_training_round, wait_for_storage


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an empty round is never overdue")
def test_status_names_the_remedy_for_a_lost_model(nodes):
    pool = nodes.pool
    nodes.start_validator("validator-0")
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name)
    digest = run_training_round(pool).header.model.digest
    for name in [*pool.list_node_names("reference"), "storage-0"]:
        nodes.kill_node(name)
    for path in list(pool.get_node_directory("storage-0").rglob(digest)):
        path.unlink()
    nodes.restart_node("storage-0")
    wait_for_storage(pool)
    run_round(pool)
    assert "rebuild" in invoke_command("status", nodes.urls[0]).output
