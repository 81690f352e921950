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
