# The limits that an update must meet

Calibrated on the standard library. Each entry starts from a failure of the first rules (commit
3baaa6f).

## Structured noise passed `z`

`z` assumed an independent sign per value. Largest values over 120 draws per kind, stand-in, round
21; for honest updates, the range. The last column is relative to the honest median.

| Update | `z` per value | Per row | Per column | Per tensor | Divergence / squared norm |
|---|---|---|---|---|---|
| Honest | 21-112 | 6.6-31 | 9.3-32 | 2.9-5.7 | 0.91-1.07 |
| Gaussian | 2.5 | 2.5 | 2.5 | 2.4 | under 0.01 |
| A public update with random row signs | 11.4 | 3.3 | 10.4 | 2.6 | 0.03 |
| The adapter with random tensor signs | 35 | 12.5 | 15 | 2.5 | 0.03 |

- `z` now uses row sums and column sums. Columns count half: B has only `rank` of them, and at full
  weight the tiny preset's honest `z` was 10 in round 1.
- A `z` per tensor has too few terms to separate anything. Instead, an update is `mostly_noise` if its
  divergence per squared norm is under 8% of the reference's *and* its gain per norm is under 60%.
  The second condition protects honest updates in rounds whose divergence drops.

## Norm headroom was free room for attackers

At 2.5 times the honest norm, a copy could carry enough noise to evade the duplicate search at its
full score. The limit is now 1.25 times the moving reference norm. The worker library scales an
update down to fit, so the limit refuses no honest worker. A worker that declared one sequence could
earn three times the honest pay per sequence; the cap per sequence now falls to the reference's.

## The reference lags after an overshoot

When a step overshoots, the next round's honest gain and divergence jump together: up to 6.8 times
the reference divergence, against a limit of 3. The limit now grows with the squared gain, never
beyond the gain itself. With that relief capped at 2 times, 4 of 20 honest updates were still refused
in that round; the cap is 4. Two alternatives were not built. Limits from the same round's reference
workers make every leaf wait for their leaves. A reference update that each validator trains would
bring optimizer rounding into the agreement between validators.

The lag also works the other way. In one of 12 rounds with outer momentum, honest scores fell to 0.16
of the reference, and 8 of 20 were under `min_score_percent` in both modes.

## Sharpening raised the loss at a small KL divergence

On an overconfident model, an update with 2.4 times the reference divergence raised the loss by 4.7
times it, and was paid. Reporting the larger of KL and the loss's curvature refused an honest update of
a randomly initialized Falcon. The divergence is now the larger of KL and the estimated loss increase
at the full step.

## Poison inside the divergence limit

Early in training, an honest update lowers the loss at its full step by about 3 reference divergences. A
limit of 3 divergences then admits updates that raise it. The independent check was paid for 4 of 19 such
updates, and suggested relating curvature to the update's own gain. The score already determines the
estimated loss increase, so `raises_loss` needed no new measurement. With `G` as the reference's gain
per divergence, on the calibration corpus with two typical halves as the slice:

| Limit on the loss increase | Stand-in: honest lost, harmful paid, fainter poison paid | Tiny |
|---|---|---|
| None | 0, 0.37%, not counted | 0.9%, 2.4%, not counted |
| `max(0.25, 2.5 - G)` divergences | 0, 0.14%, 22% | 1.0%, 0.77%, 14% |
| Also curvature at most `max(1, 3 / G)` gains | 0.2%, 0.14%, 19% | 1.5%, 0.33%, 11% |
| **Also at most `max(0.75, 3 / G)` gains** | 0.2%, 0.09%, 14% | 3.8%, 0.16%, 8% |
| Also at most `max(0.75, 2.5 / G)` gains | 1.4%, 0.05%, 9% | 4.4%, 0.16%, 8% |

The floors exist because honest gain can fall to a third between rounds. The same lag rules out
`max_divergence_percent` 200, which loses 3% of honest stand-in updates and 5-7% of tiny ones, and
`min_curvature_percent` 35: honest updates have reached 0.32 of the reference gain with 0.21 of its
divergence.

In one round, 40 shuffled-token updates were paid by declaring 8 sequences, which cut `min_score` to an
eighth while their norm was at the limit. An honest squared norm is proportional to the sequences
trained, so `min_score` now follows whichever share is larger.

## Tolerances

Every reported value is continuous in the floating-point results and clamped. The score fades to zero
where the divergence is too large to be paid, and the denominator of `z` has a floor.
`python -m benchmarks.scoring_spread --first-round 2` measures 54 crafted updates on 1-3 threads
with AVX-512, AVX2 and scalar kernels, on one host. The target is 0.0625 of the tolerance.

| Model | Largest difference in any field, as a share of its tolerance | Step loss |
|---|---|---|
| stand-in | 0.0001 | 0.0001 |
| pythia-14m, batch of 16 | 0.012 | 0.061 |

Pythia's step loss was at 0.12 of the first `LOSS_TOLERANCE`, which was then doubled. The self-test
accepts a thirty-second of the tolerance: at a sixteenth, emulated TF32 products passed it.
