# Timely reveals under overload

The run with 100,000 workers refused 926 reveals that were sent 2 to 18 s before the deadline. Its window
grew by 25 s, and the median acknowledgement took 52 s. The logs were gone. I blamed the coordinators'
open file limit, and could not confirm that: under 6,000 to 24,000 waiting workers, idle connections and a
paused writer, the old code (79095ef) logged all 600 reveals in every run that finished. Storage nodes
kept the connections that they already had.

Storage nodes that are short of CPU did give a 25 s extension, the most that storage faults can add, and
a median of 40 s. The cause of the original run remains unknown, so I closed every path that I found.

## Paths found by reading

| Path | Change |
|---|---|
| The node refused after 10 s without a precheck, and the retry got a new clock. | No timeout. |
| Up to 4,096 answered prechecks met the limit of 2,048 incomplete uploads. | Queued uploads do not count. |
| The client closed its first request 15 s after the node lost the log. | It stays open while the node has it. |
| Nodes whose heartbeats were only delayed counted as down, and the seal passed them. | It waits while two or more are silent. Two real crashes near the deadline now cost `drain_timeout_ms`. |
| A worker's refused status poll delayed its upload by up to 30 s. | A timer and a plain read; storage nodes as a fallback. |

Each has a regression test; none has a measured gain of its own. Not built: reading the body before the
precheck, which would let uncommitted keys fill the disk during an outage; and uploading at the commit
deadline without asking, which discloses the update if that deadline has moved.

## Late reveals on saturated cores

Of 9 late reveals among 3,000 keys and 21 among 20,000, every one was started 1.3 to 1.6 s before the
deadline. In a traced run, a generator took up to 0.2 s from that start to its last write, and the node
up to 1.5 s from there to its handler. Only a complete body was backdated, and a 71 kB body does not fit in the
initial receive window of 64 kB.

The clock now starts when a connection's first request filled that window. Later requests get nothing,
because [they can be pipelined](storage-overload.md#arrival-times), and with TLS the node cannot tell where
the request's head ends. Reporting the delay as a stall would cover both, but would let clients extend
the window. Load generators reuse connections, so they can still see such losses. The report now counts
reveals that were started late as `late_sent_reveal_count`; it cannot see a generator's later stall.

## Collapse of a node that is short of CPU

`python -m benchmarks.storage_burst DIRECTORY --workers 1000 --nodes 4 --update-mb 0.2 --storage-cores 1
--busy-processes N` leaves each node an eighth of a core with N = 4, and a twelfth with N = 8. My first
attempt used 3,000 workers instead, and mostly measured the one sender process, which wrote up to 8 s late.

A trace showed a feedback loop. Each waiting upload was probed twice a second, and all were copied at once.
Event-loop iterations took a second, probes timed out after 3 s and were repeated on new connections, and
clients then sent each upload to every node. Peers' copies waited behind 1,700 connections and timed out.

| Version; reveals logged of 1,000 and time to the seal | N = 4 | N = 8 |
|---|---|---|
| 79095ef | 870, 37 s | no result in 90 s |
| All changes above | no result in 90 s | |
| The same and 64 copies at a time | no result in 90 s | |
| Instead, probes spaced by the congestion delay | no result in 90 s | |
| Both | 1,000, 21 s | no result in 90 s |
| Both, and a probe timeout of 15 s | 1,000, 19 s; with seed 1, 999, 77 s | no result in 90 s |
| Also no resend for three times the next node's latency | with seed 1, 1,000, 40 s | 999, 58 s |

These are single runs, three at a time, on a machine whose other load varied; the rows without a result ran
at its highest.

The sender process can stall too. Three of seven further runs of the last version, with N = 4, lost 131 to 215
reveals that were *scheduled* in the last 1.4 s. I traced one of those runs: none of its lost reveals had
been written before the deadline. The benchmark now records each first write. With that, seeds 0 to 2:

| Version | Written in time and refused | Acknowledgement, median | Seal | Extension |
|---|---|---|---|---|
| 79095ef | 0, 18, 175 | 35, 24, 38 s | 36, 30, 42 s | 0.5, 0.6, 0.7 s |
| 27acfd4 | 0, 0, 0 | 15, 33, 17 s | 20, 38, 30 s | 0.5, 17.6, 0 s |

Earlier, the old version had also lost 11 and 15 reveals that were scheduled up to 5.8 s before a deadline
which then moved by 25 s, with medians of 44 s and 47 s. That is the closest match to the original run.

Still open:

- One reveal was lost in each of two runs with a 25 s extension. I suspect a copy that timed out, after
  which the node refuses the upload; I did not trace it.
- A node that reaches no peer now refuses only 64 uploads per copy timeout, so the others fail over later.
- The losses on a full link, and the slightly late reveal that a flood of uploads admits, are unchanged.
