# Reveals that begin in the last seconds

## Problem

With 40 MB updates on 1 Gbit/s links, 25 of 966 timely reveals were refused. With 2.2 MB, 7 of 57,963 were, the
acknowledgement's p99 was 2.1-3.3 s, and storage nodes accepted about 4,000 connections after -10 s. No record said why.

## Traces

A node now returns the duration of each stage of a reveal in `Server-Timing`, a sender keeps its first events, and
servers count new connections by their first route. The report lists the refused and the slowest reveals with them.

One round of `tenth-storm` with the crash, on real machines (c8ffb95), had a p99 of 1.6 s. Its slowest 1% spent a median of
24 ms on the body, 6 on the file, 0 in the queue, 147 on copies and **1,434 in the log**. I had suspected saturated storage
loops; the busiest was at 37% over 5 s. Of 192 new connections, 76 were progress probes, 44 for means, 38 for reveals,
20 for reads and 6 for copies. An upload that is too late to move now sends its first probe after two intervals
instead of one. That gain was not measured by itself.

One full-size round with the crash (d2ed051) had a p99 of 2.1 s, again mostly in the log, and 2,277 new connections, half of them
probes. **One node was involved in all three refusals, and held the seal until 3.6 s.** Among the traced reveals, every other node had
its copies by 0.8 s; this one needed until 3.4. Its machine was 96% busy while the pool's processes used 1.3 of 4 cores, so
the tunnels or the hypervisor took the rest. Its loop got a quarter of a core, and it had been slow for 17 s.

Not built: redirecting by the age of a node's oldest uncopied reveal, instead of by its configured rate. That might have moved most of
this node's last reveals. But a paused peer ages copies too, and in a small pool the redirect would often lead to that peer.

## What the senders' links allow

In `large-updates`, 25 keys share a link, and 50 attackers start exactly 1 s before the deadline. The report's
`late_sent_reveal_count` assumes that a machine sends one reveal at a time. TCP shares the link instead, so four
simultaneous uploads are all late, not one. A fluid model of the harness's schedule, without copies or redirects, gives
these means of 60 seeds:

| Late reveals of 968 | One at a time per sender | Senders' links shared | Homes' links shared | Both shared |
|---|---|---|---|---|
| Ideal links | 2.7 | 7.4 | 2.7 | 12.4 |
| With packet headers and a start that takes 50 ms (assumed) | 6.1 | 15.9 | 8.3 | 25.0 |

So about 7 to 16 refusals come from the harness's shared links. `shared_uplink_refused_count` counts those of
`timely_reveal_refused_count` that equal shares of an ideal link would deliver late.

## Options

    python -m benchmarks.storage_burst /dev/shm --nodes 17 --processes 10 --shared-uplinks --workers 96 \
        --last-workers 12 --burst-s 15 --update-mb 8 --link-mbit-s 200 --readers 1 --early-workers 0

This is a quarter of the machines at a fifth of the size and rate, with BBR and no delay. For these runs, socket buffers and
warm-ups were scaled to a fifth too. Five variants ran at once on 32 idle cores, with seeds 40 to 51.

| | Variant | Refused of 1,152 | Of those, begun 2 s or more early | Mean seal, s |
|---|---|---|---|---|
| A | Before | 82 | 4 | 3.4 |
| B | A node admits by its configured rate near the deadline; no second upload to compare rates in the last 2 s | 76 | 4 | 3.6 |
| **C** | **B, and copies pause for the last four transfer times even if no reveal has begun** | **37** | 1 | 4.5 |
| D | C, and reads pause too (one run timed out) | 39 of 1,056 | 0 | 4.7 |
| E | C, and no second upload at the send-by time | 47 | 1 | 4.2 |

Equal shares of the senders' links predict 55; real shares are unequal, which saves some. C exceeded that prediction on no seed,
and A on eight. Traces of A show lone uploads at a twentieth of the link's rate. The probable cause is that BBR sizes
its window from the round trip of the idle link, and then meets the queue of the copies. C costs the seal 1.1 s. With
2.2 MB and 300 MB/s, its pause is 30 ms. B's own gain is within the noise.

A node also no longer redirects an upload in the last 0.5 s, in which a new connection could not deliver it.

**Wrong guesses and failed runs.**

- I expected uploads that meet at one home, and second uploads, to be the main causes. B and E show that they are not.
- A first comparison of eight variants saturated the processors, and unscaled warm-ups still occupied the links. In it, pausing
  copies and reads during every upload of the last 4 s, or pacing them at the configured rate, removed a third of the refusals
  and delayed the seal by 1.6-1.9 s.
- With 2.2 MB on three nodes at 1.6 Gbit/s, pacing reads until the seal lowered the median acknowledgement from 0.21 to 0.13 s, and the
  p99 from 0.65 to 0.55 (means of six runs). It is out: it would throttle every pool whose links are faster than configured.

## CPU

`benchmarks.storage_throughput`, five alternating runs. The goal of 0.6 of release 0.2.0 needs 0.9 of the first row.

| Variant | CPU ms per reveal, median (range) |
|---|---|
| Unchanged | 63.3 (61-64) |
| One slot per 2.5 MiB instead of per chunk | 59.2 (55-62) |
| Writes of 4 MiB | 58.3 (58-66) |
| Chunks of 1 MiB | 58.7 (56-66) |
| All three, sketches in cache-sized blocks, and no timer for buffered chunks | 58.1 (55-61) |

The last two changes gave 1% by themselves. None is kept: together they miss the goal, and the first three loosen the
bounds on memory or on the order of transfers. Page faults, which I suspected, are 18 per CPU second. `perf` shows 28%
interpreter, 25% kernel and 25% OpenSSL.

## 40 MB on real machines afterwards

One round of `large-updates.toml` (05fce61) again refused 25 timely reveals of 966, so the gain of C did not show. Shared uplinks explain 9, and 3 more reveals were sent late.
**None of the 28 began by the send-by time, -5 s.** One began at -3.0 s, nine between -1.9 and -1.0, and 18 at exactly -1.0.
The earliest was redirected, and its second node failed a probe 2 s later. The bodies of the 28 took 0.6-2.1 s, against 0.35 s on an idle link.
