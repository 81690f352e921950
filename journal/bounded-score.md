# Bounded scoring: one pass per update

**Problem.** The first scorer (commit 70d7dd8) ran two slice passes per update: one at the scoring
step for the score, and one at the full step for the divergence. At 350 updates per validator that
was 480 tokens after each update's arrival. Validators keep up with the reveal burst only at about 256.

All figures are for the stand-in, on packages that were not used for calibration, unless stated.

## The score

The score is now `beta * gain - beta^2 * curvature`. The curvature is the slice's real loss increase
at the full step, beyond first order, so the same pass gives the divergence.

Spearman correlation with exact scores among 24 honest updates: mean (lowest) of 24 draws of 256
tokens. The last column is `python -m benchmarks.scoring_slices --first-round 4`.

| Estimator | Calibration corpus, round 1, `beta` 0.71 | The same, round 20, 0.06 | Round 4 |
|---|---|---|---|
| Gradient only | 0.976 (0.962) | 0.995 (0.989) | 0.981 (0.967) |
| Two passes of 128 tokens | 0.907 (0.823) | 0.992 (0.976) | 0.949 (0.768) |
| One pass, KL as the curvature | 0.844 (0.653) | 0.996 (0.991) | 0.981 (0.963) |
| **One pass, real loss** | 0.932 (0.813) | 0.996 (0.987) | 0.981 (0.954) |

The slice was expected to improve the ranking of honest updates. It does not: the gradient alone
ranks them as well or better. The slice removes most of the bias (0.37 of the reference score down to
0.03 in round 20) and exposes poison. Its noise grows with `beta`. Capping `beta` at 0.25 instead of
0.5 raised rounds 1-6 from 0.91-0.95 to 0.97-0.99. That comparison used the reporting corpus, so the
stand-in's result below uses a new seed.

The estimate is no longer unbiased: it assumes a parabola, and half of the slice is not a random sample.

## Slices against linearised probes

Share of draws in which a poisoner exceeds the 99.5th percentile of honest updates, in round 4. Harm
is the full-step loss increase in reference divergences; honest updates have -2.9. This compares
detectors: the pool's actual limit, 3 times a lagging reference, is looser.

| Detector | Honest 99.5th percentile / median | Harm 0.7 | 3.8 | 6.1 | 26 | Rare sequences (-1.2) |
|---|---|---|---|---|---|---|
| 2 random sequences | 1.57 | 0.75 | 1 | 1 | 1 | 0 |
| Random 8-token windows | 1.59 | 0.79 | 1 | 1 | 1 | 0 |
| Windows that cover distinct tokens | 1.54 | 1 | 1 | 1 | 1 | 0.5-0.79 |
| **Half sequences, half covering windows** | 1.69 | 1 | 1 | 1 | 1 | 0 |
| 8 linearised probes | 4.21 | 0 | 0.12 | 0.17 | 0.88 | 0 |
| 32 linearised probes | 2.42 | 0 | 0.5 | 0.83 | 1 | 0 |

A probe is the gradient of a part of the batch, and takes 4.4 MB per validator. Probes lose to every
slice. Covering windows catch the most, but they contain no long context, which a poisoner could
target, so half of the slice stays real sequences. In round 20 of the calibration corpus, the mixed
slice caught rare-token poison in 0.75-1 of the draws, and random sequences in 0.38-0.62. Poison on
tokens that the slice lacks remains invisible.

## Typical sequences, and a wrong turn

Large runs paid some buried poison in round 1. The guess was that the attack had stalled and was
harmless. It was not: one such update raised the loss by 1.9 reference divergences where honest ones
lowered it by 2.9. The slice had underestimated it, for two reasons. One random sequence gave 0.2 to 5.4
times the true curvature. Covering windows gave only 0.1 to 0.8 of it (medians by round), and were
averaged in.

Calibration corpus, rounds 1, 2, 3, 6, 20 and 40, with about 50 updates and 306 pairs of slice halves
each. "Typical" sequences are chosen to match the batch's token frequencies.

