# Validators that are known to be gone

## Problem

A quarter of the storm lost a site 16 s before the deadline. Its sums and its step vote then took 4.5 s longer than in the control, and [nine leaves waited 8.5 s for a quorum](bugs/q6-backups-come-late.md).
In a later run, with a cut 3.5 s before the deadline, the mean followed the seal by 3.5 s instead of 0.8, and the scores by 7.1 s. Lost sums went to cut-off validators twice in a row.

Every timer compared an assignee with its peers, after the task had been published. So each step learned anew who was gone, and each replacement was gone with probability 1/3.

**Roofline.** A validator that is known to be gone needs no timer. The remaining cost is compute: the live ones measure 10-15% more updates, and a vote needs 21 of about 25 live voters instead of 21 of 37.

## How the writer knows

| Signal | Result |
|---|---|
| No stream, as for [small pools](offline-validators.md) | A cut leaves streams open for 30 s, and a pause for as long. |
| Pings or heartbeats | Not built. They are new traffic at the peak, and a new message. |
| A missed grace period | It exists, but comes only after the first wave that the validator misses, and never for a leaf without a quorum. |
| **No poll of its feed** | Each reveal gives a whole committee an event, so a working validator always has a poll waiting at some coordinator. |

Twice a second, the writer asks its peers who is polling. A validator that is missing for 1.5 s is logged in `AvoidValidators`, 2.5-3.5 s after its fault. Any answer or poll ends that.
Nobody is added while half of the validators are missing: draws cannot help then, and the writer itself may have stalled.

The entry shortens no grace period, and changes no quorum or lead. It only selects the assignees of sums, which a checksum decides, and lets the scheduler lengthen prefixes earlier.
So a false entry costs work. A colluder that keeps polling is found by the timers, as before.

## What uses it

| Task | Rule |
|---|---|
| Sum | An avoided validator gets none, and is replaced in those that it has. |
| Leaf | Backups are drawn while the wave is open. The draw looks ahead in the secret order: each silent backup cancels one that reports. |
| Step vote | The same, until two further voters could fail. The remaining voters are also late once three quarters have answered, and answers pause. |
| Gradient | Avoided voters are replaced at once. |

Without the entry, a wave is now late when its reports pause for an eighth of its duration, and the budget of backups grows while its members are idle.

## Measurements

`benchmarks.simulate_rounds --workers 4800 --validators 96 --storage-nodes 24 --rounds 1 --late-pauses --straggler-ms 300 --reveal-ms 800 --hop-ms 80 --part-ms 3 --entry-ms 0.25 --link-mb-s 75
--declared-mb-s 300 --election-ms 0 --committee-size 9 --quorum-size 5 --commit-window-s 120 --strategies mixed --detection-ms 3000`, on seeds 10-13. Seeds 0-3 chose the design; these then chose the number of spare backups.
Seconds from the deadline to finality. The last two columns include [the earlier wave](deadline-to-results.md).

| Case | Before | The timers alone | With the entry |
|---|---|---|---|
| No site is lost | 4.1, 4.8, 5.8, 4.0 | 3.9, 4.8, 5.8, 4.1 | 3.9, 4.8, 5.8, 4.1 |
| `--site-loss-s 12` | 4.4, 5.3, 6.2, 4.4 | 4.2, 5.2, 6.2, 4.3 | 4.0, 5.2, 6.2, 4.3 |
| `--site-loss-s 3` | 5.7, 5.2, 6.5, 5.0 | 4.7, 5.2, 6.2, 4.3 | 4.7, 5.2, 6.2, 4.5 |
| At 12 s, with links of 20 MB/s and `--straggler-ms 1000` | 14.3, 12.4, 14.9, 12.5 | **15.1, 12.9, 15.0, 14.4** | 11.1, 11.6, 14.9, 11.9 |
| At 12 s, and colluders never answer | 129.7, 6.5, 7.5, 4.9 | 124.5, 5.9, 8.2, 4.4 | 5.5, 5.6, **8.0**, 4.4 |

With a site lost before the commit deadline, the gradient is pooled 66-79 s before the reveal deadline, instead of 8-32 s. Backups add 9-16% to the scoring work after a lost site, against 14-41% before.
The simulation has no shared processors, so it understates what real machines lose: 0.3 s in its second row, against 4.5 s.

## What failed

- My first draw added the usual spare backups, and then looked ahead for all of them. Without the entry, that doubled the backups, and the slow links took 20.4 s instead of 14.3.
- I first kept the entry out of the gradient's votes, because it seemed to add 1.5 evaluations per validator. The simulation had avoided validators that were offline only during the commit window.
- Drawing in the state machine would save one append per step. It would also put the spare counts into the protocol.

## What remains

With 47% of the validators silent, a vote draws nearly the whole pool, so each voter measures every step. That is the 8.0 s above. Not counting avoided validators against a vote would let whoever cuts them off decide it.
