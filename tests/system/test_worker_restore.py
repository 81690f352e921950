"""A worker that keeps running while its pool is restored from a backup."""

import asyncio
import shutil

from tests.support.live_pool import start_live_pool
from tests.support.liveness import wait_until
from tests.support.operations import destroy_log_archive, invoke_json


def test_running_and_restarted_workers_report_the_restore_and_continue(tmp_path):
    with start_live_pool(tmp_path / "pool") as live_pool:
        pool, directory = live_pool.pool, live_pool.create_key_directory("worker")
        invoke_json("payout-address", live_pool.urls[0], "address", "--directory", directory)
        invoke_json("pool", "backup", pool.path, tmp_path / "backup")
        live_pool.start_worker("worker", directory=directory)
        live_pool.wait_for_log("worker", "waiting for")
        asyncio.run(live_pool.open_round())
        live_pool.wait_for_log("worker", "Its gain on held-out text")
        for name in ("coordinator-0", "storage-0"):
            live_pool.stop_node(name)
        shutil.rmtree(pool.get_node_directory("coordinator-0"))
        destroy_log_archive(pool)
        options = ("--last-opened-round=2", "--no-later-data")
        invoke_json("pool", "restore", pool.path, tmp_path / "backup", *options)
        live_pool.start_servers()
        live_pool.wait_for_log("worker", "after the restore, this key has balance 0 ")
        live_pool.wait_for_log("worker", "the restore revoked this key's payout address")
        log_path = live_pool.get_log_path("worker")
        live_pool.restart_node("worker")
        wait_until(lambda: log_path.read_text().count("was restored: rounds 1 to") == 2)
        invoke_json("pool", "resume", pool.path)
        wait_until(lambda: log_path.read_text().count("commit acknowledged") >= 2)
