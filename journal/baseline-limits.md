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

### The spread of the row gains

The declarations measure an update on 4,096 tokens, against the slice's 42. Training helps all of a shard's rows, while much poison helps some and harms others.
I recorded 32 honest and 64 poisoned updates in each of rounds 1, 2, 4, 8, 16 and 32, on eight slices each, and evaluated limits offline. The corpora were rebuilt, so
the earlier limit's figures differ from those above. Calibration used C headers, Perl and substituted alphabets, through round 16. Each limit admits 99.6% of honest updates with one reference.

| Statistic | Poison weighted |
|---|---|
| Divergence | 22% |
| The same, on 3 or 6 short sequences, or on covering windows alone | 42%, 36%, 48% |
| The mean root of the tokens' divergences | 18% |
| The slice's real loss | 40% |
| Spread; spread over the mean row gain | 38%; 33% |
| **Divergence times that ratio** | 12% |
| The same, also divided by the held-out gain | 11% |

I had expected several short sequences to help on mixed scripts. They made honest divergences far more variable.

In scoring revision 2, the limit falls in proportion to the mean row gain over the spread, relative to the references' and with two standard errors of slack. It never rises, and
open training is exempt. New seeds; cells give the percentage of honest updates beyond the limit with three references, and that of the poison that is weighted:

| Factor, plus nats | Novels, 258 poisoned | Novels, 243 | Three languages, 141 | Three languages, 200 | Alphabets, 160 |
|---|---|---|---|---|---|
| 1.75, 0.05, without the spread | 0.08; 20 | 0.09; 26 | 0; 40 | 0.26; 27 | 0.03; 28 |
| **1.75, 0.05** | 0.08; 7.6 | 0.10; 11 | 0; 39 | 0.26; 24 | 0.03; 27 |
| 1.5, 0.05 | 0.4; 5.3 | 0.7; 7.4 | 0.01; 38 | 0.7; 22 | 0.1; 25 |
| 1.25, 0.05 | 2.1; 3.1 | 3.2; 3.5 | 0.3; 36 | 2.1; 20 | 0.3; 24 |
| 1.25, 0.02 | 6.9; 2.1 | 8.2; 2.1 | 1.0; 31 | 5.9; 16 | 1.8; 18 |
| 1, 0 | 52; 0.3 | 54; 0.2 | 55; 11 | 52; 10 | 52; 8.3 |

**Poison still misses 5%.** On mixed scripts, even a limit that refuses half of the honest updates does. The gain is also almost entirely against poison made of gradients.
Poison along a direction of high curvature leaves the spread unchanged: 23% before and 22% now. An attacker can choose that one.
With shards of 16 and 32, no further full update was beyond the limit, and at most 0.3% of the partial ones were.

### Slices on which honest updates diverge

`scoring_study honest` on the rebuilt three languages paid only 927 of 960 useful updates. The other 33 were `harmful`: that limit follows earlier rounds, whose slices
can be in another script. In revision 2, it is at least 1.75 times the divergence of the round's own references. It has no added margin, which would admit strong poison
where honest divergences are small. A divergence at the reports' ceiling can hide any harm, so it gets only weight 1.

That seed (404) then paid 940 and weighted 922, and a new one (405) paid 955 and weighted 935. **Both miss 99.5%.** The remaining updates diverge more than their
round's references. Paying them too would give strong poison pending rewards. The novels paid 960 of 960 without this rule.

### A higher `max_divergence_percent`

The corpus was rebuilt again, from the first 2 MB of each of Debian's `fortunes`, `fortunes-ru` and `fortunes-zh`, so the figures differ from those above.
`scoring_study honest --rounds 20` and `poison --rounds 20 --keys 12 --attempts 48 --seed 404` ran with the default and recorded divergences without the ceiling.
`compute_credit` then scored them under each limit, so the models and references are always the default's.

| Percent | Paid of 960: seeds 404, 405, 406 | Total | Poison of 97: pending reward | Weighted |
|---|---|---|---|---|
| **400** | 948, 957, 937 | 98.7% | 60 | 32 |
| 600 | 953, 960, 939 | 99.0% | 64 | 32 |
| 800 | 957, 960, 939 | 99.2% | 66 | 32 |
| 1,600 | 957, 960, 939 | 99.2% | 70 | 32 |
| 10,000 | 957, 960, 939 | 99.2% | 76 | 32 |

**No value reaches 99.5% in total.** From 800 on, no honest update is `harmful`, and the other 24 are `not_from_shard`, 21 of them on seed 406.
Other attackers were measured in round 1 only: no value changed the results of 14 behaviors, and none of 24 noise updates was paid.

A pool with mixed scripts gains honest pay from 800, and gives no further poison weight. As a default, it would give more poison a pending reward,
and the default already accepts more of three attackers than 0.2.0 does (see the last table). Open training, where no audit follows, was not measured.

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

Only the first wave's reference updates count. Waiting for later ones would put every sum after the deadline. `verify` orders the leaves by their signed task IDs,
and requires all reference updates of some first leaves of distinct committees. No signature shows when that wave closed.

## Against 0.2.0, on the same corpus and seed

| Behavior | Attempts | Accepted by 0.2.0 | Accepted now | Weighted now |
|---|---|---|---|---|
| `cached-gradients`, `own-gradient`, `public-gradient` | 144 | 94, 134, 1 | 97, 137, 1 | 0, 9, 1 |
| `rare-token-poison`, `rare-sequence-poison`, `atypical-sequence-poison` | 96 | 96, 94, 74 | 96, 94, 78 | 69, 66, 41 |
