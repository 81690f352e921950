# Bounding the delay of silent validators

## The problem

Colluders that only stayed silent added up to 1.33 s to a simulated round, and lost no stake. We had blamed sums and step votes that are replaced in sequence.
Traces of the last leaves showed that nearly all of it came before the last lock, and that step votes add about 0.15 s.

## The changes

They were tuned on seeds 0-5; [the simulation](certification-simulation.md#seconds-that-colluders-add) has the result on others. Each row includes those above it.

| Cause | Change | Most added seconds |
|---|---|---|
| With 20% silent, a wave never reaches 90%, so it ends at twice the majority's time. Three grace periods followed, and backups started only then. | One period follows the wave's end. Backups start soon after 75%, and the leaf's sum starts with them. | 1.2 -> 0.6 for `stall_selectively` at 40 validators and 2,000 workers; other cases kept 1.1-1.2 |
| Grace grew with each absent backup, and second draws and silent holders of a sum took 0.8 s each. | At most three periods; twice the missing backups and three more; four assignees for a late one of the last sums. | 1.2 -> 0.85 with 20 and 60 workers |
| The simulator ran a backup's row gradients ahead of a member's slices, unlike a validator. | The simulator now has the validator's priorities. | 1.1 -> 0.7 for two strategies with 2,000 workers. At full size the control fell from 3.5 to 2.9 s, so the difference **rose** to 1.6. |
| A backup has no precomputed gradients, so its row checks took over a second, and lengthened its own grace elsewhere. | Backups check no rows, except under open training. | 1.6 -> 0.45 at full size |

A leaf with absent members now has fewer row checks. Colluders could already report theirs as passed.

We also tried standby backups for one failure instead of two. That moved the worst case to another seed (1.04 s).

## The modelled backlog

A member's grace followed the backlog of the slowest supported validator. On real machines, with 12 validators, the last answer came at 13.3 s and five leaves locked at 23.9 s.

A silent colluder cannot be told from a slow, supported validator. Scaling the backlog by the pool's pace would let four colluders decide a leaf whenever its
other members are slow: 4e-4 per leaf if a quarter of the pool is slow or paused, against 1e-5 (calculated). So reports replace the wait instead. After three quarters of a wave, a leaf with seven
reporters waits one grace period, and the scheduler draws backups for that. In the same pool, this adds about 3e-5. Such a lock marks nobody as unresponsive, since that would take its grace in leaves with four reporters.

| 40 validators, 2,000 workers | Control | `answer_never` adds | `stall_selectively` adds |
|---|---|---|---|
| Evaluations at 9.6 s and links at 30 MB/s are declared, and are 3-6 times as fast: before (seed 0) | 14.2 s | 180 s | 181 s |
| The same, after | 9.9 s | **2.8 s** | 0.5 s |
| Only evaluations are 3-6 times as fast as the declared 4.8 s (seeds 4000 and 4001) | 5.5, 4.9 s | -0.1, 0.4 s | 0.3, 0.8 s |

A debugging seed of the last row gave 2.1 s. The backups' downloads take that time: about 0.8 s per leaf of 44 updates.
Our first rule also drew backups in pools that were merely slow, and raised their work by 31%. It now waits until reports pause, unless the remaining wait is over twice the wave's duration.

## What remains

- The rule for the backlog is simulated only, and does nothing with at most seven validators, with previews unless a leaf has backups anyway, or while over a quarter of the reports are missing.
- In a wave that takes many seconds, silence still moves its end from 1.25 times the time of 90% to twice that of the majority.
- The sums and the step vote [now overlap grace](bundles.md), and early waves get their backups before the deadline.
