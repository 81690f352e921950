# Sketch, checksum and duplicate search

## Sketch and checksum

A dense projection of a million values to 1,024 needs 10^9 operations. The signs of 1,024 plain
CountSketch buckets are cheap, but two sparse vectors leave most buckets at zero and look equal. We
fold into 8,192 buckets with secret signs and shifts, then apply two randomized Fourier transforms.
The tests confirm the binomial mean and spread for supports from two values to all of them.

The checksum's coefficients are a product of column, row and block factors. Its key therefore has a
fixed size, and the inner products are exact in float64 BLAS. Per 2^20 values, including the cast:
one product with a 2 x 16,384 matrix took 0.59 ms, a matrix product with 4,096 x 2 took 0.61-0.76 ms,
and two matrix-vector products on 16 x 4,096 blocks took 0.41 ms, which we use.

An int64 value can be raised by the modulus 2^61 - 1 without changing any checksum. Storage
therefore refuses sums with values of magnitude 2^59 or more.

## Search

Comparing one sketch with 50,000 others took 580 µs, against a budget of 200 µs per receipt. We
sample 128 bands of 24 bits. A pair at cosine 0.5 is then compared with probability 0.8%, and a pair
exactly at the threshold with probability 95%. The cost is still quadratic in theory, with that
small constant. A known duplicate enters only empty buckets, so 20,000 copies cost less than 20,000
honest updates. Capping the buckets instead would let near-copies displace the original.

20,470 sketches against a history of 40,000, variants interleaved, one run on a loaded machine:

| Variant | µs per sketch at pairwise cosine 0.25 / 0.5 | Seal, ms |
|---|---|---|
| Batches of 256, two binary searches per band | 173 / 210 | 59 / 42 |
| Second search only in occupied buckets (chosen) | 118 / 175 | 38 / 34 |
| Batches of 512 | 132 / 161 | 95 / 68 |
| Both | 89 / 136 | 61 / 58 |

Larger batches cost less per sketch but lengthen the seal, which is on the critical path. I had
estimated 50 µs per sketch. Each batch also copies the sorted table, which at 100,000 sketches
blocked the caller for up to 310 ms; a second, smaller table would amortize that.

### Lockstep bisection

`searchsorted` was two thirds of the time: each step of each search waits for its own cache miss.
Bisecting all 32,768 keys of a batch together takes about 22 passes of `take`, whose misses overlap.
The table is also merged inside a preallocated buffer, which saves an 8 µs copy per sketch. Verdicts are
unchanged. 20,200 sketches against a history of 40,000, one run each on a loaded machine:

| Pairwise cosine | µs per sketch, before / after | Seal, ms |
|---|---|---|
| 0.25 | 114 / 36 | 32 / 8 |
| 0.5 | 145 / 53 | 24 / 12 |

A chained hash table would need fewer misses still. I did not build it: a history with 20,000 copies of
one update makes a chain that numpy walks in 20,000 steps, also for an honest sketch that shares its slot.

## How long updates are remembered

The history was two rounds for every pool, because a full-size pool's table takes 41 MB for them. The
[black-box check](independent-check.md) then resubmitted a three-round-old update unchanged, with a valid
proof, and was paid in 1 of 3 tries. Older rounds now stay while the history holds at most 16,384
sketches, which costs a large pool nothing. I computed 1.1 KiB per update for a small one. In the soak, a coordinator
had 73.3 MiB at round 200, against 71.0 with two rounds of history (one run each, both from 69.3), which is about
2 KiB per update, or 35 MiB at the limit.

That closes the case for small pools only. Keeping every round would cost a full-size pool 23 MB of memory
per round, and a copier who adds noise evades a history of any length.
