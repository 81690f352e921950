# Step search against outer Nesterov momentum

**Problem.** A round's mean needs a step size. The first design measured four candidates and step 0 on
a fresh batch. Its early choices alternated (2, 4, 1, 4, 1, 2, 1, 2), as a greedy line search does on an
ill-conditioned loss.

The first figures are from
commit 8208540, with its scorer, 15 honest keys and seed 1. Loss reduction is in nats.

| Momentum | Step | Stand-in, round 10 | Round 20 | Round 50 | Honest paid | Tiny, round 50 |
|---|---|---|---|---|---|---|
| 0 | search | 0.451 | 0.541 | 0.639 | 89% | 0.527 |
| 0 | 1 | not run | | | | 0.523 |
| **0.7** | **search** | 0.488 | 0.615 | 0.753 | 89% | 0.604 |
| 0.7 | 1 | 0.489 | 0.619 | 0.792 | 99% | 0.643 |
| 0.9 | 0.7 | 0.487 | 0.645 | 0.868 | 93% | 0.684 |
| 0.9 | 0.3 | not run | | | | 0.606 |

The guess that a search makes momentum unnecessary was wrong. On the stand-in, momentum alone gains
18%. The search alone gains under 1% on the tiny preset, and with momentum it *costs* 5%: it took step
0.5 in 21 of 50 rounds, where step 1 is better in the long run.

**First choice.** Momentum 0.7 with the search. It gives up 13% against the best row. The search is the only
check on the merged update, and needs no tuning per model. The velocity is an integer vector, so the
model stays recomputable with or without momentum.

## Candidates

Over 100 rounds with 12 keys and momentum 0.7, the search chose step 0 in 7 rounds (all after round
60), 0.5 in 64, 1 in 28, 2 once and 4 never.

With 48 workers, the loss drop in 0.001 nats:

| Round | Step 0.5 | 1 | 1.5 | 2 | 3 | 4 |
|---|---|---|---|---|---|---|
| 1 | 67 | 116 | 135 | 115 | -72 | -424 |
| 2 | 48 | 80 | 96 | 95 | 45 | -57 |
| 3 | 53 | 54 | -34 | -249 | -1,037 | -2,079 |
| 20 | 6.3 | 10.2 | 11.5 | 10.1 | -1.3 | -24 |
| 21 | 9.2 | 13.7 | 13.5 | 8.0 | -21 | -77 |
| 22 | 6.7 | 10.6 | 11.4 | 8.8 | -7.4 | -40 |

Large pools were expected to need large steps. But the workers' independent noise adds at most
`divergence / 48` = 0.0006 nats per squared step, against 0.005 or more in all.
Removing it moves these optima by under 10%. That is derived for early rounds; no pool of 20,000 was run
on this grid.

(0.5, 1, 1.5, 3) fits these rounds better than (0.5, 1, 2, 4), but was not run. On the tiny preset,
(0.75, 1, 1.5, 2.5) reached 0.558 after 40 rounds against 0.549, and was behind until round 30: no
clear difference with one seed.

## The largest useful step

The step with the lowest loss is greedy: it settles at the noise floor of the steep directions, where
little gain is left to pay workers for, and crawls along the flat ones. The alternative takes the
*largest* candidate whose loss is below that of step 0, which keeps the check on the merged update.
Stand-in, standard library, 8 workers, one seed; held-out loss in nats. Some runs were stopped early.

| Momentum | Candidates | Rule | Round 20 | 50 | 70 | 100 | Honest paid |
|---|---|---|---|---|---|---|---|
| 0.7 | 0.5, 1, 2, 4 | lowest loss | 1.703 | 1.608 | 1.578 | 1.537 | 90% |
| 0.7 | 0.5, 1 | largest | 1.704 | 1.599 | 1.552 | | 92% |
| 0.7 | 0.5, 1 | largest, with slack | 1.704 | 1.567 | 1.520 | | 100% |
| 0.9 | 0.35, 0.7 | lowest loss | 1.683 | 1.524 | 1.483 | | 91% |
| **0.9** | **0.35, 0.7** | **largest** | 1.683 | 1.514 | 1.459 | 1.403 | 98% |
| 0.9 | 0.35, 0.7 | largest, with slack | 1.683 | 1.510 | 1.456 | 1.401 | 98% |
| 0.9 | 0.25, 0.5 | largest | 1.716 | 1.548 | 1.491 | | 95% |
| 0.9 | 0.5, 1 | largest | 1.655 | 1.496 | 1.472 | 1.457 | 92% |

Slack accepts a step that raises the loss by up to half a reference divergence. It gains nothing at the
chosen setting, so the stricter rule stays. Candidates of 0.5 and 1 lead for 60 rounds and then stall:
step 0 wins in 16 rounds, and each time resets the velocity. Two candidates instead of four also halve
the step votes. `python -m benchmarks.scoring_study results 'outer-*'` repeats the rows with the
product's rule, on the reporting corpus.

Faster learning has a price on a model with little capacity. The tiny preset nears its limit sooner, and
over 100 rounds only 63-65% of 8 honest workers' updates were paid; with 32 workers, 54% over 60.
