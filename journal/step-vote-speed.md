# The step vote, and the validators' work around finality

## Problem

A quarter of [the storm](scale-runs.md) ran on 27 machines at 5f9651c1. From the mean to finality took 3.85 s of 10.6, and 99% of the workers needed another 1.4 s.

| Seconds, at the median voter | Step | What the run showed |
|---|---|---|
| 0.56, and 0.90 for a tenth | The mean arrives | It crossed sites in 0.50 and 0.85 s. The pooled gradient, of the same size, had needed 0.15. |
| 2.44 | The loss | An idle machine needs 0.87 s. All 82 voters shared the cores until 21 of each vote had finished, and step 0 ran until 1.8 s after the mean. |
| 0.17 | The report is logged | |
| | After finality | Validators used 1.4 cores per machine while workers computed the model. |

**Roofline.** Three steps need 3 x 21 evaluations, or 55 CPU seconds: 0.6 s on the quarter's 96 cores, and 0.14 s on the storm's. The mean needs 0.2 s, and the task and the report 0.25 s.
In the storm, the transfer and the log are therefore larger than the passes.

## Changes

| Change | Gain by itself |
|---|---|
| The relay's roots warm six connections to each other, instead of one. A root that also joins the sums was using its only warm connection for a sum. | Expected: 0.35-0.7 s, from the two transfers above. The cause is inferred from the code and their times; the sender's link also carried its workers' means. |
| A pool with more than `jury_size` validators divides the batch into four parts, also if its votes then overlap. A validator runs its tasks in the order of its seats. | Real processes: 5.2, 5.3, 5.5 and 5.7, 6.3, 5.4 s, instead of 5.8, 6.7, 5.9 and 6.9, 6.0, 7.0. Nothing from 328 validators on. |
| An executor merges a step's adapter once, instead of once per job of 512 tokens. | In one process, 339 ms instead of 382 for half a batch, and 90 instead of 94 for an eighth. |
| The next opening waits until storage can have sent the mean, for at most 3 s. So do validators' replays, evaluation and release of memory. | Not measured by itself. It moves 35 MB of downloads per machine, and the audits, out of the delivery. |
| A validator freezes its heap after loading the model. | A full collection took 104 ms at each finality, for the model's modules alone. |

The second row is from `bench` on four cores of a busy machine, with 16 validators, juries of 7 and two alternating runs of three rounds per version. Its times are from the deadline to finality.
A first pair with 21 validators was inconclusive, at 6.5, 12.3 and 12.3 s against 10.0, 7.9 and 13.0: two of the new version's rounds were still scoring for 8 s.
`benchmarks.validator_burst` could not resolve the third row beside other jobs: 675, 710 and 635 CPU ms for a whole batch, against 631, 734 and 687.

**Seats, majorities and the batch are unchanged,** so colluders have the same chance in each vote, and the same step is chosen. A pool of 42-327 validators now has up to 12 votes instead of 3-6,
as a larger one always had. Its coordinators log up to 492 reports instead of 123. A high rank keeps fewer parts, since each task merges the adapter.
Step 0 now starts on every validator of such a pool at once, so it competes harder with the last scores on a shared machine.

**On real machines.** A second quarter at d9a98e98 had these changes among others, slower machines and a killed site, so it is no controlled comparison.
The voters of step 0 had finished 1.1 s after the seal instead of 2.6. After finality, validators used 0.26 cores instead of 1.4. From the mean to finality took 3.4 s instead of 3.85.
One site's relay root had 60% of its CPU time withheld, so a quarter of the voters got the mean only after 1.7-2.0 s. The only other root built the mean itself, so **the warm connections' gain is unconfirmed.**

## A model of the vote

Seconds from the mean until the last vote closes, as the median of 40 draws. An evaluation takes 1.2 CPU seconds, and a machine's four validators share 2.5 cores.
Speeds are log-normal with a deviation of 25%. The mean arrives after 0.1-0.7 s, and a closed vote stops its voters after 0.25 s.

| Validators | Parts | Order | 5% silent | And 15% lying |
|---|---|---|---|---|
| 96 | 1 | | 1.97 | 2.18 |
| 96 | 4 | Arrival | 1.95 | 2.07 |
| **96** | **4** | **Seats** | 1.61 | 1.78 |
| 96 | 8 | Seats | 1.60 | 1.80 |
| **400** | **4** | | 0.76 | 0.83 |
| 400 | 8 | Seats | 0.74 | 0.81 |

I had expected the order to save a third of the CPU. It saves almost none in the model, because the last seats start before the vote's end reaches them.

## Not built

| Option | Why |
|---|---|
| 17 matches of 29 seats, with six parts | In a simpler model of the storm, computing takes 0.96 s instead of 1.22. But colluders capture some vote in 3e-7 of the rounds instead of 6e-8, and 3% of the rounds need further draws. |
| 16 of 25, with eight parts | 0.90 s, but a quarter of the rounds need further draws. The others wait for nearly their slowest honest voter. |
| The smaller step on a quarter of the batch, corrected by the other two steps' losses there | It saves 37% after the mean. But when that step wins, the published model's loss would be an estimate. |
| Step 0 before the burst | A third of the vote's CPU. Workers could then choose their reveals by the batch. |
| Different rows for each voter, and a trimmed mean | Colluders would move every result a little, instead of nearly never. |
| Packed weights; fused attention; passes of 1,024 tokens | 2-7% each, within the noise. Packing costs as much as it saves on a quarter of the batch. |

A pass over 2,048 tokens takes 110-135 ms here, of which oneDNN's products have 80, at 165 of the core's 215 GFLOP/s. The rest is attention and elementwise operations in the model's own code.

## The burst

**I did not make it cheaper.** Validators use 0.6-1.1 cores per machine in the last ten seconds. `validator_burst` at the storm's size takes 4.9 CPU seconds per validator from the first reveal on, under a profiler.

| Part | Cost | What is left |
|---|---|---|
| The slice, for 142 screened updates | 8.4 ms each, of which products are 70% | Packed weights gain 5%, and one product per update instead of `bmm` nothing. |
| The event loop, for 450 previews and 50 updates | 2.1 s, spread over TLS and HTTP | A faster loop [gains 6-14% of it](previews.md). |
| Bytes | 2.17 times the updates' size | A folded preview of a quarter of the size would save a sixth, but doubles its error, which then exceeds that of the held-out batches in early rounds. |

Fewer readers per update would undo the committees' bound against colluders.
