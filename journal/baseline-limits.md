# Limits from the same round

**Problem.** Poison that raised the loss by 0.09-0.70 nats kept nearly all of its weight, since the divergence limit is four
times the reference's. On text in mixed scripts, the shard test was off for eight or nine rounds, and exact copies got full weight.

Both limits came from earlier rounds. The median honest divergence of a round was 0.06 to 2.8 times the reference's, because the
slice and the model change. Within a round, honest updates differ by about a quarter.

Figures are for the tiny model, with 42 slice tokens. Calibration used Python's library, Perl's manual, and Python with four
substituted alphabets. "Poison" is the share of updates with over 0.1 nats of harm that get over a tenth of the honest weight.

## Poison

| Divergence limit | Poison: Python, Perl | Honest updates beyond it |
|---|---|---|
| Version 2 | 63%, 65% | 0 |
| 1.5 x the moving reference | 14%, 17% | 5-6% |
| 1.39 x this round's reference updates + 0.03 nats | 4.6%, 6.6% | 1-2% |
| 1.25 x the same + 0.02 nats | 2.7%, 3.6% | 7% |
| The same, on divergence minus gain | 2.9%, 3.2% | 7% |

No limit that stops this poison spares 99.5% of honest updates, so it takes only their weight. Credit is unchanged, and audits
already take a poisoner's pay. The weight becomes 1, not 0, so that "paid" and "merged" stay the same set.

- A weight that falls smoothly from the moving reference discounted all honest updates in some rounds, which would multiply the share of a backdoor with a small divergence.
- I expected a slice of short, typical windows to show poison better. Windows of 4 to 14 tokens gave 5-7% against 9% on Perl, and 2-3% against 2% on Python. The slice stays.
- The looser limit came first, and left 17 of 175 on the novels, 11 of them in one round. The tighter one left 6 of 192 (3.1%) with a new seed and more late rounds. Version 2's limit accepted 131 of these.
- **Mixed scripts miss the goal of 5%:** 10-12% in calibration, and 13 of 46 on English, Russian and Chinese. One sequence cannot show poison on the other scripts.

**It costs learning.** Final loss of `benchmarks.learning`, with 16 workers for 30 rounds, from about 2.7:

| Seed | 707 | 708 | 709 | 710 | 711 |
|---|---|---|---|---|---|
| 0.2.0 | 1.901 | 1.934 | 1.911 | 1.947 | 1.903 |
| The looser limit | 1.904 | 1.939 | | | |
| The tighter limit | 1.916 | 1.941 | 1.927 | 1.956 | 1.905 |

That is 0.010 nats on average, or 1.2% of the fall. I had guessed 0.003.

### The final limit

The black-box check found weight 1 on 29 of 257 honest updates, with 32-row shards of C headers. Twice, that was 6 of a round's 7. The tighter limit
had ignored the variation between shards and the error of a median of two. The two goals conflict, and honest updates take priority.

Each round below had 16 honest updates, from which the references were drawn 100 times. Honest cells give the percentage beyond the limit,
with one and with three references. Poison cells are for three, over 153 and 98 harmful updates.

| Factor, plus nats | C headers | Perl | Python | New seed: C headers | Novels | Three languages | Poison: novels | Three languages |
|---|---|---|---|---|---|---|---|---|
| 1.25, 0.02 | 11; 8.3 | 7.5; 6.2 | 11; 8.5 | 12; 8.7 | 7.2; 5.5 | 4.3; 2.4 | 2% | 10% |
| 1.25, 0.05 | 3.7; 2.5 | 1.3; 0.9 | 3.1; 2.2 | 4.8; 3.5 | 1.8; 1.3 | 1.8; 0.8 | 4% | 17% |
| 1.5, 0.05 | 1.1; 0.5 | 0.2; 0.1 | 0.9; 0.3 | 1.5; 1.0 | 0.4; 0.3 | 0.5; 0.1 | 8% | 21% |
| **1.75, 0.05** | 0.24; 0.09 | 0.03; 0 | 0.21; 0.02 | 0.44; 0.17 | 0.10; 0.01 | 0.03; 0 | 13% | 24% |
| 2, 0.05 | 0.12; 0.03 | 0; 0 | 0.07; 0 | 0.15; 0.04 | 0; 0 | 0; 0 | 22% | 29% |
| 1.5 x the larger of this and the moving reference, 0.02 | 0.7; 0.4 | 0; 0 | 1.0; 0.7 | 0.7; 0.7 | 1.3; 1.3 | 0; 0 | 23% | 43% |

The choice used the first three columns and six rounds of the novels. In ten of the check's own rounds, 1 of 56 honest updates is still beyond it, instead of 10.
**Poison thus misses the goal of 5%.** Learning was not measured again. All weights below were measured with the earlier limits.

## Copies

In the first rounds on mixed scripts, a row's gain depends on its script. The spread is 0.4 to 1.6 nats, and the honest excess
0.1. The moving average then needs four more rounds to forget that. The baseline restores the shard test as soon as the round's own
references separate. Before that, an update below half of their excess loses only its weight.

| Rounds 1-10, new seeds | Copies weighted | After round 1 | Honest paid; weighted |
|---|---|---|---|
| Substituted alphabets | 2 of 120 | 0 of 108 | 130; 113 of 130 |
| Three languages, with the looser divergence limit | 6 of 120 | 1 of 108 | 130; 125 of 130 |

Half of these copies, or fewer, still have weight 1 and a pending reward. Comparing checksums [finds exact copies](exact-copies.md), but changing one
value evades it.

Only the first wave's reference updates count. Waiting for later ones would put every sum after the deadline.

## Against 0.2.0, on the same corpus and seed

| Behavior | Attempts | Accepted by 0.2.0 | Accepted now | Weighted now |
|---|---|---|---|---|
| `cached-gradients`, `own-gradient`, `public-gradient` | 144 | 94, 134, 1 | 97, 137, 1 | 0, 9, 1 |
| `rare-token-poison`, `rare-sequence-poison`, `atypical-sequence-poison` | 96 | 96, 94, 74 | 96, 94, 78 | 69, 66, 41 |
