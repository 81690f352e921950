"""Small real pools for tests."""

from pathlib import Path

from msgspec.structs import replace

from hearthline.pool.config import build_local_config
from hearthline.pool.directory import PoolDirectory
from hearthline.protocol.parameters import Parameters


def build_test_parameters(**overrides) -> Parameters:
    """Return parameters with windows of a few seconds and no admission tickets."""
    defaults = {"commit_window_ms": 4_000, "reveal_window_ms": 2_000, "min_ticket_bits": 0}
    return Parameters(**defaults | overrides)


def create_tiny_pool(
    path: Path, *, coordinator_count=1, storage_count=1, parameters=None, **options
) -> PoolDirectory:
    """Create a pool of the tiny preset on free loopback ports. `options` go to `create_pool`.

    Unless `parameters` sets them, the quorum is a majority of `validator_count`, and the gradient
    has as many batches as let the held-out data last 50 rounds. Round 1 does not wait for
    validators, since many tests start none.
    """
    from hearthline.operations.init import create_pool  # imports torch

    parameters = parameters or build_test_parameters()
    config = build_local_config(coordinator_count, storage_count, parameters)
    config = replace(config, validator_start_timeout_s=options.pop("validator_start_timeout_s", 0))
    model_options = options.pop("model_options", {})
    if isinstance(model_options, dict):  # a tuned shard would depend on the machine's load
        model_options = {"shard_sequence_count": 64} | model_options
    return create_pool(path, model="tiny", config=config, model_options=model_options, **options)
