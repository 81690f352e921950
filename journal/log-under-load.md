# The log around the deadline

Six or more dependent hops follow the deadline, and 100,000 workers send up to 4,700 reveals a second before it. The aims were a shorter hop
and less work on the coordinators' loops. **The worst cases improved. The median hop and the loops' CPU time did not, beyond the noise.**

## Method

`benchmarks/coordinator_sites.py` runs real coordinators and etcd in three network namespaces 80 ms apart, with TLS, scripted validators that
answer at once, and `--hosted-workers`. All processes shared four cores, so from about 8,000 workers on, they also waited for each other.
A temporary hook printed the timestamp, size and duration of each applied record. Times are seconds after the deadline.

## The floor

From a remote site, a hop is 40 ms to the writer, 80 for the quorum and 40 until the follower learns of the commit: 0.16 s.
The traces show 0.20-0.28 s. The rest is two batching delays, etcd's gateway (2.5 ms per append, plus 42 ms per MB) and the loops.
The writer already is etcd's leader, and with two members in a site, every quorum crosses a link.

## What the traces showed

| Finding | Change |
|---|---|
| A node closes the deadline by a clock that errs late. Its heartbeat got a timestamp 10 ms *before* the deadline and closed nothing, so the seal waited 0.45 s for the next one. | The writer holds such a heartbeat until the deadline. Sending it again would cost a hop. |
| With 20,000 workers, sequential appends of 896 KiB took 0.35-0.4 s each, and the log was 0.8 s behind at the deadline. | Appends are pipelined during the whole round, eight instead of four. zstd takes 3.7 µs per reveal instead of zlib's 12.5, and 0.9 instead of 3.9 to read, so it needs no thread. |
| The confirmation waited for the appends in flight, which replicas skip anyway. | It follows them at once. |
| After finality the whole log paused, for at most 0.75 s, or storage nodes would count as down. 100,000 results need longer. | Only the next opening, the checkpoint and the archive wait, for up to 3 s. A home asks for all pages of its results at once. |
| Each reveal was a call and a proposal. | A storage node sends one call per 0.15 s, and at once near the deadline. |
| An election made calls overdue everywhere. In one run, 18 of 60 storage nodes then avoided their coordinator for 60 s. | A coordinator is avoided for 1 s at first, then for 8 and 60 s. Not timed. |

## Measurements

Five coordinators, the leader paused 2 s before the deadline, three alternating runs. fa43846 has the first four changes, and 85722e3 the batches too.

| 8,000 workers, 200 validators | d81ba14 | fa43846 | 85722e3 |
|---|---|---|---|
| Seal | 4.52; 0.35; 0.04 | 0.14; 0.10; 0.09 | 0.41; 0.18; 0.15 |
| Last result | 7.15; 3.44; 2.60 | 3.56; 2.82; 2.58 | 3.40; 2.61; 2.79 |
| Calls with entries in the last 10 s | 7,286-7,531 | 7,245-7,451 | 4,235-4,403 |
| Four loops' CPU seconds in them | 9.7; 9.9; 10.1 | 11.6; 10.8; 10.3 | 10.1; 10.7; 8.9 |

| 1,000 workers, 30 validators | d81ba14 | 85722e3 |
|---|---|---|
| Seal | 0.08; 0.02; 0.45 | 0.01; 0.00; 0.01 |
| Last result | 1.41; 1.96; 2.41 | 1.41; 2.00; 1.56 |

A first pair of the small runs gave 1.9 and 1.3 s, which I took for a shorter hop. The repetitions support only the seal's part of that.
Pipelining costs about a tenth more CPU time, and the batches return about as much. With batches, the seal was 0.06-0.26 s later in the runs of 8,000 workers, and the results were not; I did not find out why.

## A collapse at 100,000 workers

The first such run that admitted them all took 114 s from the deadline to finality, and logged 400 MB meanwhile. There were two causes, which I fixed together:

