# Allowances for uploads that storage delayed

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
| The upload began half the retry margin before the deadline | A key that starts late. The other half is for a handshake on a full link. |
| It has had a byte within `storage_timeout_ms` of the running clock | A withheld last byte, and a worker that has died. |
| At most 5 minutes | Links that never recover, and keys that keep them full. |

Within those guards, a key that delays its own last byte during such a fault counts. No server can tell it from one that the link delayed.

## Wrong guesses

- That a whole window after a cut suffices. The client needs seconds to settle on one node, and six simulated uploads of 17 s ended 1 s late. The grace now includes the retry margin.
- That clients need no change. On links of 1.5 Mbit/s, a flow stalls for seconds and falls below the node's minimum rate. Its client moved to another node, where it had no
  allowance, and a reveal that was sent 9.8 s before the deadline was lost. The node now tells the client to stay, and the client resumes after a `request_timeout`.
