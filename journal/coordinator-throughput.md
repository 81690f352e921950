# Coordinator throughput and latency under load

The target is 5,000 commits or receipts a second in one process under 1 GiB, and a final round
readable within about 200 ms. `python -m benchmarks.coordinator_load` drives real coordinators
through rounds of 20,000 signed commits and reveals with 400 scripted validators.

**Every figure here comes from a 32-core machine with a load average of 100-190 from other work**,
except the first run, during which it rose from 17 to 105. That inflates CPU time as well as wall time: the
same code spent 139, 319 and 510 µs per commit in three consecutive rounds. Compare only rows of one table.

## Where the time goes

A request costs 66 µs of HTTP in the best round, a signature check 58 µs and a receipt about 28 µs.
That puts the limit of one process near 6,500 commits a second. The profile is flat: socket writes
11%, signature checks 6%, the state machine 4%. Decoding a report of 44 rows takes 13 µs.

| One coordinator | Best run | Other runs | Target |
|---|---|---|---|
| Commits per second | 5,017, before the admission queues | 800-3,100 | met once |
| Reveals per second, each checked, logged and fed to 7 validators | 2,047 | 500-1,100 | missed |
| Peak memory, MiB | 322 | up to 433 | met |
| Model entry until a result is readable, ms | 271 | 390-1,100 | missed |

A reveal is not only a receipt: it also costs a check request and its share of seven feeds.

## Admission queues

With 4,000 polling workers each, five coordinators lost their quorum for 8-15 s although etcd was
running. asyncio runs every ready handler in each iteration, and one call to the log needs about ten
iterations. Requests now wait in queues that admit a fixed number per iteration.

Three runs each, side by side, with 10,000 workers, 14 validators and 4,000 concurrent readers:

| Requests per iteration | Median append during the reads, ms | CPU per read, µs | CPU per commit, µs |
|---|---|---|---|
| unlimited | 1,289-1,528 | 198-231 | 246-363 |
| 32 | 90-114 | 238-302 | 283-469 |
| 8 | 34-44 | 285-381 | 477-506 |

Reads keep 8, since they compete with the next hop of the round. Commits do not, so they get their
own queue of 64; I did not measure that value by itself.

## Garbage collection

In a full-scale round, the writer's profile blamed JSON decoding for a quarter of its time, but all
its reports decode in under 0.1 s. Decoding allocates, so collections are a likely explanation: they
run inside it. From the seal to finality, two runs each:

| Policy | Collections | Total, s | Longest, s | Process CPU, s | Memory growth, MiB |
|---|---|---|---|---|---|
| young threshold 50,000 | 5 | 0.81-0.87 | 0.47-0.56 | 5.1-6.3 | 71-72 |
| collect and freeze every 0.5 s | 28-29 | 1.05-1.12 | 0.08-0.12 | 5.9-6.1 | 70-72 |
| the same, suspended from the seal (chosen) | 0 | 0 | 0 | 4.9-5.3 | 68-70 |

I had assumed that a high threshold keeps collections off the critical path. It only made them
longer. They freed about 5,000 objects in that interval, so suspending them costs no memory.

## Not measured separately

- Clients move away from the writer, which every write waits for.
- `task_closed` and `already_reported` cannot be undone, so they skip the read barrier.
- Before the grace period, the state machine skips leaves that only wait for reports.
- During the reveal phase, feeds are answered at most 4,000 times a second in all.
- A slow barrier is reported but runs on. Restarting it could keep an overloaded coordinator
  unavailable for good.
- The latest round is served from memory. Its rows are inserted with one `json_each` statement per
  500 results, so the GIL is not reacquired for each row. Accounts wait for that insert, which
  ended 0.6-2.7 s after the model entry when it was a single statement.