| Slice, and [limits](scoring-limits.md#poison-inside-the-divergence-limit) | Stand-in: honest lost, harmful paid | Tiny |
|---|---|---|
| Random and covering halves, averaged; old limits | 0, 1.24% | 0, 9.2% |
| The same, new limits | 0.09%, 0.81% | 0.2%, 6.1% |
| Two typical halves | 0.30%, 0.10% | 3.4%, 0.02% |
| Typical and covering; curvature from the typical half | 0.81%, 0.27% | 3.1%, 0.61% |
| **The same, and divergence at least the typical half's** | 0.81%, 0.06% | 4.3%, 0.22% |

Two typical halves looked best and simplest, and were adopted first (c8ab323). On the reporting corpus,
which is more varied, that paid 12 of 549 harmful updates, all aimed at rare tokens or atypical
sequences. The calibration corpus had too little such text to show it. For four such updates with a harm
above 3, typical halves exceeded 2.3 reference divergences in 0-6% of the draws, a covering quarter in
38-81%, and a covering half in 88-100%. The root mean square of the per-token divergence added almost
nothing to its mean. The covering half came back, and the study was repeated with a new seed. The corpus
has thus influenced the slice's composition, though no threshold. That run paid 11 of 947 harmful
updates, against 1 of 570 before all these changes. The two are not comparable: the seed, the attackers
and the outer optimizer differ, and a round's attackers share one slice, so their verdicts are correlated.
Only the table above compares slices on the same updates. Zero is out of reach for 256 tokens.

## Against exact scoring

`python -m benchmarks.scoring_accuracy`, with the 256-token slice of 50 workers per validator. The table is
for the random half; the typical half gives 0.967 (0.926) on the stand-in, and two typical halves gave
0.983 (0.964).

| Model | Rounds x workers | Spearman per round, mean (lowest) | Paid, of those that exact pays | Exact pays |
|---|---|---|---|---|
| stand-in, `--seed 303` | 12 x 20 | 0.960 (0.893; 2 rounds under 0.9) | 231 of 231 | 231 of 240 |
| tiny | 12 x 20 | 0.987 (0.934) | 237 of 237 | 237 of 240 |
| SmolLM2-135M | 3 x 12 | 0.984 (0.979) | 36 of 36 | 36 of 36 |

Both modes share every check but the score, which is why the paid sets agree so closely. SmolLM2 ran at
rank 8 with batches and shards of 16, before outer momentum and the last change to the divergence.

## Cost

`python -m benchmarks.scoring_cost`: one validator's shared passes, challenges and slices, without
juries or step tasks. One thread of a machine with a load average near 150 on 32 cores.

| Scorer | Updates | Evaluations | MB read | CPU s | Updates per CPU s |
|---|---|---|---|---|---|
| bounded | 84 | 41.4 | 186 | 50 | 1.7 |
| bounded, 3 runs | 350 | 40.9 | 776 | 52-53 | 6.58-6.68 |
| bounded | 875 | 40.8 | 1,939 | 81 | 10.8 |
| bounded | 1,750 | 41.0 | 3,878 | 140 | 12.5 |
| exact | 84 | 125.4 | 186 | 189 | 0.44 |
| Our re-statement of Templar's method, 3 runs | 12 | 37.0 | 27 | 50-53 | 0.23-0.24 |

The re-statement makes three full passes per update with the same batch and model code. In alternating
runs, bounded scoring at 350 updates was 29.3, 27.9 and 27.4 times as fast. At 84 updates it spends the
same budget and is only 7 times as fast.

## Rules in version 5

A data segment with under 33% of the training sequences supplies the slice only if the round has no score batch of a larger one.
With one or two score batches, segments that total at most a quarter or a sixth supply only step batches, unless two are due in one round.

Limits follow the *reference*: a moving average of the measurements of the operator's `reference_workers`, or else of updates that were
replayed in their own round. Without either, `hearthline status` warns. Limits relax for a round after the training procedure changes.

| Deferral | Condition |
|---|---|
| `not_from_shard` | The excess is under about half of the reference's (the *shard test*). |
| `no_gain` | The gain is below `-gain_margin`, about two standard errors. Without the shard test: it is not positive, or the own rows gain under a sixteenth of the reference's gain. |

Credit is the gain, from a sixteenth up to 3 times the reference's. Within the margin `m` of zero it is `(gain + m)^2 / 4m`.
The reward is proportional to credit, with or without weight. So is the weight of a merged update, up to 1.25 times the reference's; without gain it is 0.

A partial shard's credit is at most that share of its gain. Beside full shards, it is paid for 0.9 x share x the median credit of the
reference workers, or else of vetted keys, and at most for its credit / share. Per sequence, an eighth earned 0.86, and a half 0.89 (`benchmarks.partial_pay`).

A validator has `evaluation_budget` (32) for gradients and screening. A screened update costs each seat at least 24 slice tokens and one row,
and up to six rows in a round with few commitments.
Every unvetted key is screened, so the budget limits a round's newcomers: to 63 per validator for the tiny model, and 16 with a large model's batches of 16.
Further newcomers get `pool_full`; raise the budget or add validators. Vetted keys share a tenth of the screening, and only `max_workers` limits them.
`scoring.mode = "exact"` uses a whole batch as the slice, and has no bound.
