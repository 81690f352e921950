# The coordinators' work after the seal

Five coordinators needed about 2 s from the seal to the recipe with 20,000 updates and 400 scripted
validators that answer at once. In a real round, that cost counts more than once, because the grace
period starts at twice the time to half of the reports.

## Result

`coordinator_load --coordinators 5 --validator-processes 16`, alternately on an idle 32-core machine.
b86ec91 also has uvloop, one proposal per request, and batches of 5 ms. Milliseconds after the seal:

| | 79095ef | b86ec91, gateway | b86ec91, `grpcio` |
|---|---|---|---|
| Half of the reports | 703; 785; 824 | 404; 410; 533 | 238; 313; 380 |
| The last lock | 1,501; 1,667; 1,751 | 929; 1,031; 1,173 | 596; 724; 900 |
| The recipe | 1,888; 2,096; 2,246 | 1,222; 1,368; 1,655 | 903; 1,137; 1,516 |
| The last lock with 2,000 workers | 424; 519; 670 | 349; 375; 421 | |

That is still over five times the roofline.

## Roofline

| Work | Amount | Limit |
|---|---|---|
| Signatures | 3,700 reports at 51 µs, on four coordinators | 47 ms |
| Bytes | 140,000 rows of 24 bytes, to four followers at 320 MB/s | 42 ms |
| Requests | about 3,600 at 60 µs in aiohttp, on four coordinators | 54 ms |
| Judging the updates, on every coordinator | 20,000 at about 5 µs | 100 ms |
| Dependent appends | 7 at 1.3 ms, if gRPC carried them | 9 ms |
| Total | | 0.25 s |

## Where the time went

Guess: applying a report, and its numpy calls in particular. Replaying a simulated storm's log took
0.28 s apart from the round's record, and the search for conflicts was a small part of that. `py-spy`
on the real processes showed the integers instead. Each coordinator parsed 840,000 of them into tuples,
copied them into arrays and freed them, in about 270 ms, and the writer parsed and encoded them once
more, in 140 ms. The leader's etcd used almost as much processor time as the writer.

The scripted rows were nearly constant, so zlib hid most of their bytes, and three processes of scripted
validators were slower than the coordinators. The rows now vary, and `--validator-processes` sets that
number.

## Each change

Cumulative, alternately, on 8 shared cores where equal runs differ by half. Milliseconds, three runs:

| Change | Seal to the last lock | Seal to recipe | Kept |
|---|---|---|---|
| None (c19d494) | 1,244; 1,526; 1,599 | 1,608; 2,178; 2,557 | |
| gRPC to etcd (be976fb) | 1,025; 1,538; 1,651 | 1,542; 1,981; 2,366 | no |
| Packed report values | 752; 825; 1,079 | 1,146; 1,344; 1,651 | yes |
| No compression | 704; 748; 873 | 1,169; 1,246; 1,383 | no |
| No empty read after a page of the log | 745; 778; 927 | 1,229; 1,251; 1,843 | yes |
| A report is compared with its leaf's extremes first | 677; 787; 1,117 | 1,104; 1,253; 1,833 | yes |
| Batches of 5 ms after the deadline | 629; 693; 952 | 1,163; 1,268; 1,885 | as 10 ms |

Only the packed values' time to the last lock comes close to leaving that noise. The others have measures of their own:

| Change | Before | After |
|---|---|---|
| No empty read: requests to etcd per record and coordinator | 2 | 1 |
| Extremes first: full comparisons in a simulated storm | 3,964 | 1,221 |
| Paid workers and sketches prepared during the step votes: `finalize_round` under the profiler | 66 ms | 19 ms |
| The final round is freed 5 s later: the final batch, three replays | 42-79 ms | 8-14 ms |

Values have 4 bytes unless one needs 8. With 8 bytes throughout, 100 reports took 317 kB against 258 kB as
JSON integers, and 4.1 ms to compress against 2.7 ms.

The benchmark's peak memory rose from 250-256 to 261-280 MiB, probably from keeping the final round.

### Batch intervals

Mean milliseconds from sending an entry to a follower until its answer, at 400 requests a second:

| Interval | With be976fb's client | With the gateway, on a loaded machine |
|---|---|---|
| 20 ms | 31.5, 32.0 | 34.6, 47.2, 69.0 |
| **10 ms** | 15.4, 16.8 | 21.5, 22.3, 162.9 |
| 5 ms | 10.6, 12.0 | 23.7, 29.9, 40.4 |
| 2 ms | 6.8, 9.2 | |

Through the gateway, 5 ms cost the leader's etcd a whole core. The outlier at 10 ms came with lower
processor use, so the machine probably stalled. Before the deadline, the interval stays at 20 ms.

## gRPC instead of the gateway

etcd's JSON gateway limits one writer to 10-20 MB/s. be976fb sent transactions through 250 lines of
HTTP/2 and Protocol Buffers, and b86ec91 can switch between that, `grpcio` and the gateway.

| Median append on three members, etcd 3.4.16, one run | 1 KiB | 64 KiB | 256 KiB |
|---|---|---|---|
| Gateway | 3.0 ms | 6.8 ms | 15.3 ms |
| be976fb | 1.3 ms | 3.1 ms | 6.0 ms |

`grpcio` shortened the time to the recipe in each of three pairs of runs, by 139-319 ms, but the ranges
overlap, and on a loaded machine it made no difference (1,639-3,020 ms against 1,976-2,561). It would add
two dependencies and native threads to a process that forks, and no fault test has run with it. The time to
the last lock did fall beyond the noise, so it is the first thing to try again. etcd 3.5 was not measured.

The hand-written client was removed whatever its speed: it was a second HTTP implementation on the
ledger's write path, and it needed the gateway to read an error message.

## The simulation

The medians of the last lock at 20,000 and 2,000 workers give the cost of a row and the cost of the rest:
9.1 µs and 391 ms before, 5.2 µs and 302 ms after. The constants that were fitted to the storm are scaled
by those ratios: 0.57 for a row, and 0.77 for a report and a request. The simulation takes its batch
interval from the writer. The 0.2 s of a hop and the 0.5 s of the drain are unchanged, because nothing
on one machine measures them.

Simulated seconds from the deadline to finality with `mixed`: mean (worst) of seeds 10-15.

| | Storm | Timed reveals | 2 s evaluations |
|---|---|---|---|
| Before | 6.2 (6.4) | 6.6 (7.2) | 6.8 (7.7) |
| After | 5.6 (6.1) | 6.2 (7.1) | 6.2 (7.1) |

The storm's 5.6 s are the drain (0.5), half of the reports (0.7), grace, spares and juries (2.3), sums (1.05),
step votes (0.8) and storing the model (0.3). The conditions for a lock did not change, but the grace period
follows the pool's progress, so it also starts sooner.

## Not built

- **One signature for all reports of a request.** It would save about 65 ms on each follower, and needs
  another message type in the log.
- **Forwarding without decoding.** The writer's decoding and encoding take about 70 ms. Without them, one
  proposal that the other coordinators cannot decode would halt them all.
- **Fetching the step batch once.** A validator with two step seats fetches its 44 kB twice, but the
  second fetch runs beside that of the mean.
- **Limiting etcd's threads.** `GOMAXPROCS` of 2 and 4 gave 58-59% of a core against 75-80% for 8 and 32, in
  single runs that differ by as much without any change.

A validator does nothing else between the seal and its report: it signs the measurements that it has.
