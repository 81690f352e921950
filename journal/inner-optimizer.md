# The workers' optimizer

**Problem.** With 0.1.0's Adam at a fixed rate, 256 workers learned more slowly than one tuned process.
The replacement must replay for audits, keep single updates' gains above zero, and cost little.

Everything was chosen on the standard library, with one seed per run; a second seed moved one loss by
0.004. Losses are held-out, in nats, with shards of 64 sequences. Losses compare only within a column.

| Best rate tried | Tiny, 16 workers, 30 rounds, real gates | Stand-in, 4 workers, 15 rounds | pythia-14m, the same |
|---|---|---|---|
| Adam, beta1 0.5 | 1.630 (4 rates) | 1.499 | 3.286 |
| Muon | 1.613 (3 rates; the highest won) | 1.472 | 3.285 |
| **Public preconditioner** | **1.595** (1 rate) | **1.415** | **3.233** |
| Preconditioner, then Muon | | 1.413 | 3.295 |

The last two columns come from a prototype with equal weights and whole covariances, at the single rate
0.002, with damping 0.2 in the third row and 0.03 in the fourth. In the first column, all three
optimizers had 100% of their updates paid. Adam and Muon are in commit cf2c875,
`benchmarks/inner_optimizers.py`.

**Chosen.** Each round, a sixteenth of a shard of public rows (16 to 128) gives the covariance of every
layer's inputs and output gradients. A step multiplies the gradient by their damped inverses, and
scales each tensor to an RMS of the learning rate. There is no inner momentum.

## Each choice by itself

The prototype on the tiny model, 16 workers, rate 0.005, damping 0.1, from 1.605:

| Change | Loss | Decision |
|---|---|---|
| Also K-FAC's rank-by-rank factors | 1.599 | Dropped: they lost on both larger models (1.482 against 1.470; 3.245 against 3.240). |
| Inner momentum 0.5 | 1.607 | Dropped. |
| One norm for the whole step | 1.624 | Per tensor. |
| 8 or 64 public rows, not 16 | 1.609, 1.599 | The count grows with the shard. |
| Damping 0.03 or 0.3 | 1.612, 1.603 | 0.2. On the stand-in, 0.03 gave 1.482 and 0.2 gave 1.415. |
| Unit-length rows in the covariance | 1.604 | Dropped. |
| Only 32 or 16 directions, of 64 to 128 | 1.623, 1.632 | 128. |

Whole covariances of a 1.3B model would be larger than the model, so a one-pass Nystroem sketch keeps
128 directions. That has a price: 64 directions cost nothing on the stand-in, but 0.03 on pythia-14m.

**Wrong guesses.**

- A step of fixed length in the Fisher metric was to make one rate fit all models. It reached 1.643 at
  best, and 1.896 at twice that length.
- Preconditioned updates avoid sensitive directions, so their 4-bit previews were expected to diverge
  far more. They differ by 1% at most, on pythia-14m and SmolLM2-135M.

**The state that auditors report** is the RMS of all steps' raw gradients. The last gradient alone
could be recovered from the published update in a few passes.

## A larger model

On SmolLM2-135M, with 4 workers, 32 rows of 64 tokens and equal weights, 8 rounds took the loss from
2.805 to 2.656 with the better of two Adam rates. The preconditioner reached 2.634 at the rate that
`init` finds, 0.0076, and 2.638 at 0.003. That rate is too near the limit: at 0.008, the first round's
whole mean raised the loss. The step search and the schedule correct it within a few rounds.
