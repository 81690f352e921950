# Stake only for exact values

**Problem.** A worker without stake crafted an update in 6-12 CPU-seconds that zeroed one token's residual stream.
RMSNorm then amplified float32 rounding to 45-163 tolerances. A validator with two threads, and so other kernels,
lost the dispute and half of its stake. Row checks no longer run the model on a worker's weights, but the slice and the
step vote do, and a worker that alone supplies a round's mean chooses the next model.

## Options

Only the last was built. The figures of the others are calculated.

| Option | Why not |
|---|---|
| Pin the kernels | It costs 1.5 times the CPU on the critical path, and covers neither GPUs nor ARM. |
| Jurors test stability, in float64 or with perturbed weights | A heuristic: an attacker knows each kernel's rounding errors, and amplification compounds across layers. Each crafted update would also still cost a jury. |
| Suspend, but do not slash | This was my first plan. Suspension voids reports, so a worker could remove the three honest members of a committee with four colluders: 1.2% of committees, against 1e-5. With over a third of the validators on other kernels, the round would restart forever. |
| The same, with backups for each suspended member | Keeping the risk within 1.25 times needs three backups each, without precomputed gradients. Lying colluders would add 80% to the work. |
| Zero every update with conflicting reports | One colluder could zero any update in 68% of the committees. |
| **Penalties by the kind of value, and reviews** | Chosen. |

An honest validator that measures a crafted update sends the same messages as a colluder that lies about an honest
one. Any rule that silences the second therefore silences the first, so dissent on a divergence must always count.

## The rule

- Norm, gain, excess, spread and sums are integer functions of signed inputs. Only they suspend and slash.
- Gradients, replays and row checks run on the published model. A contradicted answer costs the round's pay. The
  validator's row checks are ignored from then on, because each false accusation costs six gradients. Its other answers
  count, so no quorum changes.
- Divergences and losses run on weights that workers choose. A contradicted one is merely unpaid.

A review settles conflicting floats, with a lead of 11 along the committee's own order. Colluders reach that with
probability 5e-9 per committee, however many reviews they cause. Rows are decided separately: with one decision for all
rows, an unstable update would end the vote as split, and the median of 21 answers would set its neighbors.

## What it costs

A review takes about 16 measurements of an update, or about 44 if honest validators differ. A forged declaration already
costs more tokens. But colluders are no longer ejected for false floats, so they can repeat them in every round, for
their pay. `benchmarks.simulate_rounds` at full scale, with one seed:

| 15% of the validators | Seconds to finality | Evaluations | GB per validator |
|---|---|---|---|
| Lie only with a quorum | 3.5 | 32.8 | 1.05 |
| Falsify one divergence per leaf | 3.7 | 33.6 | 1.23 |
| Use all other strategies at once | 4.3 | 32.5 | 0.99 |
| Falsify every divergence (`force_reviews`) | 8.8 | 32.0 | 2.81 |

No score changed. A lead of 7 would cut the added downloads by over half, and add a third to the risk per leaf.

## Row checks and concentrated updates

Two kernels' gradients differ by 1e-6, which flips a few int8 codes. On the stand-in, I put an update's whole norm on the
coordinates with the largest gradients, and compared 240 checks on two kernels:

| Value per coordinate | Largest difference, in tolerances | Bound for one flip |
|---|---|---|
| 32,767 | 0.33 | 0.95 |
| 8,000 | 0.14 | 0.23 |
| 2,000 | 0.07 | 0.06 |

A conflict needs more than 1, which a stronger attack later reached, so the tolerance is now 5.5 times wider
([review](version-3-review.md)). Beyond it, honest validators can lose a round's pay, and each causes at most one dispute.

## An unstable published model

A worker that supplies a whole mean can cancel one token's residual stream in the next model. Everything that the next round derives
from that model then breaks. I had expected gradients and row checks, but replays on another device broke too, and
`is_result_stable` did not notice. An inexact worker would have forfeited its pending pay.

Only the last option was built.

| Option | Why not |
|---|---|
| Vote on the candidates' gradient norm | It triples the step vote's work, and misses tokens that the step batch lacks. |
| A random step size, or noise in the published model | It needs noise of several percent of the activations, which costs loss. A mean can be tangent to the singularity. |
| Ignore rows with steep gradients | If every row starts with the chosen token, nothing has a gain again, and the pool never recovers. |
| No penalty in a round with conflicting gradients | Colluders could declare every round unstable, and honest updates would still be zeroed. |
| **A floor under the input variance of normalization layers** | It removes the singularity, and changes no bit for ordinary inputs. So it needs no new rule, and stored self-tests stay valid. |

