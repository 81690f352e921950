# A storage node that lags

Version 6 [removed the redirects and hand-offs](upload-clocks.md) that this describes, and [balances the load](load-balancing.md) in another way.

## The problem

In a [full-size round](where-time-goes.md), one node without processor time held the seal for 13 s. Its reveals waited up to 32 s, and it accepted further ones.

- A node estimated its backlog from the *declared* link rate, so it redirected only beyond about 130 waiting reveals.
- All peers shared ten copy slots, so one slow peer delayed the copies to the other.
- Any success ended the suspicion of a peer, however slow it was.
- A worker that moved after the deadline lost its stamp, unless probes had marked the node as slow.

Reproduction, with one of six nodes running for a tenth of each 100 ms:

    python -m benchmarks.storage_burst DIRECTORY --nodes 6 --workers 250 --burst-s 12 --early-workers 0 --readers 1 \
        --voters 1 --processes 2 --repeats 1 --fault starve --fault-lead-s 12 --seed SEED

## Each change

Plain updates of 2.2 MB, on five shared cores, without delay between the nodes. Each row includes those above.

| Change | Seal, s after the deadline | Receipt p99, s |
|---|---|---|
| Before; seeds 0-3 | 8.7, 14.2, 6.8, 8.7 | 10.6, 15.6, 8.1, 9.8 |
| A queue per peer; a peer that lags alone is replaced; the backlog is the measured wait for a first copy; a worker names its previous node, which lends the stamp. Seed 0, with default receive buffers. | 4.4, against 8.7 | 6.7, against 8.1 |
| The backlog counts from the last byte's arrival, and peers spare a node that reports one; seeds 1-3 | 4.1, 3.1, 4.4 | 4.5, 3.7, 4.6 |
| **The node hands reveals off**; seeds 1 and 2 | **0.05, 0.12** | **1.7, 1.8** |

I expected the backlog to be in front of the copies, where the full-size round had shown it. A starved node lags earlier too, in reading and writing.
Measuring that gained little, because workers learned of it only from a probe, 2-3 s later, and the node still copied what they had moved.

In a hand-off, the node stamps the reveal and answers `overloaded` at once. The worker's next node borrows the stamp. The first keeps the bytes and holds the seal,
and stores the reveal itself if it is not logged 2 s later. A reveal is handed off once at most, and only if its upload took under 1 s.

Every comparison is relative: a node lags if its backlog exceeds twice that of a peer, which each copy's answer reports. Otherwise a general overload would move
every reveal, and add to itself. With 600 workers in 8 s and no fault, which is beyond the five cores, 103 reveals were refused before and 7 after, in one pair.

## A silent peer after the last reveal

The next full-size round still had reveals whose last copy began 4-5 s late, at the peers of a dead host among others. The general rule hedges at four times the
wait of *recent* successes, and without any, at four stall timeouts, or 6 s. After the last reveal there are none. This is my reading of the code and the stages; I did not reproduce it.

In the last `storage_timeout_ms`, a copy is now replaced after 0.4 s, or three times the duration of the same reveal's other copy. That happens twice at most, and only with
three spare hosts, so it costs no third copy. The only warm substitute had been in the node's own site, where none is needed; now each site has one.
On busy nodes, the last write took 0.2-0.6 s, probably since its thread waited 5 ms for the GIL after each kernel. That interval is now 0.5 ms. I measured none of these three.

## When all nodes lag

With 40 MB updates on saturated links, the hand-off was harmful: reports of peers arrived late, so nodes took a general overload for their own, and had 28 MB sent again.
It now applies only up to 8 MiB, and not while a peer reports a second of backlog. Early copies and early hedges stop under overload too, and copies may pause for
30 transfer times before the deadline instead of 10. With 50 updates of 9 MB on six links of 170 Mbit/s (`--update-mb 9 --link-mbit-s 170 --burst-s 8`), seeds 2 and 3:

| Variant | Seal, s | Refused |
|---|---|---|
| Before | 10.2, 10.4 | 11, 10 |
| **Those changes** | 9.2, 8.1 | 8, 16 |
| Also no redirect at the head of a request | 10.6, 10.0 | 7, 12 |

At 16 MB, the last variant took 11.0 s against 7.7. So redirects stay: they even out the nodes. The differences are near the noise, and **healthy nodes still refuse reveals that the links cannot carry in time**.
The longer pause has no effect at these link rates, where `failover_ms` bounds it, so it is not measured.

A worker that starts at a host that has just lost power is still late: it notices after 2-3 s, and no node has its bytes.

## Two busy nodes in one copyset

At full size, the seal still waited for a few nodes whose reveals spent up to 10 s in a queue or on copies. `--fault contend` reproduces that: nodes of one copyset
share a core with busy processes, and each gets an eighth of it. Counters in one node, at a twentieth of a core, showed what its queue waits for:

- **A busy peer looks like a general overload.** A node compares itself with the slower of its two peers, so it handed off none of 28 waiting reveals.
- **Copies starve while the node reads.** They get one slot in four iterations, and an iteration took a large part of a second. Reads of validators had almost no share.
- **Probes and borrowed stamps need handshakes,** up to ten a second, of 4 ms each, in a process that had 50 ms a second.
- **A declined hedge was never considered again,** so a copy that began over 3 s before the deadline stayed in the busy peer's queue.

The last is fixed. Copies now also end once another node has logged their reveal, which the node checks after 1 s and at doubling intervals. Neither is measured alone.

The commit "Move reveals off a lagging node even if one of its peers lags too" has an attempt at the first, which the next commit removes. A node compared itself with its fastest peer,
handed off reveals that already waited, and described none that it would hand off. Seal, s after the deadline, alternately on a quiet machine, seeds 1-3:

| Case | Before | With the attempt and both fixes |
|---|---|---|
| Two busy nodes of nine; 450 reveals in 12 s | 7.8, 12.4, 9.0 | 4.7, 8.4, 9.8 |
| One busy node | 1.3, 0.2, 5.9 | 4.0, 5.7, 5.2 |
| No fault; 650 reveals in 8 s for six nodes and their workers on four cores | 0.5 (417 refused), 8.4, 11.6 | 12.7, 11.7, 10.2 |

    python -m benchmarks.storage_burst DIRECTORY --nodes 9 --workers 450 --burst-s 12 --margin-s 0.5 --early-workers 0 --readers 3 --voters 1 \
        --processes 3 --fault contend --fault-lead-s 12 --starved-share 0.125 --contended-nodes 2 --repeats 1 --seed SEED

Its first version trusted a peer's last report, and allowed a second hand-off. In a general overload, nodes then received each update 4.0-4.9 times instead of 3.3-3.7, where 3 is the least.
Fresh reports of a peak, discounted by their age, brought that to 3.1-3.2 in two runs. But a starved node also reads those reports late, which probably cost the case with one busy node.
In the traces of the first version, most of the remaining tail was workers whose next node was the other busy one. Two peers are too small a sample of the pool, and no worker knows which nodes lag.

**Saturated links, again.** With 60 updates of 9 MB in 12 s on six links of 170 Mbit/s, nodes received 3.5 and 3.7 times the updates' bytes, with packet headers. They refused 10 and 4 reveals,
all of which began in the last 3.3 s, well after send-by. These two runs had that first version, whose hand-off does not apply at this size.
