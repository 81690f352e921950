# Limiting a flood after a few audits

## The problem

With [one rate](one-rate.md), 100 free noise keys [held 93% of a full round's pay until round 174](bugs/flood-delays-honest-pay.md). Their share returned one audit at a time.
A round's cost must stay bounded, and honest updates that fail a test must earn the common rate. Those are common: in the [studies](../docs/scoring.md#measured-results), 80% and 94% failed in a pool's first rounds.

## Options

The state machine ran with 8 validators. *Flood* is one round with 8 vetted keys that are due 112,500 each, 8 false pending updates and N noise keys, at 6 audits a round; the honest keys keep training.
*Launch* is one round without any attack: 80 of 100 honest newcomers fail a test, and the round pays for 20.

| Option | Flood of 100: award, then with refunds | Of 30 | Of 10 | Launch: failed test, other update |
|---|---|---|---|---|
| One rate, and 25% after one failure | 7,894; no refund in 45 rounds | 20,454; 28,124 in round 38 | 37,500; 74,999 in round 42 | 9,000, 9,000 |
| Suspect claims always share 5% | 53,437; 106,872 in round 7 | 53,437; 106,873 in round 7 | 53,437; 106,874 in round 9 | **569, 40,714** |
| Limit a flood afterwards, with a quarter of the audits as probes | 7,894; no refund in 45 rounds | 20,454; 112,497 in round 34 | 37,500; 112,500 in round 22 | 9,000, 9,000 |
| **The same with half of them, and awards ranked by their shortfall** | 7,894; 106,854 in round 7 | 20,454; 112,497 in round 11 | 37,500; 112,500 in round 8 | 9,000, 9,000 |

Starting low is simplest, and gives the best awards. It was my first choice, until I read how often honest launches fail: it underpays them for good, without any attacker.
Raising the limit with the pass rate comes too late for those rounds. The chosen rule only delays, unless there is a flood.

In the third row I had expected the refund as soon as the claims were lowered, in round 5. The diluted honest awards were then a fourteenth of the later ones, and waited behind them.

Not built:

| Option | Problem |
|---|---|
| Award the others in full, and take it back if suspect claims pass | Pending pay falls although its key is honest, and what has vested cannot be taken back. |
| Pay proven claims from later rounds | That is version 5: the round's work costs more than `round_reward`. |
| Estimate the honest share from vetted keys' failed tests | A launch has none, and only a tenth of them is screened. |
| Size the reserve by a confidence bound on the pass rate | Eight failures bound it only to 30%, which leaves 100 noise keys 79% of that round. |

## The rule

- While suspect awards hold over 5% of a diluted period with other keys, and no flood is known, up to 8 of them go first in each round, but at most half of its audits.
- A failed or expired suspect key scores 1, and a passed one -4. After each round the score is kept between 0 and 4.
- At 4, if over 32 suspect keys remain, their periods are flooded. Unproven keys' claims fall in proportion, until the suspect awards hold 5% of the period or the others can get the full rate.
  The record lists these `withheld_amounts`. They are refunded like forfeits, and count as their keys' shortfall. Each claim keeps its audit, and after the last one those that passed share the 5%.
- Until then `max_suspect_percent` is 5, or 1 once the flooded periods reserve half a `round_reward` for suspect awards. Otherwise it is 100.

## What it costs

- An honest failed test in a flood's first two rounds used to earn the common rate after the flood's last audit. It now [shares the 5%](bugs/flood-lowers-failed-tests.md), as do those of later rounds, which had 25%.
  In return, up to 32 cheaters no longer lower any honest rate; one used to.
- Those 32 are all audited early. An attacker who repeats that can take up to 8 audits a round, but only of a pool with more work than its reward covers.
- A lasting flood still takes 1%. A refund of it would be due only after the flood's last audit.

## Checks

| Run | Result |
|---|---|
| `devtools.simulation.claim_attacks` with floods of up to 90 keys a round, seeds 700-759 and 800-859 | About half lowered claims. No invariant failed, no noise vested, and `verify` accepted all. |
| `benchmarks.sybil_pay --sybils 100 --seed 621` | False updates cost honest keys nothing under all six attacks. |
| `benchmarks.vested_pay --workers 600 --validators 40 --seed 622` | Honest keys vested every award. Keys that cheat in 1%, 10% and 50% of their rounds vested 0.88, 0.73 and 0.63 per honest update. |
