"""Open bugs of the kernels' compilation and of the forecast."""

import os
import subprocess
import sys

import pytest

from devtools.simulation import world
from devtools.simulation.pool import SimulatedPool
from hearthline.protocol.parameters import Parameters
from hearthline.protocol.scoring.measurements import ScoringConfig

ROUND_TRIP_SCRIPT = """
import numpy as np
from hearthline.protocol.arithmetic.packing import pack_block, unpack_blocks

values = np.arange(-512, 512, dtype=np.int16)
print(np.array_equal(*unpack_blocks(len(values), pack_block(values)), values))
"""


def run_round_trip(**environment):
    command, environment = [sys.executable, "-c", ROUND_TRIP_SCRIPT], os.environ | environment
    return subprocess.run(command, capture_output=True, text=True, env=environment)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="numba-disable-jit")
def test_packing_is_lossless_or_refused_without_the_compiler():
    result = run_round_trip(NUMBA_DISABLE_JIT="1")
    assert result.stdout == "True\n" or "NUMBA_DISABLE_JIT" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="numba-cache-corrupt")
def test_kernel_is_compiled_again_if_its_cache_index_is_empty(tmp_path):
    run_round_trip(NUMBA_CACHE_DIR=str(tmp_path))
    next(tmp_path.rglob("packing.*.nbi")).write_bytes(b"")
    result = run_round_trip(NUMBA_CACHE_DIR=str(tmp_path))
    assert result.stdout == "True\n", result.stderr[-200:]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="forecast-understates-rounds")
def test_remaining_round_count_falls_by_one_per_round_with_three_validators():
    settings = {"commit_window_ms": 2000, "reveal_window_ms": 2000, "quorum_size": 2}
    pool = SimulatedPool(3, Parameters(**settings, scoring=ScoringConfig(gradient_batch_count=16)))
    counts = []
    for _ in range(5):
        pool.start_round(world.build_keys("worker", 4))
        pool.run_until_final()
        counts.append(pool.machine.get_status().remaining_round_count)
    assert counts == [counts[0] - index for index in range(5)]
