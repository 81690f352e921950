"""Tensor files, exact sums and sketches."""
