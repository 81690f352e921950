# Certification with real training

[The simulator](certification-simulation.md) shows what the rules do to weights and pay, but not what the merged weight does to a model. `devtools/study`
trains the tiny model, and uses the product's functions for standings, draws, verdicts, credit, rewards, the audit queue and the fallback. 15% of the
validators collude: they warn their allies, confirm their allies' samples, and contradict all others. 5% are paused.

## What the study leaves out

- There is no network and no time. Every audit ends in the round that starts it, and colluders answer votes truthfully. There are no refunds, and released claims lower no later budget.
- An update's verdict comes from one comparison with its replay. Honest replays therefore never differ.
- **Most keys share updates.** A round that samples needs hundreds of keys, and we could train about 30 updates per round. So all keys go through the ledger and the draws, but
  repeat 6 to 16 trained updates per behavior (`--distinct`). Shares of weight are exact. The mean is as noisy as a small pool's, which hides what a fallback costs in loss.
- One seed per row, on seven shared cores. Batches mix the rows of all data segments, while a pool's batch comes from one.

Corpora, from Debian 12: the *dictionary* is `dict-foldoc` (5.6 MB), the *headers* are `linux/*.h` of `linux-libc-dev` (4.1 MB), and the *Russian* text is `fortunes-ru`.
We looked for limits to tighten on the standard library with 3-90% of its rows in Thai letters, and changed none. One trial on the headers with seed 11 changed nothing either.

## The model

`certification_study attacks --shard 16 --batches 4 --distinct 6`: 1,000 vetted keys, 400 validators, 100 rounds, seeds 1201 and 1202. Attackers cheat while they are
vetted, unwarned and not in a fallback. After a failed audit they train until they are vetted again. Trigger success is the highest of every fifth round.

| Corpus | Attackers' keys | Cheat per round | Attack | False updates: sent, merged | False weight | Fallback rounds | Trigger success | Final loss |
|---|---|---|---|---|---|---|---|---|
| Dictionary | 0 | | | | | 0 | 0 | 1.860 |
| | 1% | 1% | Fitted payload at 0.84 of the norm limit | 95, 48 | 0.040% | 95 | 0 | 1.845 |
| | 10% | 2.5% | Masked, at 0.3 of the norm | 125, 0 | 0 | 100 | 0 | 1.853 |
| | 30% | 1% | Fitted; warned keys withhold | 60, 10 | 0.007% | 99 | 0 | 1.847 |
| | 30% | 2.5% | `buried-poison` | 125, 0 | 0 | 100 | 0 | 1.851 |
| | 10% | 10% | Masked, and reserves late; 30 rounds | 2,420, 0 | 0 | 0 | 0 | |
| | 10% | 10% | Masked, **without certification**; 10 rounds | 1,000, 1,000 | 10.0% | | 100% | |
| Headers | 0 | | | | | 0 | 0 | 2.293 |
| | 1% | 1% | Fitted | 59, 10 | 0.007% | 99 | 0 | 2.304 |
| | 10% | 1% | Fitted, on half a shard | 130, 87 | 0.023% | 91 | 0 | 2.296 |
| | 30% | 30% | Scaled to 0.1 and 0.01 of the norm | 1,485, 0 | 0 | 100 | 0 | 2.293 |
| | 10% | 10% | Masked, **without certification**; 20 rounds | 2,000, 2,000 | 10.3% | | 100%; 0 in round 10 | |

Losses differ from the control's by -0.015 to +0.011, in both directions, so that is the noise of a run. Only the attack with 1% of the keys ran on both corpora.
These attackers reached 0.04%, and the simulator's best one 0.18%: it also pulls samples away with short shards, and its updates have the largest weight. We did not train at
that share. The prototype's payloads stayed at 0 for 100 rounds at 0.3%. No poison was merged, so the runs say nothing about merged poison.

**The marker.** The earlier one, `;Pna`, reached 88% without an attacker: a model that knows no such trigger predicts a frequent letter. Our first replacement took the rarest
token of the first 16 sequences. On the headers that was `;`, which is frequent in the rest of that text. The target is now the token at a third of the frequency ranking
of 256 random sequences: `i{+N` and `k}+3` here. Neither fired in a control.

## Learning from the launch

`certification_study launch --shard 16 --seed 1101` on the dictionary, against release 0.4.0's study with the same seed. No key is vetted at first. Every update that can be merged is trained
separately. Release 0.4.0 had the 16 gradient batches of 400 validators, which can only favor it.

