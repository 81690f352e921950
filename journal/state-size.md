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
