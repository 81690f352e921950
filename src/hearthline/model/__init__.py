"""The language model: adapter, training and scoring. The only torch user.

Importing this package pins the CPU kernels, so import it before the first torch operation.
"""

import os

import numpy as np

# Spinning OpenMP threads starve each other on a shared machine. torch reads this when it loads.
os.environ.setdefault("OMP_WAIT_POLICY", "PASSIVE")

# These libraries otherwise choose kernels by processor, and each kernel rounds differently.
PINNED_KERNELS = {
    "ATEN_CPU_CAPABILITY": "avx2",
    "ONEDNN_MAX_CPU_ISA": "AVX2",
    "MKL_CBWR": "COMPATIBLE",
}
_EXTENSIONS = np.show_config(mode="dicts")["SIMD Extensions"]
if {"AVX2", "X86_V3"} & {*_EXTENSIONS.get("baseline", ()), *_EXTENSIONS.get("found", ())}:
    for _name, _value in PINNED_KERNELS.items():
        os.environ.setdefault(_name, _value)