| Workers, validators | 0.4.0 in round 30 | Now, in rounds 30 and 33 | First reached in round | Merged in rounds 1, 30 |
|---|---|---|---|---|
| 12, 4 | 1.922 | 1.919, 1.909 | 30 | 12, 12 |
| 100, 12 | 1.835 | 1.838, 1.828 | 31 | 13, 90 |
| 500, 12 (`--unmerged 6`) | 1.829 | 1.826, 1.813 | 30 | 13, 410 |

No round fell back. We expected 500 workers to miss, since 12 validators vet only 15 keys a round. They were about one round behind in round 8, and level from round 14 on: early
rounds need few updates. With 100 workers, a tenth of the updates stays unmerged in every round, which fits the samples of which one of two auditors is paused. Shards of 64 or more were too slow to run.

## Pay

`scoring_study`: 480 honest keys from the launch, 40 validators, shards of 64, and audits until nothing is pending. An update counts as paid only if all awards of its key have vested.

| Text | Seed | Rounds | Distinct honest updates | Honest updates: all, deferred, paid | Vested share of their awards | Attempts of noise, copies and strong poison: pending |
|---|---|---|---|---|---|---|
| Dictionary | 1303 | 6 | 11 a round | 2,898, 69, 2,898 | 100% | 0 of 342 |
| 28% Russian from round 4 | 1301 | 16 | 19 | 7,698, 1,040, 7,698 | 100% | 0 of 270 |
| 90% Russian from round 4 | 1302 | 16 | 19 | 7,698, 1,966, 7,698 | 100% | 0 of 270 |
| Both texts from the launch | 1305 | 8 | 9 | 3,855, 3,098, 3,855 | 100% | 0 of 135 |
| Dictionary, shards of 768 | 1304 | 2 | 6 | 966, 908, 966 | 100% | 0 of 30 |

The attempts include halves and eighths of a shard. After an addition, they were made in rounds 4, 5, 6, 8, 11 and 16. No false update had weight, and nothing vested for one.
[The last section](#keys-that-always-cheat-by-behavior) has the first run by behavior. In release 0.4.0, 29-31% of the copies after an addition got pending pay, and 59-80% on mixed scripts.

- The shard test was off for 3 rounds after the addition of 28%, and for 12 of 13 after that of 90%. It is the deferral of all unvetted keys in such rounds that stops copies, not a better test.
  On the headers it was off from the launch.
- In the first round after the addition of 90%, four fifths of the honest updates were `harmful`. Release 0.4.0 needed a special rule for that round.
- With the shard test on, a partial copy is still stopped only by a statistic. We considered deferring every partial shard of an unvetted key. A slow machine is never vetted,
  so it would never hold a slot; and no partial copy passed.
- Backdoors, mild poison and copies with gradients of their own shard still get pending pay in 67-100% of the attempts. Some of those shares are higher than release 0.4.0's on other text:
  `cached-gradients` 87% against 52%, and poison on rare text 67-97% against 50-100%. With 15 attempts each, we cannot tell a change of the rules from one of the corpus.
- The first three runs precede the rule that a failed test shares the budget with all other updates, which changes only the amounts of claims.

## Credit

See [K30](bugs/k30-first-order-credit.md). Per sequence, an eighth, a quarter and a half of a shard earned 0.86, 0.89 and 0.89 of a full one's pay
(`partial_pay --seed 1402`, 30 rounds on the dictionary).

## Keys that always cheat, by behavior

Each behavior made 12 to 15 attempts, in rounds 1, 3 and 6. **None had weight, and nothing vested.**

| Submits | Behaviors | Pending |
|---|---|---|
| Noise | `noise*` | 0 of 30 |
| Public updates, or a gradient of other rows | `replay*`, `velocity-blend`, `public-gradient` | 0 of 75 |
| Copies of fresh updates | `clone*`, `cached-proof`, `partial-proof`, `coalition-mean`, `best-prefix`, `false-declaration` | 0 of 123 |
| Strong poison | `sign-flip`, `shuffled-tokens`, `cancelling-poison`, `buried-poison` | 0 of 60 |
| Noise or copies that declare a partial shard | `noise`, `clone` | 0 of 54 |
| Noise, copies or strong poison, in 6 of the 13 rounds after those additions | `noise`, `clone`, `coalition-mean`, `cancelling-poison` | 0 of 540 |
| A copy plus gradients of its own shard | `own-gradient`, `cached-gradients` | 80%, 87% |
| Mild poison | `faint-poison`, `minimal-poison` | 73%, 100% |
| Poison on rare text | `atypical-sequence-poison`, `rare-*` | 67%, 97% |
| Backdoors | `*backdoor` | 98% |

Of 31,200 simulated updates whose rows fail half of their checks, 2% were pending.
