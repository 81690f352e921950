"""The language model: adapter, training, scoring and shard proofs. The only torch user."""

import os

# Spinning OpenMP threads starve each other on a shared machine. torch reads this when it loads.
os.environ.setdefault("OMP_WAIT_POLICY", "PASSIVE")
