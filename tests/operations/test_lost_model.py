"""A pool whose latest model has lost every copy."""

from tests.support.liveness import wait_until
from tests.support.operations import invoke_command, run_round, run_training_round, wait_for_storage


def test_status_names_the_remedy_for_a_lost_model(nodes):
    pool = nodes.pool
    nodes.start_validator("validator-0")
    for name in pool.list_node_names("reference"):
        nodes.start_worker(name)
    digest = run_training_round(pool).header.model.digest
    assert "rebuild" not in invoke_command("status", nodes.urls[0]).output
    for name in [*pool.list_node_names("reference"), "storage-0"]:
        nodes.kill_node(name)
    for path in list(pool.get_node_directory("storage-0").rglob(digest)):
        path.unlink()
    nodes.restart_node("storage-0")
    wait_for_storage(pool)
    run_round(pool)
    assert "rebuild" in invoke_command("status", nodes.urls[0]).output
    assert invoke_command("pool", "rebuild", pool.path).exit_code == 0
    # Alerts are cached for a second.
    wait_until(lambda: "rebuild" not in invoke_command("status", nodes.urls[0]).output)
