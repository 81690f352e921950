# Allowances for uploads that storage delayed

This describes version 5. Version 6 has [a clock for each upload](upload-clocks.md).

## The problem

The only remedy for a storage fault was to move the deadline for everybody. In two faults the servers cannot tell whether that is due: an
[early cut from the log](bugs/log-cut-with-late-majority.md), where moving it paid late reveals, and [slow links](bugs/slow-majority-loses-reveals.md), where keeping it lost
timely ones. But a node does know which uploads had begun by send-by, and those are the ones that the pool has promised to pay.

## Options

| Option | Result |
|---|---|
| Ignore a cut that ends early | Loses an upload that needs most of the window. |
| Move the deadline if an early upload is unfinished | Not built. One key that trickles would make all late reveals count. |
| Log the keys that have begun, and give each its own deadline | Not built. It would survive a move to another node, but changes the reveal entry, the record and `verify`. |
| **The node stamps such an upload with the deadline, and lists it as pending** | The seal already waits for pending keys. The log only says when a majority is affected. |

## What lateness could gain

A reveal is bound by its commitment, and nothing is disclosed before the seal, so a key learns nothing by ending later. It can only make the others wait.

| Guard | Against |
|---|---|
| Half of the hosts or more must report the fault | A key that picks the one slow node, and any cost in a healthy pool. |
| Congestion needs lagging probes **and** under an eighth of `storage_bytes_per_s` in bodies | Peak load, which also makes probes lag. A flood counts, since its bytes are no bodies. |
| The clock pauses only while bodies arrive at an eighth of a probe's rate or more | A trickle, also where a wrong `storage_bytes_per_s` makes probes lag for good. |
| A byte counts once, and only if its update has a commitment | A key that restarts its upload in a loop. On links of 10 Mbit/s, a quarter of one link held the seal for 25 s, and a request that began then counted. |
| The upload began half the retry margin before the deadline | A key that starts late. The other half is for a handshake on a full link. |
| It has had a byte within `storage_timeout_ms` of the running clock, plus [up to 10 s](bugs/stalled-upload-loses-allowance.md) of the link's delay | A withheld last byte, and a worker that has died. |
| At most 5 minutes | Links that never recover, and keys that keep them full. |

Within those guards, a key that delays its own last byte during such a fault counts. No server can tell it from one that the link delayed.

## Wrong guesses

- That a whole window after a cut suffices. The client needs seconds to settle on one node, and six simulated uploads of 17 s ended 1 s late. The grace now includes the retry margin.
- That clients need no change. On links of 1.5 Mbit/s, a flow stalls for seconds and falls below the node's minimum rate. Its client moved to another node, where it had no
  allowance, and a reveal that was sent 9.8 s before the deadline was lost. The node now tells the client to stay, and the client resumes after a `request_timeout`.
- That a cut's grace needs none either. A client that did not know of it compared two nodes, kept both past the deadline, and so halved its rate: 2 of 300 simulated cuts lost reveals.

## Measurements

`bench` with three storage hosts in network namespaces, 12 keys, updates of 2.2 MB and windows of 20 s, on three shared cores. Each case ran once.

| Fault | 302245f | With allowances |
|---|---|---|
| All hosts are cut from the log for 5 s, from 18 s before the deadline; nine keys are late | The deadline moves by 9.2 s | It stays, and the model arrives after 1.3 s instead of 10.1 s |
| All downlinks at 1.5 Mbit/s for 75 s, from 19 s before it | 0 of 7 reveals that were sent by send-by count. The alerts blame the validators and a cut. | 7 of 7, and [6 of 7](bugs/stalled-upload-loses-allowance.md) on a later commit; the alert names the three nodes |
| The same from 13 s before it | not run | 3 of 3 |
| Two of the three downlinks, for 45 s | not run | 3 of 3 |

No late reveal counted. Those that honest keys began in the last 2.6 s were mostly lost. The rounds ended when the links recovered, since the copies need them too. No run had a flood.

In the simulator, 160 rounds with slow links at random times lost no reveal that was sent by send-by. Of 600 with early cuts, 23 lost some, each after a cut
of about 3 s or less, which is too short to count, and with uploads that had no time to spare, which the README states as a limit. [Some with time to spare](bugs/short-cut-restarts-upload.md) were lost too, through the client. No late reveal counted in any.

A probe may take eight times the least latency that its observer has seen. If the links were already full at a node's first probe, detection took up to a minute in a test with proxies.
