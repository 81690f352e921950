"""Small real pools for tests."""

from pathlib import Path

from hearthline.pool.config import build_local_config
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.parameters import Parameters


def build_test_parameters(**overrides) -> Parameters:
    """Return parameters with windows of a few seconds and no admission tickets."""
    defaults = {"commit_window_ms": 4_000, "reveal_window_ms": 2_000, "max_ticket_bits": 0}
    return Parameters(**defaults | overrides)


def create_tiny_pool(
    path: Path, *, coordinator_count=1, storage_count=1, parameters=None, **options
) -> PoolDirectory:
    """Create a pool of the tiny preset on free loopback ports. `options` go to `create_pool`."""
    from hearthline.operations.init import create_pool  # imports torch

    parameters = parameters or build_test_parameters()
    config = build_local_config(coordinator_count, storage_count, parameters)
    return create_pool(path, model="tiny", config=config, **options)
