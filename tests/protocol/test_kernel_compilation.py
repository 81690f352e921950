"""Kernels give the right values whatever numba's environment and cache are."""

import os
import subprocess
import sys

ROUND_TRIP_SCRIPT = """
import numpy as np
from hearthline.protocol.arithmetic.packing import pack_block, unpack_blocks

values = np.arange(-512, 512, dtype=np.int16)
print(np.array_equal(*unpack_blocks(len(values), pack_block(values)), values))
"""


def run_round_trip(**environment):
    command, environment = [sys.executable, "-c", ROUND_TRIP_SCRIPT], os.environ | environment
    return subprocess.run(command, capture_output=True, text=True, env=environment)


def test_packing_is_lossless_although_the_compiler_is_disabled(tmp_path):
    result = run_round_trip(NUMBA_DISABLE_JIT="1", NUMBA_CACHE_DIR=str(tmp_path))
    assert result.stdout == "True\n", result.stderr[-200:]


def test_kernel_is_compiled_again_if_its_cache_index_is_empty(tmp_path):
    run_round_trip(NUMBA_CACHE_DIR=str(tmp_path))
    (path := next(tmp_path.rglob("packing.*.nbi"))).write_bytes(b"")
    result = run_round_trip(NUMBA_CACHE_DIR=str(tmp_path))
    assert result.stdout == "True\n", result.stderr[-200:]
    assert path.read_bytes()
