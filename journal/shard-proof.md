# A shard proof that cannot be cached

**Problem.** The first proof (commit 70d7dd8) recorded sign bits of final hidden states and of loss
gradients. Both depend on the text and hardly on the adapter: values cached three rounds earlier
scored 1.00 and 0.99, the same as honest ones. One pass over the training set gave any number of keys
a valid proof.

## Option 1: a keyed term in the training loss

Keyed signs are added to the gradient at the final hidden states. This costs no compute.
`python -m benchmarks.keyed_loss_term --first-round 6`; one round, one seed, no outer momentum. The
cache correlation is what a forger reaches with unkeyed gradients.

| Model | Strength | Cache correlation | Loss drop, 24 workers | Paid | Loss drop, 256 workers | Paid |
|---|---|---|---|---|---|---|
| tiny | 0 | 0.98 | 0.0156 | 24 | 0.0168 | 256 |
| tiny | 1 | 0.70 | 0.0163 | 24 | 0.0161 | 249 |
| tiny | 3 | 0.34 | 0.0122 | 13 | 0.0117 | 117 |
| tiny | 10 | 0.10 | 0.0033 | 3 | 0.0060 | 34 |
| stand-in | 0 | 0.99 | 0.0475 | 24 | not run | |
| stand-in | 1 | 0.86 | 0.0495 | 24 | not run | |
| stand-in | 3 | 0.55 | 0.0299 | 23 | not run | |

A term strong enough to separate forgeries costs 30-37% of the round's gain. The guess that the cost
averages out over hundreds of workers was wrong at strength 3: Adam normalizes the noisy gradient, so
each update carries less signal. The limits came from unkeyed rounds and the step candidates were the
default ones, so a pool tuned for the term would lose somewhat less.

## Option 2, chosen: a separate keyed backward pass

The recorder backpropagates keyed signs alone, through the graph that training has just built. The
update is bit for bit the same as without a proof, and the proof no longer depends on the worker's
loss function. Training takes 1.56 times the CPU (the estimate was 1.35). A forger has to run the
forward pass and this backward pass for every key: a little over half of an honest worker's compute.

`python -m benchmarks.proof_forgeries`; lowest to highest of 24 sequences, about 100 tokens each:

| Proof | Stand-in (limit 0.55) | distilgpt2 (limit 0.21) |
|---|---|---|
| Honest, recorded after the last step | 0.95 to 0.98 | 0.42 to 0.92 |
| Cached for another key | -0.12 to 0.13 | -0.17 to 0.10 |
| The key's pass on one other sequence | 0.03 to 0.21 | -0.05 to 0.13 |
| Mean of its passes on 8 other sequences | 0.12 to 0.30 | -0.07 to 0.24 |

- distilgpt2 on source code moves so much in one shard that a fixed limit would refuse honest
  workers. The limit therefore follows the reference workers' lowest agreement. Its margin is thin.
- A prefix is enough to check: the cosine on 32 tokens is 0.95 on the stand-in, 0.76 on pythia-14m and
  0.75 on SmolLM2-135M. Large pools check a shorter prefix, and the hidden-state bits were dropped.
- Under bfloat16 autocast the cosine is 0.99 on the stand-in but 0.46 on pythia-14m.
- Bits are weighted by the magnitude of the recomputed projection. A plain count jumps when a
  projection is near zero, and honest validators would then differ.

## What it does not do

The proof shows that the key paid for the passes, not that the update came from them. A copier that
runs them and submits a copy below the duplicate threshold is paid whenever that copy lowers the
loss. In round 2, a round 1 update had 1.1-1.3 times the gain per norm of a fresh one, so no
threshold on the measurements separates them.

## Tying the update to the shard: no test was strong enough

All figures are from prototypes on the standard library.

**Does the update contain the challenged sequence's gradient?** Stand-in, round 3, 6 workers, 132
sequences. The statistic is the normalized dot product of the update and one sequence's gradient.
Whitening used each layer's input and output-gradient covariances on the held-out batch. The last
column is the share of other workers' updates that pass a limit which refuses 2% of the own ones.

| Gradient | Own update | Another worker's | Separation, in deviations | Pass |
|---|---|---|---|---|
| Plain | 0.153 ± 0.068 | 0.091 ± 0.061 | 0.9 | 87% |
| Half whitened | 0.058 ± 0.029 | 0.022 ± 0.014 | 1.6 | 66% |
| Whitened, damping 0.1 | 0.028 ± 0.016 | 0.008 ± 0.006 | 1.7 | 50% |
| The same, each token normalized | 0.028 ± 0.015 | 0.011 ± 0.006 | 1.5 | 76% |

The guess that whitening would give a million independent directions was wrong: different files share
too much text. Adam also weights its first step five times as much as its last, so a sharper test would
have to prescribe the optimizer. A validator can afford two sequences per update.

**Can the proof at least cost as much as training?** A second byte per token from the real loss's
gradient would force both backward passes, unless one pass with a mix of both signals satisfies both
checks. Median agreement (lowest for the honest proof) of 24 sequences:

| Proof | Stand-in, round 1: keyed, loss | Round 20 | Tiny, round 3 |
|---|---|---|---|
| Honest | 0.97 (0.91), 0.92 (0.81) | 0.97 (0.94), 0.95 (0.90) | 0.98 (0.91), 0.97 (0.88) |
| One mixed pass, weight 2 | 0.54, 0.71 | 0.56, 0.70 | 0.72, 0.49 |
| One mixed pass, weight 3 | 0.67, 0.58 | 0.67, 0.55 | 0.80, 0.35 |

A limit of 0.75 would separate these on the presets, but honest distilgpt2 proofs go down to 0.42. The
loss bits can be cached, and would forbid any other training loss. Copies would still be paid, at a
higher cost. Not adopted.

**Rejected by argument.**

- *A keyed watermark in the update.* A copier can compute it and add it to the copy.
- *Per-sequence gradients at coordinates drawn from the update's hash.* Forging about 10 of 64 rows makes
  their sum match any update, and two spot checks miss that 7 times in 10.
- *A lower duplicate threshold.* Honest pairs have cosine 0.32-0.38 in round 3 and up to 0.66 in round 1,
  and clones at cosine 0.7 to a withheld original have 0.49 among themselves.
- *Detecting the added noise by its flat spectrum.* It would refuse optimizers that whiten their updates,
  and a copier can use signed sums of public updates as noise.

An honest update is the pool's mean direction plus a part that is specific to its shard. A copier can
estimate the first and imitate the second, so only the shard's own gradients tell them apart. Two
sequences carry too little of those. **P6 therefore does not hold for a copier that computes valid proofs.**
