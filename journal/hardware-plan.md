# A plan to order hardware from

**Problem.** For 20,000 workers with 40 MB updates, `plan` asked for 2,000 storage nodes on any link. It exited with 0 for 50 nodes
at 1 Gbit/s, and gave validators 592 s of work in 540 s.

## Limits

Storage must carry the burst's peak, because a queue there makes reveals late. I first meant to hold validators to the same rule, which
would refuse 1 Gbit/s links that need 2.3 at the peak. But their queue only delays the round, there by 11 s. So their backlog
is added to the round, and refused above 30 s.

## Rates

CPU milliseconds on a shared machine. Another machine needed 1.4 to 1.7 times as much for storage.

| Benchmark | 2.2 MB | 40 MB |
|---|---|---|
| `storage_throughput --readers 0`: a reveal with three copies | 31 | 323 |
| With seven readers | 52 | 570 |
| With `--previews` and no reader | | 437 |
| `arrival_cost`: an update at a validator, with its model pass | 34 | 354 |

Loopback rates alone predicted under half of the storage cores that `tenth-storm.toml` used on real machines. `NETWORK_CPU_FACTOR`, the memory
of each process, the coordinators' load and the time after the deadline are fitted to that one run.

A model pass: `measure_sequence_time_s` on four layers of the 1.3B model (219 M weights, rank 22, 128 tokens) gave 2.53, 2.56 and 3.04 s per
gradient on one core of a shared machine. That is 9e-11 s per token and weight, or 44 GFLOP/s. Attention makes long sequences dearer, which the plan ignores.

## The launch

| Storage machines with 16 cores, 25 Gbit/s and disks that sync 1 GB/s | For the disks | For the links |
|---|---|---|
| Whole updates, counting the sums as disk writes | 149 | 142 |
| Previews with three synced copies, likewise | 185 | 84 |
| **Previews with two copies; they and the sums get no fsync** | **140** | **80** |

The cores need 92, or 106 at the cost in the 40 MB run below. These are calculated; no pool with that many storage processes has run. The last row needs memory for a round's
blobs, about 30 GB per machine. If the kernel wrote all unsynced bytes during the burst too, the disks would need 172.

## Accuracy

`python -m benchmarks.plan_accuracy REPORT` compares eleven figures. In the fitted run, they were between -12% and +22%. The first test was
`large-updates.toml` on 126 machines, where six were within 30%:

| Figure | Error | Change afterwards |
|---|---|---|
| Links; storage cores; busiest storage node | 0%; -13%; -3% | |
| A validator's evaluations; its bytes; coordinator cores | -7%; -24%; -17% | |
| Validator cores | +161% | Updates now arrive no faster than the link allows. |
| Memory of a validator; a storage process; a coordinator | -57%; +109%; -34% | Terms for the update size and for a node's workers, and a higher base, fitted to both runs |
| Deadline to model | 18 s for 45 | None. The run had 63 storage nodes, which `plan` refuses, and lost 48 reveals. Its leaf sums took 18 s. |

A pool of 40 workers with 0.08 MB updates and no network delay was far outside, mostly overestimated. The plan has no term for the
network's delay or for idle storage nodes.

On release 0.3.0's final runs, ten figures held for 40 MB and seven for the storm. A faster build then met only six on one round of `tenth-storm.toml`.

| Figure | Storm | Faster tenth | Change | That tenth afterwards |
|---|---|---|---|---|
| Deadline to model | -44% | +54% | A term per worker. With previews, only working validators sum, and 18 transfers follow instead of 10. | +3% |
| Validator memory | -50% | +5% | The growth is fixed, below. | +5% |
| Storage memory | -50% | +72% | Less per worker, and a term per validator; I guess that it is their connections. | +5% |
| Coordinator cores | +61% | +32% | Half the cost per reveal, and a term per storage process | +6% |
| Storage cores | | +39% | `NETWORK_CPU_FACTOR` 1.9 instead of 2.2 | +20% |
| Validator cores | | +55% | None in `plan`. The comparison gave it the slowest machine's evaluation time, and now gives a mean one's. | +27% |

