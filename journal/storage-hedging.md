# Hedging without a retry storm

A dead node and a congested one both look silent. Moving on quickly saves the reveals of a dead
node, and doubles the traffic on a congested link. All figures are from a 32-core machine at a load
average of 100 to 190, so byte ratios are more reliable than times.

## Reads

200 reads of 2.1 MB by 10 clients, 1 of 8 nodes paused (`benchmarks/storage_latency.py`, two runs):

| | p50 | p99 | Bytes downloaded |
|---|---|---|---|
| No fault | 6-10 ms | 10-19 ms | 1.000x |
| Paused node, no hedging (15 s timeout) | 6-12 ms | 15.0 s | 1.000x |
| Paused node, hedged | 7-8 ms | 275-312 ms | 1.000x |

The stall timeout is three times the recent longest gap between chunks, and one client hedges at
most 8 reads at a time. With 476 simultaneous reads on a saturated link, traffic was 1.03-1.06x.

## Uploads and copies

476 reveals of 2.1 MB start at once, to 4 nodes behind one 2 Gbit/s queue
(`benchmarks/storage_throughput.py --nodes 4 --concurrency 476`). One upload and one copy make 2.0x
the minimum. The first design polled the node's offset, hedged after 1.5 s without growth, and
doubled the timeout after each hedge. I expected that to be enough. It was not.

| Change, each on top of the previous | Traffic | Of which copies |
|---|---|---|
| First design (044f39e) | 3.98-4.31x | not recorded |
| At most 8 writes in flight, so that the event loop stays responsive | 4.23-4.29x | 1.78-1.85x |
| A poll counts as progress if a healthy node has the request, even with no new bytes | 3.38-3.64x | 1.62-1.66x |
| Before a hedge, poll the next node and add 8 times the slowest poll to the timeout; one client's uploads share polls | 2.65-2.69x | 1.61-1.63x |
| The same with one client per upload, as in all later rows | 2.82-3.10x | 1.76-2.03x |
| The timeout of a copy grows with the node's open transfers and recent copy times (191d2cb) | 2.20-2.34x | 1.13-1.27x |
| 1 MiB socket reads | 2.04-2.29x | 1.01-1.21x |

My first guess, a slow event loop, was wrong: bounding writes gained nothing here. The bound stays
because a stalled loop counts as an interruption and extends the reveal window. I did not measure
that effect.

## Silent nodes at the peak

p99 of 300 reveals of 1 MB, 8 storage nodes and 3 coordinators (`benchmarks/storage_burst.py`; old and
new alternately, except the last column):

| Paused | Before | Shorter timeouts | Also the delay per coordinator |
|---|---|---|---|
| A storage node | 1.60, 1.59, 1.96 s | 0.61, 0.58, 0.60 s | |
| A follower | 1.65, 1.51, 1.40 s | 0.54, 0.54, 0.55 s | |
| A storage node and the writer | 1.89, 1.81, 1.71 s | 1.04, 1.91, 2.05 s | 0.92, 1.12, 0.80, 1.37, 0.76 s |

Traffic was the same before and after (1.03x for the follower, else 1.11-1.13x). Two earlier follower
runs at 1.5 times the rate took 2.5 s before and 2.4 s after the change, and were not explained.

- A node that has never answered is left after 0.4 s. One that has answered gets 1.6 s.
- A peer's pull reaches the source within a round trip, so its absence shows a dead peer after
  0.15 s. The timeout for the transfer starts only then.
- Storage nodes treated a coordinator as merely busy for 1.5 s after its last answer. That is now 0.5 s.
- I expected the last row to be one election. A trace showed appends of 3.4 s after it: the election
  had raised the hedge delay, and the node then left the new writer for the dead one.
- During an outage of the log, every node reported itself inactive, so every client would resend. A
  client now moves only if another node is connected.

The rest is the election, which takes 0.75 to 1.4 s here.

## Faults shorter than the down timeout

A node that paused or restarted for less than `storage_timeout_ms` across the deadline was never
marked down. No extension followed, and the client's retry was late. One option was to backdate
arrivals after a pause. That accepts bytes sent after the published deadline, invisibly. Heartbeats
now report the interruption, and the log extends the window once per node and round.

## Popular blobs

200 readers of one 210 kB blob, 24 nodes, 2.5 MB/s per node, so one copy takes 84 ms:

| Readers fetch from | Last reader done, three runs |
|---|---|
| The holder | 16.9-17.2 s |
| A random node of a relay tree with fan-out 4 | 5.2-5.3 s |
| A random leaf of that tree | 3.5-4.4 s |

An inner node shared its link equally between its readers and its children, so every level waited
for all readers above it. With 180 readers per node, that would cost seconds per level. Leaves are
about three quarters of the nodes. The bound for this test is about 19 copy times (1.6 s), and we
take 42 to 52. Likely causes, not separated: the random choice of leaves, and hedges, whose timeout
is only 10 copy times at this reduced link rate.

## Not built

Forwarding a reveal while it arrives would save one transfer time, 8 ms for 2.1 MB at 250 MB/s, but
would spend the scarce link on unverified bytes. One pull mechanism now serves the write quorum,
repair and relay.
