# A storage node with a slow disk

A disk that hangs for 5 s makes its node count as down. One that is merely 100 times too slow passed that check. Each copy to it stalled until its hedge,
its own reveals waited for it, and nothing named it.

| Evidence | Result |
|---|---|
| An fsync over a fixed time | Not built. Nodes that share a busy device all report, but not at the same instant, so the first is named. |
| The peers' copies lag | Not built. They cannot tell the disk from the link or the processor, and say nothing once the node is avoided. |
| **The same probe on the node and on two peers** | The node writes, fsyncs and reads 1 MiB. If that takes 0.25 s, its peers do the same. |

The disk is slow if its probe is still running 0.5 s after theirs have ended, and eight times their duration. Theirs start later, so a shared stall delays them too.
A probe runs when the health check, which now also reads its byte back, takes 0.25 s, and otherwise every 30 s: 3 GB of writes a day.

The node logs the result with its [link probes](slow-transfers.md), so the pool avoids it in the same way, and only for a minority of the hosts.
Unlike a node with a slow link, it does not count itself among the copies of a reveal that it still receives.

With three hosts, a copy beyond the write quorum had 3.5 s. It now has only 1.5 s from 1 s before the reveal deadline on, since the seal waits for it,
and 0.5 s at a node that has just stalled.
