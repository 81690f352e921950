"""Cost of the sketch and checksum, and cost and recall of the duplicate search.

Run from the repository root: python -m benchmarks.duplicates
"""

import time
import timeit

import numpy as np

from hearthline.protocol.arithmetic.sketch import SketchKey
from hearthline.protocol.scoring.duplicates import DuplicateIndex
from tests.support.sketches import compute_checksum, compute_sketch, draw_projections, pack_sketches


def measure_linear_functions():
    key = SketchKey(b"benchmark")
    values = np.random.default_rng(0).integers(-3000, 3000, 2**20)
    for function, dtype in [
        (compute_sketch, "int16"),
        (compute_checksum, "int16"),
        (compute_checksum, "int32"),
        (compute_checksum, "int64"),
    ]:
        scope = {"function": function, "key": key, "values": values.astype(dtype)}
        times = timeit.repeat("function(key, values)", number=1, repeat=51, globals=scope)
        print(f"{function.__name__} of 2**20 {dtype} values: {np.median(times) * 1e3:.2f} ms")


def measure_search(label, sketches, history, rng):
    index = DuplicateIndex(b"".join(history))
    times = []
    for update_index in rng.permutation(len(sketches)).tolist():
        start = time.process_time()
        index.add_sketch(update_index, sketches[update_index])
        times.append(time.process_time() - start)
    start = time.process_time()
    duplicate_count = len(index.find_duplicates())
    print(
        f"{label}: {np.mean(times) * 1e6:.0f} us per sketch, first call {times[0] * 1e3:.0f} ms, "
        f"longest other call {max(times[1:]) * 1e3:.0f} ms, "
        f"seal {(time.process_time() - start) * 1e3:.0f} ms, {duplicate_count} duplicates"
    )


def main():
    measure_linear_functions()
    rng = np.random.default_rng(1)
    center = rng.standard_normal(1024, np.float32)

    def draw_sketches(pair_cosine, count):
        return pack_sketches(draw_projections(rng, center, np.sqrt(pair_cosine), count))

    for cosine, count, history_count in [
        (0.25, 5_000, 0),
        (0.25, 20_200, 0),
        (0.25, 100_000, 0),
        (0.5, 20_200, 0),
        (0.5, 20_200, 40_000),
        (0.5, 100_000, 0),
        (0.85, 5_000, 0),
        (0.95, 20_200, 0),
        (1.0, 20_200, 20_000),
    ]:
        label = f"{count} sketches at pairwise cosine {cosine}, history {history_count}"
        history = draw_sketches(cosine, history_count)
        measure_search(label, draw_sketches(cosine, count), history, rng)
    originals = draw_projections(rng, center, np.sqrt(0.5), 10_000)
    for cosine in (0.8, 0.85, 0.9, 0.93, 0.95, 0.98):
        copies = pack_sketches(draw_projections(rng, originals, cosine, len(originals)))
        measure_search(f"10000 copies at cosine {cosine}", copies, pack_sketches(originals), rng)


if __name__ == "__main__":
    main()
