# Floating-point reports that cannot delay a round

## The problem

A divergence or a row check cannot cost stake, because crafted weights amplify rounding errors. But a conflict about one kept its leaf from
locking until a review or a dispute had ended. So colluders delayed every round for free: from 3.5 to 8.8 s in a simulation
([K26](bugs/k26-false-reports-cost-no-stake.md)).

## The rule

Screening no longer changes a weight, so nothing needs it before finality. A divergence is the committee's median. A failed row check is
repeated at low priority while the sums and the step votes run, and the round waits at most 500 ms after its last score.

## What a failed check counts for without its repetition

Each member checks other rows. `false-declaration` got past four members in 3% of its attempts, so one member finds it with probability 0.58.
The shares are calculated for seven members, of whom 15% collude.

| A row is false if | Such lies pass | Colluders flag honest updates |
|---|---|---|
| Any member's check fails | 0.2% | 68% |
| Most members' checks fail, and nothing is repeated | 33% | 1.2% |
| Two members' checks fail (chosen) | 2.5% | 28%; 7% once the first accusation is repeated |

A wrongly flagged update only waits for an audit, and a lie that passes takes a place in the queue. A false accusation also opens a dispute,
which no round waits for. If it ends in time, the accuser loses the round's pay, and all its accusations are void.

Dropping the repetitions altogether would have deleted the most code. We kept them because a third of nearly free copies would have entered the audit queue.

## An accusation that stays undecided

Of 2,160 simulated updates whose rows fail half of their checks, 63 had no accuser. Another 83 had one, and its repetition had at most two answers when the round ended.
Both kinds got pending pay; release 0.4.0 had waited, and paid only the first.

| Option | Outcome |
|---|---|
| One confirming answer suffices | 36 of the 83 had no answer at all. |
| Repeat at a high priority | A worker chooses how many checks fail, so it could lengthen the round. |
| One undecided accusation is a false row | A lone colluder could move a newcomer to the spare audits, where claims expire. |
| **It defers an unvetted key's pay, but is no failed test** (chosen) | The claim keeps its position in the queue, and dilutes no pending pay. |

With `vested_pay --noise 300`, 2.0% and 2.1% of the noise had pending pay, against 2.3% and 3.1% in release 0.4.0 (seeds 12 and 13; a fifth has no gain in both).
Another 2.6% and 2.9% had such a claim, and **each of those still takes an audit**. Under `--strategy accuse_workers`, none of 9,160 honest updates was deferred for a row.
We did not try colluders that accuse only in the last wave.

## Rules in version 5

**Row checks.** Each member's secret seed (under open training, also each backup's) selects rows from a commitment's declarations, and rounds their
gradients. A row's gain is that gradient's product with the update, clipped to the range of a declaration. It may differ
from the declared one by `max_row_error`, or by eight standard errors of the rounding if its gradient is that large.
Members compute the gradients from the commit
deadline on, established keys first, within `evaluation_budget` and 8 GiB; the backlog includes all others. On
some updates two members unknowingly share a seed and must agree, so copying a report
does not replace the work. When the leaf locks, the other reporters repeat one failed check per update. A row is false if most of them
fail it too, or if two members' own checks failed. A single undecided accusation defers the pay of an unvetted key. All this only defers pay, so a round waits at most 0.5 s after its last score for repetitions.
