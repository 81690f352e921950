"""Network, disk and clock faults on one machine, and randomized fault scenarios."""