The last column is a fit, not a test. The test was the next round of `storm.toml`, where eight figures held, with the time at -5% and validators' memory at -2%.
The three misses were overestimates: validator cores +35%, coordinator cores +50% and storage memory +66%. The last two rates were then halved. The validators' rate counted the model pass twice,
and now comes from `validator_burst`: 99 CPU seconds for 14 GB of updates, less the passes (93-122 s in six runs).

A later round of `large-updates.toml` (05fce61) tested these rates, and nothing was refitted. Ten figures held. The time was just outside, at -30%: 21.5 s for 30.8
([cause](estimated-weights.md)). Links were at -10%; validators' evaluations -8%, bytes -6%, cores +26% and memory -15%; storage cores +9%, busiest node -19% and memory -21%;
coordinator cores +11% and memory -13%.

**Validators' memory.** `benchmarks.validator_burst --rank 56 --seeds 0 1 2` reproduced the growth: 1.71, 2.87 and 2.87 GB. The step is exactly one round's reservation,
which the heap kept and did not reuse. In its own mapping, the three rounds take 1.72, 1.74 and 1.76 GB.

## Thousands of storage processes

Each process is a node of the log. The launch's machines are bound by their disks and keep ten cores busy, so `plan` now prints ten processes
per machine: 1,400 nodes instead of 2,240.

| Nodes in `coordinator_load`, with 200 workers, all on 4 cores | Loops of three coordinators | Sealed, s |
|---|---|---|
| 560, two runs | 30-37% | 0.09, 0.18 |
| 1,120 | 42-56% | 0.24 |
| 2,240 | No round in 400 s: homes timed out, and coordinators briefly lost their quorum | |

The last run overloaded its cores, so it proves neither failure nor success. A node costs the coordinators about 1.5 ms per second, mostly for two heartbeats and up to four keepalives (not profiled apart).
`plan` therefore asks for five coordinators above 666 nodes, and refuses more than 1,500. One stream per host would lift that limit; it was not built.

The rest holds at 140 hosts of 16 nodes. All 747 copysets span three hosts and both sites, and take 20 ms to derive. The status names only down nodes, the list of nodes has 249 kB,
and one pass of the four scans of their health takes 1.2 ms. A validator warms 747 connections and keeps further ones, so it now raises its limit of 1,024 open files.
Left alone: a starting node notifies every other one, and the relay tree has 11 levels and ignores hosts.

## The time after the deadline

The formula was 25%, 45% and 84% too low on [release 0.5.0's runs](scale-runs.md#the-releases-design). It lacked two terms, and its term per worker stood in for both:

- **Storage's backlog.** `plan` refused too few storage nodes, but printed the time of a pool with enough. It now drains the burst as it does for validators, on a node with 1.4 times the planned load.
- **The step vote.** Its passes did not count at all, so a model with slow evaluations had no effect.

| First client, s | Old formula | New | Runs that it was fitted to |
|---|---|---|---|
| A quarter of the storm | 5.4 | 7.0 | 6.7 and 9.7 |
| `storm` | 6.9 | 6.4 | None; 0.5.0 took 8.6-10.7 |
| `real-size` | 7.8 | 25.4 | 34-37, with 0.5.0's duplicate uploads |
| `many-workers` | 14.8 | 31.4 | 25.5 with 0.5.0, whose queue was at the coordinators and not at storage |

These constants were committed before the final runs of version 6, which are their test.
The storm's first client took 6.3, 5.4 and 4.9 s, so the prediction of 6.5 s was 20% above the median. The quarter took 7.0 s against 7.4, and 10.6 s with a lost site, for which there is no term.
Of the storm's ten loads, seven were within 30%. Links were at +33%, validators' cores at +52% and storage's memory at -37%.
