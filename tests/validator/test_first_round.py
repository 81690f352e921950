"""Round 1 waits for validators that are in their self-test, but not without a bound."""

import contextlib
import functools

import pytest

from hearthline.coordinator.timing import VALIDATOR_LAUNCH_TIMEOUT_S
from hearthline.local.pool import LocalPool
from hearthline.model.network import Network
from tests.support.liveness import wait_until
from tests.support.operations import call_pool, invoke_json, wait_for_storage
from tests.support.pools import create_tiny_pool


def load_network_later(path, *arguments, **options):
    wait_until(path.exists)
    return Network(*arguments, **options)


def fetch_status(pool):
    return call_pool(pool, lambda connection: connection.coordinator.get_status())


@contextlib.contextmanager
def start_pool(directory, timeout_s):
    """Yield a pool with a dead validator, and one that starts until `directory/release` exists."""
    pool = create_tiny_pool(
        directory / "pool", validator_count=2, validator_start_timeout_s=timeout_s
    )
    with LocalPool(pool) as nodes:
        network_class = functools.partial(load_network_later, directory / "release")
        nodes.start_validator("validator-0", network_class=network_class)
        log_path = nodes.get_log_path("validator-0")
        wait_until(lambda: log_path.exists() and "is connecting" in log_path.read_text())
        nodes.start_servers()
        try:
            wait_for_storage(pool)
            yield pool
        finally:
            (directory / "release").touch()


def test_round_1_waits_for_a_starting_validator_but_not_for_a_dead_one(tmp_path):
    with start_pool(tmp_path, timeout_s=3600) as pool:
        wait_until(lambda: fetch_status(pool).now_ms > 1000 * (VALIDATOR_LAUNCH_TIMEOUT_S + 3))
        result = invoke_json("status", pool.config.coordinator_urls[0])
        assert result["status"]["round_number"] == 0
        assert "the validators to start" in result["status"]["waiting_for"]
        assert result["notes"][0].startswith("1 of 2 validators are starting")
        assert "1 of 2 validators are not connected" in " ".join(result["warnings"])
        (tmp_path / "release").touch()
        wait_until(lambda: fetch_status(pool).round_number)


@pytest.mark.parametrize(("timeout_s", "is_resumed"), [(2, False), (3600, True)])
def test_timeout_or_operator_ends_the_wait_for_a_validator_that_never_gets_ready(
    tmp_path, timeout_s, is_resumed
):
    with start_pool(tmp_path, timeout_s) as pool:
        if is_resumed:
            invoke_json("pool", "resume", pool.path)
        wait_until(lambda: fetch_status(pool).round_number, timeout_s=240)
