# Bursts beyond a storage node's capacity

The independent check logged only 27-43% of 650 reveals, and the 40 MB run had 124 of 950 late.
`benchmarks/storage_burst.py` reproduces both with three nodes and a rate that rises to the deadline:

| Case | Options | Limit |
|---|---|---|
| Link | defaults: 650 reveals of 2.2 MB in 8 s | one 2 Gbit/s queue for all traffic; the peak is 3 times that |
| Processor | `--storage-cores 1` | one core for all nodes |
| Reads | `--workers 50 --update-mb 40 --readers 7 --burst-s 15 --margin-s 1` | one 4 Gbit/s queue |

I expected resends to be the cause. They were not: the standard client's traffic was 1.02x in the link
case. (The resend after 4 s is in the independent check's own client.) The link was always full, but
hundreds of uploads shared it equally, so they all finished late together.

## Each change by itself

Reveals logged, seeds 0-2, on 4 cores of a machine at a load average of 60 to 90:

| Variant | Link, of 650 | Reads, of 50 | Last read after the deadline |
|---|---|---|---|
| Before (one run) | 418 | 39 | 17 s |
| Without the queue | 393, 378, 385 | | |
| Without the read throttle | 540, 571, 581 | 37, 32, 40 | 14-16 s |
| Both | 567, 596, 628 | 50, 50, 50 | 27-29 s |

The throttle idles the link for part of 8 s. Allowing for the additional reveals, the last read ends
about 7 s later. The seal comes 5 s after the deadline with or without the queue.

**The queue** works because its wait is the node's delay, which the arrival clock already deducts.
A node cannot tell a full link from slow senders, so it admits 16 uploads, and half as many again
every 0.1 s while it receives under 30 MB/s and its event loop and disk keep up. Reasoned through
and not built:

- A slot per upload that lasts while it is fast. Stalled uploads would hold the queue at no cost.
- Searching for the concurrency with the best rate. Each admitted upload brings a full socket
  buffer, which looks like a gain.

**The throttle** depends on the time, not on whether a local upload is at risk: a trickling upload
is always at risk, and the competing reads often come from another node. Pausing reads would make
readers hedge, so they get 8 KiB every 0.1 s. `SO_MAX_PACING_RATE` is simpler, but I expected BBR
to recover slowly from it, and did not try it.

## What is still lost

In the link case, the late reveals started up to 3.4 s before the deadline. A trace showed 16 active
uploads throughout, most done in 0.3-0.9 s, and about one in 25 in 2-3.8 s, probably after packet
loss. Stopping the clocks of active uploads while the node is saturated would save them. It would
also let a few keys delay the seal by seconds with a few megabytes, so it is not built.

## Arrival times

Three more ways to lose a timely reveal came from reading the code and aiohttp's source:

| Cause | Change |
|---|---|
| The last byte was timed when a lagging event loop read it, and the drain heartbeat could pass a request that was still in the kernel. | `TCP_INFO` gives the time. The heartbeat first lets the loop dispatch waiting requests. |
| After a disconnect, aiohttp raises even for a body that it has buffered completely. | The error is cleared. |
| A repeated request replaced an earlier, complete one. | It waits for that one. |

My first version also dated the start of a request from the kernel. A sender could then pipeline its
request behind a slow read and collect any amount of time, so only complete bodies are backdated.
With TLS, unread bytes do not show that a body is complete, so the heartbeat sees only what the loop
reads within 8 iterations.

## Repair

Each holder copied one blob at a time to one node at a time, and both holders went through the same
blobs in the same order. The rate was one copy per two round trips and two fsyncs, only during the
18 s commit windows of that run, on a machine at a load average over 110. Holders now shuffle their
blobs and keep 32 copies per target in flight. On an idle machine, 1,381 reveals of 0.4 MB take
3.6-4.7 s instead of 7.0-9.0 s (`benchmarks/storage_repair.py`; both include about 1 s before repair
starts). The original run was not repeated.

## Rules in version 5

### Limits of every node

| Limit | Value |
|---|---|
| Request line and headers, with any chunk framing and pipelined requests | 16 KiB |
| Idle connection; a client that reads nothing | closed after 1 h; 60 s |
| Responses that wait for their clients | 128 MiB; beyond that, the oldest is aborted |

A `GET` has no body, and ends when its connection closes. Behind a proxy, send `Accept-Encoding: identity`
to get the sizes of blobs and rows.

### Limits of one storage process

| Limit | Value |
|---|---|
| Anonymous requests that wait for their turn, per route | 40,000 |
| Unsigned bodies over 32 KiB that wait for their turn | 8 MiB; further ones get `overloaded` |
| Reveals that no coordinator has checked yet | 4,096, in 1 GiB or a quarter of the free space |
| Uploads of one sum by one validator | 2 at once, each after a coordinator's check |
| Restores; uplink probes | 32, in a quarter of the free space; 64. The slowest gets `overloaded`. |
| One restore | half of the free space |
| Downloads at full speed | 256; further ones are slower, and abort any that has stalled for 5 s |

### Limits of one coordinator

| Limit | Value |
|---|---|
| Request body | 4 KiB, or 16 reports in 512 KiB, within 5 s |
| Anonymous long polls; queued requests | 40,000 each |
| A key whose stake is not free yet | 4 streams, each with 256 calls and 4 MiB of waiting replies; 8 polls of its feed |
| Reads relayed to storage | 64 per key or token, but 4 while 256 are running; 2,048 in all |
| Payout address changes | 50 a second; 2 for keys without a reward or stake. Any other key has 20, then one per 100 s. |
| Stored payout addresses | 50,000 for all keys without vested pay; further keys set theirs once they have some. A key with an address can always set 4 in all. After 100 changes, a key needs newly vested pay for each. |