The floor applies to every pass through the published model that others must reproduce: gradients, declared gains, the slice's
base, the preconditioner and the first training step. Loss votes use the real model. The floor is 1/32 of the least variance
of 32 probe tokens in the base model. On three corpora and through round 32, text stayed 10 to 42 times above it. With a larger, random probe,
text had at least 0.36 of its least variance on the stand-in, `pythia-14m` and SmolLM2-135M. A share of the median would be simpler, but
`pythia-14m` has probe tokens 470 times below all text in one layer.

Tiny model, Perl's manual, with the token that starts 16% of the rows. The second device differs in 4 bits of each layer's output. The
last column is a prototype, whose floor was 1/64 of the median variance.

| | Honest model | Crafted | Crafted, with a floor |
|---|---|---|---|
| Gradient norm | 0.32 | 9,900 | 1.0 |
| Relative difference between the devices' gradients | 1e-5 | 3.8 | 3e-5 |
| Largest difference of a row gain, in tolerances | 0.003 | 98,000 | 0.03 |
| Difference of a divergence, in tolerances | 5e-6 | 2.2 | 6e-6 |
| An honest update's excess, in nats | 0.32 | -138 | 0.21 |

Replays differed by 100 tolerances, and the test now requires less than one. A row's gradient takes 2-8% more CPU on the tiny model, and declaring 0-2%.

**This bounds one amplifier, and proves nothing.** I also maximized one token's sensitivity directly, at a lower loss and with up to three times the norm limit.
Four such models never reached the floor, and the devices differed by at most 0.18 tolerances. But their gradients were 2 to 7 times as large, which makes
first-order gains noisy: 2 of 24 honest updates had `no_gain`, and one had weight 1. A cancellation without regard to the loss left 1.6 tolerances in a row check
despite the floor, so the test uses models whose loss is lower, as the step vote requires. Kinks, such as ReLU's or a router's, are not covered.

## An independent attack on the floor and on scoring revision 2

A tester who wrote neither found no penalized honest validator, stuck round, failed `verify` or wrong mean.

| Attack | Runs | Test |
|---|---|---|
| 150 of 200 updates copy three others, half with false rows. Reveals are logged late, and two validators pause near the deadline. With previews, every batch has an `EstimateWeights`. | 40 simulated seeds, each with and without previews | `test_equal_update_attacks` keeps two seeds |
| Copies with true, constant and alternating extreme declarations; an identical file; a negated update; two zero updates | One round on four real validators, then `verify` | `test_crafted_updates` |
| A published model with one token's variance at 0.01, 0.2, 0.6 and 1 times the floor | Gradients, row gains and divergences on two devices | `test_hostile_updates` |

The second device is simulated rounding on a CPU. The simulated rounds had no colluding validators, and the floor attack covered one layer.

## Rules in version 5

Answers *match* within 1/8 of the tolerance. A vote is decided by matching answers that outnumber all its
other assignees by a required *lead*, or that are a majority of all unsuspended validators. Assignees that
have not answered count against them. A share p of colluders therefore reaches a lead of n with probability
at most (p / (1 - p))^n, whatever the timing.

| Vote | Needs |
|---|---|
| Dispute, divergence, step loss, evaluation loss | a majority of at least `jury_size` (41) assignees |
| Gradient of one held-out batch | a lead of `committee_size` (7) |
| Audit that passes | a lead of `first_audit_size` (6) or `audit_size` (2) |
| Audit that fails, or of an update in its own round | a lead of `first_audit_size` + 3 |
| Audit of a disputed sample; gradient or audit that penalizes a validator | a lead of `jury_size` / 4 + 1 |

A conflict about an exact value or a row check opens a vote, the *dispute*. Each penalizes a party, so a validator loses at most two.
Crafted weights can amplify rounding errors, so only exact values cost stake, and a round waits only for disputes about those.

| Wrong answer | Penalty |
|---|---|
| Norm, gain, excess, spread or sum | Suspension: no pay, and reports in unlocked leaves are void. The validator loses `slash_percent` (50%) of its stake, and is ejected. |
| Gradient, replay or row check, by over half the tolerance | The round's pay. Its row checks are ignored; other answers still count. |
| Accusation of an honest sample | No sample draws the validator again. |
| Divergence or loss | None: the median counts. |

If more than a third of the validators are suspended, or no quorum is left, the round discards the suspensions
and starts again after ten `task_timeout_ms`.
