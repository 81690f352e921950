# Binding an update to its shard

## Problem

The [shard proof](shard-proof.md) showed that a key had run its shard, not that its update came from it. At full
scale, 709 of 960 disguised clones were paid, and a refactored copy (BR, R^-1 A) always was. The
[duplicate search](duplicate-search.md) also refused 25 of 64 honest updates of 4,096 sequences. A replay now decides
pay, but it comes after the merge, so the model still needs a cheap test within the round.

Unless stated, figures are for the tiny model on the calibration corpora: Python's standard library, and the Debian
`fortunes` collection. [docs/scoring.md](../docs/scoring.md) reports other seeds and corpora. The proof, the duplicate
search and their benchmarks are in commit 2b7f596.

## Candidates

| | Forward passes per row: worker, check | A copy that does the declared work | Cost to learning |
|---|---|---|---|
| Shard proof | 1.7, 3 | passes | none |
| Linear update: one step, whose row terms can be checked | 0, 3 | fails | loss 1.77 against 1.70 with 64 rows, 1.73 against 1.59 with 512 |
| Declared cosines of row gradients | 3, 3 | fails | none |
| **Declared gains, by a central difference** | 2, 2 | fails | none |

I measured only the linear update's cost to learning, with the product's optimizer and one batch per shard (8 workers,
20 rounds, the best of three rates). That ruled it out, so its checks were not built.

I expected cosines to separate much better than plain gains, because row gradients differ in norm. They do not. Own
rows against 256 others, in standard errors of the others' mean, with a preconditioned prototype and 64 rows:

| Round | 1 | 2 | 3 | 5 | 10 |
|---|---|---|---|---|---|
| Cosine | 14.8 | 25.2 | 31.7 | 35.8 | 38.6 |
| Gain | 15.5 | 24.8 | 28.9 | 32.7 | 37.0 |
| Token gains through tanh | 14.2 | 18.7 | 24.0 | 27.1 | 28.8 |

A gain is linear, so its control is free: it is the pooled held-out gain. Cosines would need 12 more evaluations per
validator for theirs. The price is that held-out text differs a little from training text, which matters for long shards.

A check against a count sketch of the update would save its download. On the stand-in, an own row's cosine exceeds
another's by only 0.025-0.032. With 2^17 buckets, six standard errors are 0.017 (calculated): half of the signal.

## The statistic

- **A t statistic of the declared gains failed.** Own gains vary two to three times as much as foreign ones, and more
  as they grow: in the rounds above, t was 7, 12, 17, 19 and 14. The limit is half of the reference's excess instead.
- One rare row can have a gain of several nats, so the largest sqrt(n)/2 values are clipped.
- Over 60 rounds, honest excess was never below 0.8 of the reference's, and copies with true gains reached 0.06.
- A short declaration passes by chance more easily. So an update needs 8 rows, and its limit grows with its norm or its
  divergence over sqrt(n).
- The test is on only if the limit is four standard errors below the reference. With 16 rows, a noisy spread switched it
  off for the stand-in, whose honest excess was 0.25-0.52 against 0.03 for copies. It now stays on where single rows separate.
- With 0.1.0's learning rate, the excess is 0.02 nats at a spread of 0.03, and the test is off. With the tuned rate it is
  0.3 at 0.12. The test depends on [the new training](../docs/worker.md).

## False declarations

Rows are drawn in proportion to their declared excess, plus a constant. The probability that one row exposes the best of
14 strategies, for the worst of five copies:

| Weight | 64 rows: round 1, 3, 13 | The same on `fortunes` | 1,024 rows: round 1, 6 |
|---|---|---|---|
| **Excess + a quarter of its mean** | 0.53, 0.62, 0.72 | 0.42, 0.51, 0.65 | 0.01, 0.25 |
| Clipped excess + a sixteenth | 0.59, 0.69, 0.83 | 0.42, 0.54, 0.75 | 0.00, 0.23 |
| Its square + a sixteenth | 0.50, 0.78, 0.94 | 0.20, 0.47, 0.86 | 0.00, 0.08 |

Sharper weights help where the test is already strong, and hurt where it is weak: the forger then raises its most
negative rows to zero. No weight can do much for long shards, where an own row looks nearly like a foreign one. One row
per member therefore lets some forgers through. More rows would not fit the budget, and would delay the round.

Declaring only the second half of a shard would save one pass in five. The excess is nearly flat over a shard of 64 rows
(0.25, 0.25, 0.27 and 0.31 by quarter), so that would cost a quarter of the separation, and was not adopted.

## Honest zeros that calibration found

- **After an overshoot.** Round 1 often took its larger step although that overshot almost back to the initial loss.
  Round 2's steps then only undid it, and the excess fell to 0.1-0.4 of the reference's: honest updates failed with 8 of
  12 seeds on `fortunes`. A slack that grows with the gain passed the copies too. The fix is in the step choice, which
  now refuses a step that is far worse than the best candidate: 0 of 12, and a loss of 2.47 instead of 2.70 after round 1.
- **After a changed procedure.** The limits relax by the factor by which rate times steps changed. With the rate at
  0.1-4 times, and with shards of a quarter or four times the size, every honest update of the next three rounds was paid.

## Worker CPU

Milliseconds per sequence on one thread of an idle AMD EPYC, in three alternating runs:

| | tiny, 64 rows | tiny, 1,024 | stand-in, 64 | stand-in, 256 |
|---|---|---|---|---|
| 0.1.0 | 1.64-1.65 | 1.62-1.63 | 28.1-28.2 | 28.0-28.2 |
| Now | 3.38-3.69 | 2.80-2.83 | 68.4-69.6 | 59.2-59.6 |

The goal was 1.25 times. Counted in passes, the work is about that: 5.2-5.75 against 4.7. The rest is the kernels that
are pinned for replays, which cannot use this processor's AVX-512.
