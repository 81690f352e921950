"""The checksum of a whole vector, which the product computes only in parts."""

from hearthline.protocol.arithmetic.sketch import ChecksumBuilder


def compute_checksum(seed, values, start_index=0):
    """Return the checksum of the vector that is `values` from `start_index` on and 0 elsewhere."""
    builder = ChecksumBuilder(seed, start_index)
    builder.add_values(values)
    return builder.checksum
