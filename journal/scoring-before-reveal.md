# Scoring before the reveal

**Problem.** In 0.2.0 a member ran 341 tokens through each update when it arrived: 85 for the slice, and two
passes over one row. At 16 updates a second, that took 1.34 of a machine's 4 cores. The main process also
decoded each update and piped it to a child, which decoded it again.

**Change.** A row's gain is the product of the update with the row's gradient. Members draw the row from the
commit's declarations and store that gradient. On arrival, three dot products and the slice remain.

## Result

`python -m benchmarks.arrival_cost`: one live validator with two children, TLS, 350 updates of 2.2 MB at 16 a
second. CPU ms per update, three alternating runs on an idle 32-core AMD EPYC:

| | 0.2.0 (`--budget 25`) | Now |
|---|---|---|
| On arrival | 100.4, 121.5, 107.1 | **24.8, 24.1, 23.0** |
| Of that, in the main process | 11-13 | 6.4-6.6 |
| Before the reveals, with the pooled gradient | 12-17 | 90-100 |

The total barely changes; the work moves into the 90 idle seconds before the burst. The validator had reported
43-51 ms after the seal, against 12 ms, because up to three updates wait to share a pass. The last reveal came
2 s before the deadline. On `tenth-storm.toml`, the busiest validator used 37.6 evaluations.

With 40 MB updates, one run each on a busy machine gave 190 ms against 458 ms. The old run had 27% more
evidence, so the gain is about half. Its adapter is too large to share a pass.

What each part costs by itself, in CPU ms per update on a busy machine:

| | |
|---|---|
| 0.2.0's model passes and products | 72.8 |
| The slice alone | 21.6 |
| Four updates per pass, one product per update and factor | 18.5 |
| **The same with `bmm`** | 14.5 |
| The same with pinned kernels | 17.3 |
| Norm and gain by `einsum`; one fused read that adds the row check | 2.9; 2.0 |

The slice is 0.73 GFLOP, or 7 ms at this core's 100 GFLOP/s. The rest is the small LoRA products, which run at
half that rate, and elementwise operations. No gain: packed weights, fused attention, transposed factors,
NumPy's `matmul`, and eight updates per pass. [An earlier entry](model-pass-speed.md) found shared passes useless,
but for 256 tokens each.

## Workers declare exact derivatives

The plan was a central difference at 1/256 of the update. It passed on the presets, and I expected that to hold
generally. The existing test on a small random Gemma 2 then rejected honest work:

| Step | 1/64 | 1/256 | 1/1,024 | 1/4,096 |
|---|---|---|---|---|
| Worst row, in units of `max_row_error` | 80 | 6.6 | 0.42 | 0.05 |

A smaller step amplifies rounding, and no step suits a router that switches experts. Each sequence now gets its
own step along the update, and one backward pass gives all their derivatives. For 16 rows of the stand-in, that
takes 782 ms against 495 ms; their training passes take 859 ms. A worker needs about a fifth more CPU.

The self-test keeps its central differences, so a 0.2.0 pool's stored answers still pass.

## Rounded gradients

Gradients are int8 with a scale per 256 values. A worker can compute them, so the rounding is stochastic under the
secret seed. Pinned and AVX-512 kernels round 4e-5 of the stand-in's codes differently. Over 32 rows, that moved an
honest update's check by 0.007 tolerances, and updates concentrated on the largest scales by 0.03. One flip under a
value of 32,767 would be 0.45. That share grows as the adapter shrinks, so those under 2^20 values get int16.

The witness is a keyed sum of 16 parts of the product. With a sign per group, the 78,000 terms of a 40 MB update
would mostly cancel. With 16, its deviation is 580 tolerances there.

## Grace

The state machine chooses the commitments that each member prepares, so it knows which are left for the arrival.
It charges only the slice if the slowest supported validator has had twice the time that the gradients up to that
one need: a single row costs about 1.7 times as much per token as an evaluation.

A test with four instant members and three of the slowest speed locked every leaf without the three. They were
still computing a gradient that the four had already decided, which no backlog included. Grace now covers one
started job, and the updates that wait to share a pass.

Deriving 140,000 check seeds at once would stall the coordinators, so each batch derives about 10,000.

## Long shards

Audits pause during every job, precomputation and update download, and after the seal. In a live pool of the tiny
model with 9 keys, 4 validators, 2 replays each and 41 s rounds, one run each:

| Shard | Deadline to client in rounds 1-4, s | Validator CPU per round, s |
|---|---|---|
| 16 | 0.50, 0.39, 0.36, 0.33 | 2.5 |
| 1,600 | 0.37, 0.51, 0.41, 0.55 | 12.9 |

At 40 MB, `init` chose shards of 448 for the stand-in, which have previews. A faster machine would have exceeded the
limit of 586, so `init` now stays below it. Over 48 checks of one honest update, the preview's worst row error was 0.14 of
`max_row_error`, and gain and divergence moved by under 0.1%. The limit stays: the margin is 14% of the spread at 448
rows, a quarter of that update's excess, and a liar gets it for free. Longer shards cost
[15 GB of reads instead of 7](readers.md).
