# Folded previews, and a validator's CPU and memory

## Problem

In the [full-size run](where-time-goes.md), nine members each downloaded every 2.2 MB update, and validators used more CPU than storage.
Since certification, two thirds of the updates are not screened. Of those, a member needs one dot product and the norm.

Figures are from `benchmarks.validator_burst`: one real validator with TLS behind 1 Gbit/s, nine seats, 80% vetted keys, and 50 workers per validator.
Its updates are random and not packed. It leaves out the pooled gradient, replays, loss votes and range sums. The four cores were shared with other jobs.

| Per update, all members | Release 0.4.0, three runs | Now, three runs |
|---|---|---|
| Bytes read over the size, 2.2 MB | 9.0 | 2.17 |
| The same, 40 MB | 3.68 | 1.91 |
| CPU seconds, 2.2 MB | 1.53, 1.15, 1.12 | 0.39, 0.38, 0.33 |
| The same, 40 MB | 9.6, 9.7, 8.3 | 2.1, 2.1, 2.5 |
| Memory at 2.2 MB with two children, GB | 2.7 | 1.5 |

The last 40 MB run shared its cores with another such run. Release 0.4.0 ran a quarter of the 40 MB updates, with the same evidence for each, since its row gradients would have filled the disk.

## What a member reads

| Option | Bytes over the size, 2.2 and 40 MB | |
|---|---|---|
| 4-bit previews for all, from 1 MiB on | 3.2, 3.2 (calculated) | Gains nothing at 40 MB. |
| Storage reports the gain | | Then no committee scores. |
| Storage derives both kinds, and the log chooses | as below | Every update pays for a 4-bit preview that two thirds do not need. |
| **A count sketch for unscreened updates** | 2.17, 1.91 | Chosen. |

The sketch is rounded by the same kernel as any preview, so it is one mechanism with two formats. Storage gets the screened keys with its other secrets,
once the commits have closed. A colluding member knows them from then on anyway.

The update is cut into rows of k values. Each row gets a random rotation, and each value a random sign. Two values of different rows therefore collide
with probability 1/k wherever they are, and the error of the product is at most |update| |gradient| / sqrt(k), for any shape. Folding neighbouring values would be kinder to the
cache, but a worker knows where gradients are large, and could buy variance there, which the convex credit near zero pays for.
As it is, a crafted update has at most 1.25 times an honest one's error, from the norm limit. `tests/protocol/test_previews.py` tries five shapes. It would also fail its audit.

### Size

I expected a cosine of 0.01 between update and gradient, and so errors of 20%. It is 0.06-0.16. The table gives the errors that differ between updates,
which are those that reorder them, in percent of the mean gain. The stand-in trained on Python code, with shards of 16 and 8-12 updates per round.

| Update, round | Spread of the gains | 16 held-out batches | k = 2^17 | 2^18 | 2^19 | 2^20 |
|---|---|---|---|---|---|---|
| 2.2 MB, 1 | 5.6 | 1.6 | 1.2 | **0.9** | 0.5 | |
| 2.2 MB, 8 | 12.5 | 4.7 | 3.6 | **2.6** | 1.5 | |
| 2.2 MB, 30 | 12.7 | 7.7 | 3.1 | **2.4** | 1.2 | |
| 40 MB, 2 | 11.0 | 3.0 | 2.7 | 1.6 | 1.6 | **0.6** |
| 40 MB, 12 | 7.4 | 2.7 | 2.8 | 3.3 | 1.3 | **1.1** |

The 40 MB rows have only two seeds per cell. The first version had k = 2^18 at every size; the last row changed that to 2^18 per 20 times as many values.
The check used C headers and the product's encoder (`benchmarks.preview_error`). Correlations are by rank, over 24 updates and 20 seeds, with the gain on unused text, as in [K30](bugs/k30-first-order-credit.md):

| Update, round | Held-out error | Folded error | Correlation: whole | Rounded | Folded: mean, least |
|---|---|---|---|---|---|
| 2.2 MB, 1 | 1.1% | 1.6% | 1.00 | 1.00 | 0.99, 0.97 |
| 2.2 MB, 8 | 1.5% | 1.8% | 0.98 | 0.98 | 0.97, 0.93 |
| 2.2 MB, 24 | 6.9% | 2.4% | 0.95 | 0.95 | 0.95, 0.93 |
| 40 MB, 4; 16 updates and 8 seeds | 1.3% | 1.0% | 0.97 | 0.97 | 0.97, 0.96 |

