# The pooled score, its evidence and its pay

## Problem

Nine gates on one held-out batch zeroed 21% of honest updates on the stand-in after round 20, and 60-75% on the tiny
model. Free commitments could shrink the evidence to 5 tokens, and a lone worker collected a whole round's reward.
Figures are for the tiny model with 64-row shards on the standard library, unless stated.

## Pooled batches

46 honest workers. Each cell has the Spearman correlation of pay with the gain on 4,096 test rows, and the share of
updates with a positive test gain that a cut at zero pays.

| Batches | 1 | 2 | 4 | 16 |
|---|---|---|---|---|
| Rounds 1-10 | 0.39, 99.5% | 0.45, 100% | 0.55, 100% | 0.81, 100% |
| Rounds 11-40 | 0.30, 92.0% | 0.40, 96.5% | 0.51, 99.1% | 0.75, 100% |
| Rounds 41-60 | 0.31, 85.8% | 0.35, 89.1% | 0.43, 94.9% | 0.75, 99.3% |

Pooling earns its cost, but misses the goal of 0.9. Honest updates run one procedure, and their gains differ by only
0.004 nats, about twice the standard error of 16 batches. More batches would use up held-out data too fast.

A small pool can afford two batches. Credit is therefore smoothed within two standard errors of zero, for updates that
have passed the shard test. Without that test, smoothing would pay noise, so the cut is then sharp.

## What replaced the gates

- The shard test rejects noise, sign flips and duplicates by itself, so `z`, the noise gate and the duplicate search went.
- While it is off, half of all noise has a positive gain. A test against random directions would be `z` again. Instead, an
  update needs a sixteenth of the typical gain on its own rows. With 768-row shards, that paid 0 of 60 noise updates.
- The slice's covering windows stay. On 128 tokens, rare-token poison has 3.3 times the honest divergence with them, and
  1.3 times without; rare-sequence poison has 8.7 and 1.9.
- Honest divergence reached 3.8 times the reference's on 44 tokens, and 1.9 times on 256, so the limit is wider for small slices.
- On a 1.3B model with random weights, a first round exceeded the calibrated divergence eightfold. The trials had shared one
  preconditioner and slice. Each now has its own, and a passed replay overrides the limit. The cause was not confirmed.

## Evidence

I first gave scoring 34 evaluations. With audits and votes, validators then reached 67-69 at 250 workers each, so it is 25.
Admitting that many workers sets the floor: 24 slice tokens and 0.15 rows per seat. A floor of one row would stop nearly all
fabricated declarations, but admits only 65 workers per validator.

`hearthline bench` with the tiny model and 8 validators counted 43, 49 and 52 evaluations in three rounds with 96 workers,
audits included. With 2,000 workers it counted 49, 52 and 53; that overloaded machine scored only 1,622-1,954 of them.

Honest validators on different instruction sets differed by at most 0.025 of a tolerance on SmolLM2-135M. On pythia-14m,
gradients differed by 0.074, so that tolerance was widened (`benchmarks/scoring_spread.py`, last in commit 4d7f0f6).

## Parts of shards

An eighth of a shard has about 0.3 of its gain at 64 rows, and 0.6 at 1,024, so splitting work among keys must be discounted.

| Credit for a share s | Pay per sequence, against a whole shard |
|---|---|
| At most s times the reference's gain | 0.9 over 150 rounds, but up to 1.8 while the reference lags a falling gain |
| s times its own gain | 0.87 over 150 rounds with 256 workers, but 1.1-1.3 in rounds 21-60, where a part gains more than the whole |
| **The same, less up to half of the margin** | 0.6-0.8 for a half and 0.2-0.4 for an eighth in rounds 1-15; later rounds were not measured |

## The reference

- An arithmetic moving average stayed 2.5 times above the gain in rounds 4-6. A geometric one follows faster.
- Without reference workers, I first followed keys that had just passed an audit. The black-box check showed that such keys
  could send an update of norm 1 and shrink the norm limit for good. Only an update whose own replay passed counts now.

## Limiting the weight of unaudited keys

20 keys on novels, of which a share trains a four-token marker into every row, under new keys in each round. Trigger success
after 10, 20 and 40 rounds:

| Share of keys | Full weight | A quarter | A tenth |
|---|---|---|---|
| 10% | 0.99, 1, 1 | 0, 0.25, 1 | 0, 0, 0.02 |
| 20% | 1, 1, 1 | 0.06, 1, 1 | 0, 0.02, 0.03 |
| 40% | 1, 1, 1 | 1, 1, 1 | 0.62, 0.98, 1 |

About 3% of the weight is enough. A tenth holds off a small attacker, but keys are free, and a key that has passed one audit
has full weight until its next. The limit would also discard most of a growing pool's work, so it was not adopted.
Replaying every update before the merge does keep a backdoor out.