- Each heartbeat after the deadline listed the node's pending reveals, up to 68 kB, twice a second and to up to three coordinators. So the heartbeats
  displaced the reveals that they named. A list of over 16 keys is now sent once per `storage_timeout_ms`.
- **My mistake:** I had cut batches to 256 KiB, so that none would overtake its predecessor in the gateway. But a busy loop starts only about six appends
  a second. Batches are large again, and the gap behind one grows with its size. One append was overtaken in a burst of 30,000 workers.

Afterwards, with three coordinators and one run each:

| | Peak reveals a second | Seal | Last result |
|---|---|---|---|
| 30,000 workers, three sites, no fault | 3,800 | 2.0 | 6.5 |
| 100,000 workers, no delay, the leader killed | 3,400 | 0.02 | 4.1, of which 1.05 s were the final batch |

I did not repeat the collapsed run itself.

## What the rehearsal missed

On 105 machines (c5fcc4d), the loops were 92-96% busy from the leader's loss until the seal at 5.7 s. Storage nodes' relay probes opened 160-700 TLS
connections a second at each coordinator, and applying the log had 8% of the samples. The rehearsal's storage nodes send no probes.
The probes now use the streams. A coordinator still bounds handshakes only per loop iteration, not per second.

## Not built

In the profiles after the deadline, the state machine has 35-40% of a loop, sockets and frames 20%, handlers 10% and signatures 4-6%.

| Option | Why not |
|---|---|
| Front-end processes for TLS and frames | The largest remaining step. Streams share their port, priorities and eviction with plain HTTP, so it needs a second port or a whole proxy. |
| Signatures on threads or in a process | A thread needs the GIL after each 50 µs, and a process adds loop iterations to each report, for about 5%. |
| Feeds as subscriptions | About 10% (calculated). A repeated call would need the latest cursor. |
| Encoding a reveal's event once | Each member's has its own seed. |
| The header digest in the final record | It saves 80 ms, but the writer would have to apply an uncommitted batch. |
| Forwarding to a new leader before its first record | About 0.1 s of an election's 1 s. The backlog was logged by the deadline in most runs. |

## An idle pool

etcd's leader was polled ten times a second. [Polling less often](streams.md#the-stall-after-a-crash) had once delayed failovers, so the fast poll now runs
whenever a request waits or a response has a later term. `benchmarks.idle_log`, percent of a core, one run each:

| | etcd's leader | Its followers | Coordinators |
|---|---|---|---|
| Before | 5.9 | 4.5-4.7 | 3.1-3.5 |
| After | 4.9 | 3.0-3.4 | 2.6-2.9 |
| With `GOMAXPROCS=1`; not kept, since a burst needs more | 3.7 | 2.3-2.5 | 2.4-3.0 |

That is not yet almost nothing. Raft's heartbeats, the barriers and the storage nodes' heartbeats remain, and each detects a fault.
In five faults each, `benchmarks.failover`'s slowest commit took 0.87 s after a kill and 0.75 s after a pause.

## The other interfaces

After one round of 100,000 workers, with `coordinator_load --time-interfaces`, one run:

| | Seconds |
|---|---|
| The dashboard's reads; a round's summary; its whole record | up to 0.06; 0.25; 0.53 |
| A restart after a crash at the deadline | 24: about 8 to replay the round, 6 to join etcd and 9 to copy the final round |
| A catch-up from an empty disk | 11.7 |
| Copying the database for a backup; rewriting it in a restore | 9.8; 5.6 |
| `benchmarks.ledger_reads`, ten rounds: storing a round; recording a settlement | 3.2; 1.8 (0.46; 0.36 with 20,000 workers) |

These already have three changes, which I did not time apart. A lagging coordinator gets only the records that it lacks, instead of the checkpoint and
the whole round. Nothing is trimmed from the peak until the results are sent. The archive uses zstd.
The restart is the slowest. Its replay is wasted only if the round has ended meanwhile, and the other coordinators serve during it, so I left it.
