# Bounding the state

## The problem

The state [outgrew 1 GB](bugs/checkpoint-exceeds-blob-limit.md) in about a day at full size. A tranche kept one part per award, which only a waiver needs.
Periods had no bound either: each round that `total_budget` limited added one, and a refunded one stayed for as long as its audits took.

## Options for a tranche

A waiver of rounds up to N must not vest later pay, so it needs a sample of the later rounds in proportion to their awards, for any N. Only the last option was built.

| Option | Problem |
|---|---|
| No parts; a waived sample counts as a pass | False updates of later rounds [vest](bugs/waiver-vests-later-rounds.md). |
| A fixed number of parts | A part that spans N has no sample after it in most large pools, so the operator would have to waive more. |
| Exact amounts per round, and samples as before | Still linear in the wait. |
| **Keep only the awards that are such a sample** | Chosen. About ln(n) of n: 6 for 200 rounds, and 11 for a year. |

Each award gets an exponential draw divided by its amount. The lowest value after N is then a proportional sample, whatever the order of insertion, which refunds need.
Any other award is added to the next part. A waiver vests whole parts, so some waived pay now waits for the key's next audit; no later pay vests early.
The logarithm is a series of exactly rounded operations, because coordinators must agree on every bit.

The samples of parts and periods omit their key and hold their seed as bytes: 170 instead of 270 bytes.

## Periods

At most four take rounds, and audited ones are merged down to two of each kind. One that waits only for [suspect claims](one-rate.md) drops its other keys.

## Measured

`benchmarks.state_growth`: 400 validators with 8 replays each, and rounds with five times the work that their reward covers. A tenth of the keys send copies that pass screening, and a tenth send noise.
2% of the honest updates fail a test. 0.1% of the keys leave in each round, and a key that leaves or fails is replaced while the ledger has room. One run each; sizes are in MB, and scaled runs are multiplied back.

| Keys | Code | Round 1 | 50 | 100 | 200 | 400 | Later |
|---|---|---|---|---|---|---|---|
| 20,000 | Ledger | 22 | 57 | 68 | 73 | 76 | 71-77 until round 550 |
| 20,000, at 1/40 | Whole state machine | 22 | 55 | 54 | 58 | 56 | 54-60 until round 500 |
| 120,000 | Ledger | 132 | 302 | 360 | 450 | | |
| 120,000, at 1/40 | Ledger | 133 | | | 461 | 602 | 805 in round 1,200; 390-560 in rounds 2,000-4,000 |

"Ledger" is the state machine's own pricing, queue, vesting, refunds and standings, without committees. Even that takes 7 s a round with 120,000 keys, so the full size only checks the scaled run.
The whole state machine has fewer claims, because it does not screen most updates of vetted keys. Its first run had almost none: I had given the noise a divergence that short slices let pass.

- **With 120,000 keys, it is the limit on accounts that stops the growth.** 400 validators need hundreds of rounds to audit every key once, and a key that leaves needs several audits.
  From about round 900, 50,000 accounts wait, and newcomers get slots only as audits end. The pool shrank to 21% of its keys, and had recovered to 58% by round 4,000.
  Each refund makes that worse, because it gives departed keys a new account. This is the [known backlog](bugs/k31-departed-keys-close-slots.md), which more validators cure; I did not change it.
- Standings still grow by 65 bytes for each vetted key that leaves, until it is forgotten after 5,000 rounds: at most about 40 MB here (calculated).
- The remaining size is mostly the 128-byte sketches of 15-25 samples a key. Encoding takes 3 ms per MB, so the peak costs over 2 s after each round (calculated).

## Cost

`benchmarks.state_machine` with 20,000 workers, in three alternating runs on a busy machine. The second column also has the other changes of version 6 until then.

| | Release 0.5.0 | Now |
|---|---|---|
| Preparing finality, CPU s | 0.36, 0.43, 0.37 | 0.39, 0.31, 0.39 |
| The final batch | 0.11, 0.10, 0.09 | 0.08, 0.08, 0.08 |
| Checkpoint, MB | 28.1 | 25.1 |
