"""The language model: adapter, training and scoring. The only torch user.

Importing this package pins the CPU kernels, so import it before the first torch operation.
"""

import os
import platform

# Spinning OpenMP threads starve each other on a shared machine. torch reads this when it loads.
os.environ.setdefault("OMP_WAIT_POLICY", "PASSIVE")

# These libraries otherwise choose kernels by processor, and each kernel rounds differently.
if platform.machine().lower() in ("x86_64", "amd64"):
    os.environ.setdefault("ATEN_CPU_CAPABILITY", "avx2")
    os.environ.setdefault("ONEDNN_MAX_CPU_ISA", "AVX2")
    os.environ.setdefault("MKL_CBWR", "COMPATIBLE")
