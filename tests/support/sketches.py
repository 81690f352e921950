"""Sketches and checksums of whole vectors, and synthetic populations of sketches."""

import numpy as np

from hearthline.protocol.arithmetic.sketch import BLOCK_LENGTH, ChecksumBuilder, SketchBuilder


def add_blocks(builder, values):
    for start in range(0, len(values), BLOCK_LENGTH):
        builder.add_block(values[start : start + BLOCK_LENGTH])
    return builder


def compute_sketch(key, values):
    return add_blocks(SketchBuilder(key), values).compute_sketch()


def compute_checksum(key, values):
    return add_blocks(ChecksumBuilder(key), values).checksum


def draw_projections(rng, center, cosine, count):
    """Return `count` Gaussian projections of vectors at `cosine` to the one behind `center`."""
    noise = rng.standard_normal((count, 1024), np.float32)
    return np.float32(cosine) * center + np.float32(np.sqrt(1 - cosine**2)) * noise


def pack_sketches(projections):
    return [row.tobytes() for row in np.packbits(projections > 0, axis=1)]
