# Sums that do not wait for a late member

[Corrections](bundles.md) have replaced the `EstimateWeights` entry that this describes.

## Problem

On real machines, `large-updates.toml` was scored 17.3 s after the deadline, had its leaves summed at 24.8 s and its ranges at 27.5 s.

**Roofline.** A reveal costs each of the 16 working validators 3.7 MB of previews and 2.5 MB of whole updates, of which a fifth is rejected.
At 118 MB/s, its link is full from -18 s on, and 1.3-1.5 GB remain at the deadline: 11-13 s, plus the 2-3 s by which reveals are logged late.
A sum then takes 0.7 s to upload, and a range 1.6 s to download. The ranges cannot end before about 16 s.

## Cause

I first suspected the validator: its event loop, or its disk. `benchmarks.validator_burst` runs a real one behind 1 Gbit/s, and it
uploaded its sum at 18.0 and 19.6 s, although its loop was half busy and it wrote 11.5 GB.

The simulation gave the real figure once its one paused validator stopped when that of `bench` does, at -1.5 s. Eight leaves then wait for its grace, and every
sum has an update of theirs. Until then, no weight is known: rejected updates are downloaded too, those of the paused validator are not, and
afterwards all sums are computed, uploaded and read at once. This is an inference; that run recorded no times of tasks.

## Changes

Seconds until the ranges are summed, on four seeds that tuned nothing, from `benchmarks.simulate_rounds --workers 1000 --validators 20 --update-mb 40
--storage-nodes 68 --strategies mixed --reveal-ms 2000 --straggler-ms 1000 --rounds 1 --seeds 5 6 7 8` with `--pause-s` and `--declared-mb-s`:

| A validator pauses | Change | Seconds |
|---|---|---|
| Never | With none or all | 17.8, 16.5, 18.8, 17.7 |
| At -1.5 s | None | 26.1, 19.6, 22.3, 23.5 |
| | `EstimateWeights` | 23.7, 17.9, 20.3, 20.5 |
| | The scenario declares 115 MB/s instead of 100 | 22.6, 18.9, 20.9, 19.4 |
| | Both | 21.9, 17.9, 20.3, 18.4 |
| At 9 s, after its reports | None | 27.2, 25.2, 27.1, 25.1 |
| | Both | 25.2, 23.2, 25.6, 23.6 |
| | Also split the last sum once it has taken longer than all others | 22.2, 20.7, 23.6, 21.1 |

`EstimateWeights` is a new entry, so older logs replay unchanged. It shortens no grace: if a late report changes a weight, that sum is repeated.
The declared rate does shorten grace, by 4 s. It still allows for the whole updates ahead of the previews, which validators read beside them.

Only the last open sum gets the shorter timeout. Splitting the last four would add 24 sums whenever a few validators are merely slow.

A validator now also adds each input as it arrives. For 35 updates, 1.3 s of arithmetic followed the last download, and now 0.03 s do.
Blocks that fit the cache cut the whole from 1.27-1.35 s to 0.92-0.94, and encoding from int32 takes 0.05 s instead of 0.08.
In alternating runs of `validator_burst` on three seeds, the sum was uploaded at 15.7, 10.6 and 16.9 s, against 17.2, 10.7 and 18.7.

| Not built | Why |
|---|---|
| Grace for the previews alone | It would replace the estimates, but takes a third from an honest member's time. |
| Whole updates strictly behind previews | A second of earlier weights saves 0.2 s, but a preview on a slow node would idle the link. |
| Each validator sums one range of every update | About 3 s (calculated), but each reveal would log a digest and a checksum per range. |
| One assignee for each of 15 ranges | 0.9 s (calculated), and a silent one costs 2.5 s. |

## On real machines

One round of `large-updates.toml` (05fce61; stopped before verification) was sealed at 10.2 s and scored at 12.8. Its leaf sums ended at 25.1 and its ranges at 26.8,
against 18-22 simulated. Clients had the model at **30.8 s; the target is 30.** One validator had two sums, and the second was split:

| Seconds | Event |
|---|---|
| 9.4 | Sum 115 of an earlier wave, whose assignee was suspended, is reassigned whole to one validator, which has prefetched nothing for it. |
| 12.8 | That validator's own sum, 95, gets its weights. The 14 other sums of that wave end at 15.3-20.3. |
| 20.7 | It has computed sum 115, which is logged at 21.9. From 2 to 21 s, its link receives 115-125 MB/s; its CPU stays at or below 62%. |
| 21.4 | Sum 95 times out and is split in six. The answer to 115, 0.5 s later, would have extended the timeout. |
| 25.1 | Six validators have downloaded the inputs again and uploaded their sums, in 3.2-3.7 s. |

Most other links had spare capacity from 16-19 s on. No sum of the last wave got its weights before 12.7 s.

**Recommended, not built:** with previews, split every sum that loses its assignee, instead of reassigning it whole. That would save at most 4.7 s, the gap to the other sums.
Also add an assignee's other open sums to `work_ms` in `_compute_late_ms`, which would have avoided the split. Neither gain is measured, and no record says how much of sum 95 remained.