So on that corpus the sketch's error exceeds the batches' in early rounds, where ranks are easy.

The format was first inferred from a file's size. Packed updates let a worker choose its size, so the caller now names the format.

## Screening fewer updates saved no CPU

I expected the CPU to fall with the screened share. It did not: the evidence plan divided the same budget among fewer updates, so each of
the storm's 6,320 got 2.62 rows and 128 slice tokens per member, instead of one row and 85. The spare budget is now divided by all commitments, as in 0.4.0.

| Step, at 2.2 MB; one run each | CPU seconds per update | Before the reveals, per validator |
|---|---|---|
| Release 0.4.0 | 1.12-1.53 | 41-59 s |
| Previews and their kernels, with 2.62 rows | 0.76 | 31 s |
| One row | 0.39 | 13 s |

**This is a trade.** In a large, mostly vetted round, an update whose rows are half false escapes seven honest members with probability 2^-7 instead of 2^-18.
It is then pending instead of deferred, and still has no weight and vests nothing. Previews also widen the row margin at 2.2 MB, from 2% to 12% of the spread.
Validators' pay follows their tokens, so it falls too.

`scoring_study` with the stand-in, shards of 16, four checkers, and attacks in rounds 1 and 3:

| Pending updates | Whole updates, 2.6 rows | Previews, one row |
|---|---|---|
| Noise, copies and false declarations (7 behaviors) | 0 of 82 | 0 of 82 |
| Strong poison (4) | 0 of 48 | 0 of 48 |
| `decoy-rows` | 2 of 12 | 2 of 12 |
| `faint-poison` | 6 of 12 | 7 of 12 |
| `skipped-declarations`, whose updates are honest | 5 of 12 | 7 of 12 |
| Honest | 1,392 of 1,442 | 1,392 of 1,442 |

No false update had weight or vested. With `vested_pay --noise 300`, 2.0% and 2.1% of the noise was pending (0.4.0: 2.3% and 3.1%); that simulation assumes one row.

## Small updates

With 100,000 tiny updates, a validator sent 2,250 requests for scoring. Reads from one copyset now wait up to 1.5 s to share a request, and a score task sends
all of them at once. That leaves 521 requests, and the loop's CPU fell from 4.4, 3.9 and 5.1 s to 2.9, 2.8 and 3.7. The last report came 0-0.1 s later.
The summing validator's 250 reads are still single. Unscreened updates are measured on the loop, in 0.1 ms, and are not saved to a file.

## Memory at 40 MB, with three children

| | GB |
|---|---|
| Row gradients freed after their check, instead of one reservation for the round | 7.9-8.2 |
| Only the last 512 MiB of measured previews kept | 6.8: 3.3 in the parent, and 1.15 per child |
| After the round, once `malloc_trim` has run | 1.9: four processes that have imported PyTorch |

Half of the 142 row gradients, 1.3 GB, go to the temporary file. The rest of the parent is mostly the updates that it will sum.

## What did not help, or was not built

- **Faster row gradients.** One takes 65 ms (40 MB: 300), over half of it in matrix products. Eight rows in a pass would take 55 and 220 ms each.
- **uvloop with aiofastnet** for validators saved 6-14% of the loop's CPU, and is not available on Windows.
- **Thread priorities.** A niced thread that holds the GIL stalls the event loop, and an unprivileged child cannot raise its priority again for the step vote.
  Row gradients now take 13 s per validator, so they should end long before the burst. I did not measure priorities.
- **Caching the rounding noise** of a whole 40 MB update saved 14 ms per preview, but cost each storage node 20 MB. The cache has 4 MiB.

## Rules in version 5

Storage derives the preview under the challenge seed, with the exact norm and declared gains. So every member gets the same gain, and no shape of an update biases it.
It is not copied: any holder of the update derives it on request.

| Update | Preview | Size at 2.2 and 40 MB | Error of a gain |
|---|---|---|---|
| Screened | *Rounded*: each value, stochastically, in 4 bits | 0.59 and 10.6 MB | under 1% |
| Not screened | *Folded*: a count sketch of 262,144 values per 20 times as many, rounded alike. Members fold the pooled gradient too. | 0.15 and 0.59 MB | 1-3%, about that of the held-out batches |

Row checks of a rounded preview allow a wider margin. With more than one sequence per 34,000 adapter values, a screened update is therefore read whole;
from 16 MB on, `init` stays below that. Storage learns which keys are screened only when the commits have closed.
