# K30: credit ranks similar updates inexactly (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** Its rank correlation with the loss drop of an update applied whole and alone was
  0.10-0.37.
- **Cause:** The sample of held-out text, not curvature: a first-order estimate on the test text itself
  reaches 0.96-0.99. Honest updates become more alike as training goes on, so the same sampling error reorders
  more of them.
- **Fix:** None. A curvature term from the measured divergence made it worse, and even the exact loss on the
  same batches, which no bounded validator could afford, gained nothing. Four times the batches
  (`gradient_batch_count = 64`) uses up the held-out data four times as fast, and still missed 0.7 in two of
  the six late rounds.
- **Test:** Expected to fail:
  `tests/bench/test_open_scoring_bugs.py::test_credit_follows_the_loss_drop_at_the_merged_size`

Mean (and lowest) rank correlation per round with the loss drop on 4,096 unused sequences, at the size at
which 24 honest updates are merged. Tiny model, one seed per corpus, `python -m benchmarks.credit_study`:

| Estimate | Rounds 1-8, both corpora | Rounds 30-32, Python code | Rounds 30-32, novels |
|---|---|---|---|
| Credit | 0.88, 0.89 (0.66) | 0.72 (0.59) | 0.57 (0.31) |
| With a curvature term | 0.83, 0.84 (0.55) | 0.70 (0.60) | 0.55 (0.37) |
| Exact loss on the round's batches | 0.88, 0.89 (0.69) | 0.71 (0.59) | 0.57 (0.31) |
| First order, four times the batches | 0.93, 0.92 (0.80) | 0.78 (0.61) | 0.72 (0.52) |
| First order, on the unused sequences | 0.96, 0.99 (0.77) | 0.99 (0.97) | 0.98 (0.98) |

That table is from release 0.4.0, whose `credit_study` still has the other estimates.

## Version 5, with partial shards

A mix with partial shards had been reported at 0.25-0.54 from round 2 on. We could not reproduce that, and do not have that script; the first report above
applied each update whole and alone. Here 18 keys train full shards and 6 train a half, a quarter or an eighth. The loss drop is on 2,048 unused sequences of
a dictionary, at the merged size (`credit_study --seed 1401`):

| Round | 1 | 2 | 3 | 4 | 8 | 16 | 30 | 31 |
|---|---|---|---|---|---|---|---|---|
| Credit, and pay | 0.99 | 0.98 | 0.98 | 0.98 | 0.93 | 0.83 | 0.87 | 0.93 |
| Credit of the full shards alone | 0.98 | 0.97 | 0.95 | 0.94 | 0.83 | 0.61 | 0.70 | 0.84 |

The mix meets 0.7 in every round, because partial shards are easy to rank. Full shards alone still miss it in some rounds: their credit has not changed, and the test still fails.

## Larger samples that use no held-out text

More held-out batches help, but use that text up. I tried two estimates that do not. 24 full shards of 35 MB of Python code, one seed
(`credit_study --seed 7701 --keys 24 --partial-keys 0 --training-batches 16 64 112 256`):

| Round | 3 | 30 | 31 | 32 |
|---|---|---|---|---|
| Credit, from 16 held-out batches | 0.95 | 0.82 | 0.88 | 0.77 |
| The product with the round's other updates | 0.18 | 0.08 | 0.24 | 0.12 |
| A gradient of 16 training batches | 0.63 | -0.10 | 0.04 | 0.22 |
| Of 112, which 400 validators could afford | 0.54 | -0.06 | 0.05 | 0.30 |
| Of 256 | 0.58 | -0.10 | 0.04 | 0.29 |

Both are far worse, so nothing changed. I had expected training rows to be a free sample of the same text. More of them do not help, so their error is a bias.
Probably the unused sequences share their documents with the held-out batches, and a late update's effect depends on the documents; I did not isolate that.
Credit met 0.7 in all four rounds here, but the test still fails.

## Other estimates from the same evaluations

I tried to remove noise from the same 16 batches, and to add what a round already knows. 24 full shards in rounds 30-33, on a dictionary and on Python code (seeds 8801 and 8802).
The true effect is the first-order gain on 2,048 unused sequences. The weights were set in advance.

| Estimate | Mean of the eight rounds | Lowest |
|---|---|---|
| Credit | 0.64 | 0.33 |
| Each row's gradient clipped to the median norm; or normalized | 0.63; 0.60 | 0.27; 0.28 |
| The median of the batches' gains | 0.56 | 0.15 |
| Half of each row, from twice as many rows | 0.65 | 0.45 |
| The gradient halved along the 2 or 8 main directions of its noise | 0.62; 0.61 | 0.29 |
| Each coordinate shrunk by its variance among the batches | 0.64 | 0.33 |
| The gains shrunk by their covariance among the rows | 0.64 | 0.37 |
| Plus half of the previous round's gradient; or of the mean of four | 0.61; 0.62 | 0.29; 0.40 |
| Plus a fifth, in standard deviations, of the gain on the own rows; or of the product with the other updates | 0.66; 0.66 | 0.45; 0.35 |
| Minus a fifth of the divergence | 0.63 | 0.33 |

None reaches 0.7, and no gain exceeds the variation between rounds, so nothing changed. I had expected a few rows with large gradients to cause the error, but clipping them gains nothing.
The reference is itself inexact: its two halves of 1,024 sequences correlate by only 0.54 (0.21-0.78). So even twice the round's sample does not rank late updates reliably.
