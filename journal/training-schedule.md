# Rates, steps, shards, and how many workers help

**Problem.** 0.1.0 had one hand-set rate per preset, which could not change. The best rate differs
tenfold between models, and falls as a pool learns or shrinks. Choices were made on the standard
library with one seed per run, on the tiny model unless stated. Losses compare only within a list or table.

## The rate at `init`

Pools did best near 0.006 (tiny), from 0.002 up (stand-in), and anywhere from 0.0005 to 0.004 (pythia-14m).

- The rate with the lowest loss after four steps was 0.0063 on one corpus and 0.011 on another. It also
  needs a model that still has easy gains, which an upgraded pool's has not.
- **The rate at which four steps change predictions by 0.1 nats** was 0.0052 and 0.0061, and 0.0026 and
  0.0007 on the other two models.

## Adaptation

One factor grows after a round that took its largest step, and shrinks otherwise. Without a round limit:

| Factors | 4 workers, 30 rounds | 2 workers, 100 rounds | 8 workers, 100 rounds |
|---|---|---|---|
| None | 1.747 | 1.755 | 1.641 |
| **1.04, 0.85** | **1.710** | **1.670** | **1.596** |
| 1.07, 0.93 | 1.716 | 1.679 | 1.601 |
| 1.1, 0.85 | 1.715 | 1.683 | 1.601 |

- **The floor.** 1/32 was a wrong guess: the step batch's noise alone drove the factor there. After 150
  rounds with 16-row batches, floors of 1/32, 1/16, 1/8 and 1/4 gave 1.621, 1.613, 1.602 and 1.606.
- **Above 1, the factor lengthens the step, not the rate.** With 64 workers, doubling the rate left the
  loss at 1.574, and the last single gains 1.2 deviations above zero. Doubled steps gave 1.566 and 3.8.
- **Decay** over the last 60% of `max_rounds` gains 0.009 with 64 workers and 0.002 with 4. Decaying the
  rate beat decaying the step: 1.612 against 1.649.
- **Momentum** 0.8 beat 0.9: 1.622 against 1.688. A warm-up rescued 0.9, but did not beat 0.8.
- **Refusing a step 0.03 nats above the best** costs about a tenth of the speed-up below (19.5 before,
  17.3 after, with 256 workers). Without it, round 2's honest updates can all fail the shard test.

Updates are scaled to a constant size, and the steps undo that. An upgraded pool's `scale_exponent`, the
velocity and the scoring limits then fit any rate.

## Shards

With 4 workers and 1,024 rows, batches of 4, 16 and 64 reached 1.514, 1.505 and 1.527, and half the rate
beat the whole one (1.505 against 1.515). So the batch grows with the root of the shard, and the rate
falls with its fourth root. Those 4 workers beat 256 workers with 64 rows (1.549) on a quarter of the compute.

## The knee near 64 workers did not move

| Attempt | Workers | Loss | Without it |
|---|---|---|---|
| Thirds of the workers at 0.5, 1 and 2 times the rate, merged equally | 64 | 1.588 | 1.574 |
| Batches of 2 | 64 | 1.569 | 1.574 |
| 128 public rows | 64 | 1.563 | 1.574 |
| 256 public rows, less damping, rank-by-rank factors | 256 | 1.558 | 1.549 |
| Momentum 0.9 with a warm-up | 256 | 1.549 | 1.549 |

With 256 workers, sampling noise is under 5% of what a step loses to curvature, so more workers have
little left to average away. The pool publishes that share as what its last half of workers adds. In the
run below, each doubling gained 68% from 4 to 16 workers, 22% up to 64, and 5% up to 256. In round 20,
the pools of 4, 16, 64 and 256 estimated 50%, 37%, 12% and 2%: too low for small pools, but right about the knee.

## Result

`python -m benchmarks.learning`, on Perl's manual and a new seed, with shards of 64 and nothing else set.
One process gets the best of 6 to 12 batch sizes and rates for each length of run, by test loss (3 for
the pool's optimizer on pythia-14m). With the pool's optimizer, its highest rate often won on the two
larger models, so those two figures are upper bounds.

| Speed-up | Tiny, 4 | 16 | 64 | 256 | Stand-in, 16 | pythia-14m, 16 |
|---|---|---|---|---|---|---|
| Against Adam | 3.7 | 10.4 | 15.6 | 17.3 | 10.0 | 5.7 |
| Against the pool's optimizer | 2.6 | 6.4 | 9.5 | 10.5 | 6.0 | 3.8 |

**With the default shard of 1,600 rows, the tiny model's speed-up is only 1.7 with 4 workers and 3.8 with
16** (Adam at batch 16 only). The loss is far lower, 1.772 against 1.916, but the pool reads the data
seven times and nears the adapter's limit.

Over 200 rounds with 16 workers, the test loss fell in every 20 rounds. With 32, 2, 32 and 4 workers for
50 rounds each, it fell until round 160, and then rose by 0.005: at the floor, 4 workers cannot improve
on what 32 have reached. The study does not apply the plateau rule.

## Repeated for release 0.5.0

Commit 4f8df126, the tiny model, Debian's `perl-doc` 5.36.0, seed 707. Both grids ran whole, except the pool's optimizer at 960 rounds.

| Workers | 4 | 16 | 64 | 256 |
|---|---|---|---|---|
| Test loss | 2.0324 | 1.9523 | 1.9233 | 1.9112 |
| Against Adam; the pool's optimizer | 4.2; 2.7 | 10.7; 6.4 | 15.0; 9.1 | 17.6; 10.7 |

| One process, rounds | 60 | 120 | 240 | 480 | 960 |
|---|---|---|---|---|---|
| Adam | 2.1006 | 2.0365 | 1.9779 | 1.9177 | 1.8696 |
| The pool's optimizer | 2.0599 | 1.9932 | 1.9328 | 1.8814 | |

All losses are about 0.035 above [those of 0.3.0](version-3-measurements.md#learning), the baselines' too, so the test set probably differs. Adam was always best at the grid's
smallest batch, 4, so a smaller one may lower the speed-ups. At least 99.9% of honest updates were paid. Attackers, default shards and larger models were not repeated.
