# Fetching single training rows

**Problem.** Every worker and validator downloaded the whole training file to read a few rows. The
target was at most twice a shard's size, verified, with a 10 GB corpus.

Calculated for 64 rows of 128 tokens (512 bytes) out of 2^24:

| Option | Bytes per row | Remark |
|---|---|---|
| BLAKE3's own tree, against the existing digest | over 1,500 | No new record, but chunks are 1 KiB, and the Python binding exposes no inner nodes. |
| A signature per row | 576 | Millions of signatures per `init`, and only the pool secret can rebuild them. |
| A tree of 32-byte nodes | about 1,060 | Misses the target. |
| A tree of 16-byte nodes, keyed by the file's digest | about 790 | Chosen, and the only one built. |

The tree is a second file, so an upgrade adds it to segments of 0.1.0 without changing their bytes.
Storage nodes know nothing of it: they serve fixed-size items of any blob.

Before release 0.4.0, in one run of `benchmarks/large_corpus.py` on six busy threads, `init` with 10 GB in 9.9 million documents took 29 minutes and 1.6 GiB for `pythia-14m`.
With small data, calibration dominated: 4-5 minutes and 4.5 GiB for SmolLM2-135M.

`init` keeps no Python object and no memory map per document, so its memory is a few arrays with one
entry per document, plus the n-gram index of held-out-overlap.md.
