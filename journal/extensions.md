# Deadline extensions that do not add up

## Problem

In [the storm](storm.md), one round's window grew by 7.2 s without an injected fault, and another's by
10.6 s for a failover of about 3 s. The header had only the total, and the logs were gone. Reading the
rules gave four ways to add up:

1. Each of 201 storage nodes could extend the window once for a stall and once for being down. The
   grant counted from the time at which the log learned of the fault.
2. An extension made every node undrained again, so a fault *within the extension* qualified too.
3. A stall was repeated in every heartbeat until one was acknowledged, so a slow log moved it later.
4. Every gap of over 1 s in the log was added in full, anywhere in either window. A busy writer makes
   such gaps, and they lose nothing: a storage node stops an upload's arrival clock while it waits.

The same reading found the opposite error: a node that was down early in the window had used up its
grant, and got none when it failed again at the deadline.

## Options

| Option | Result |
|---|---|
| One grant per round | A harmless stall would use it up before a real crash. Not built. |
| Higher thresholds for stalls and silence | Moves the load at which the chain starts, and slows every real failover. Not built. |
| Backdate arrivals after a stall | Rejected [before](storage-hedging.md): it accepts late bytes invisibly. |
| Count all grants from a base deadline that only outages move | Chosen. A grant is a maximum, so repeats are harmless and no per-node limit is needed. |

The grant for a lost upload was 3 to 6 s past the deadline, depending on when the node had failed. The
worker that needs it most sent just before the deadline in either case, and takes up to 4.5 s to leave
a silent node on a congested link. It is now `failover_ms`, 5 s.

The cost: a worker gets one failover. If the node of its retry fails too, after the base deadline,
the old rules granted another and the new ones do not.

## Reproduction

`hearthline bench` with the tiny model, 32 keys, 12 storage nodes, one coordinator and a 6 s reveal
window, on three overloaded cores. Pauses begin 0.6 s before the deadline. Old (0b73682) and new ran
alternately, with seeds 1 to 3.

| Fault | Old extension | New extension |
|---|---|---|
| 12 nodes pause for 0.9 s, one every 0.7 s | 8.95, 9.10, 9.13 s | 0.94, 1.02, 0.96 s |
| 5 nodes pause for 4 s, one every 3 s | 19.6, 20.7, 19.7 s | 5.00, 5.23, 5.00 s |

No run had a violation or refused a timely reveal. A third round paused the coordinator three times
for 1.2 s: 4.5 to 5.5 s before, and nothing for that cause after. With the new rules the previous
round's last pause reached into it, which added 0 to 2.2 s.

This shows that the chain exists, not that it caused the storm's 7.2 s. Headers now list each
extension's cause and node, so the next storm will say. For the storm's crash, 2 s before the deadline,
the state machine now gives 5 s if the log is back within 2.5 s, and 7.75 s after a gap of 3 s.

## Random faults on overloaded cores

Seeds 300 to 306 of `benchmarks/random_faults.py` ran with both versions side by side, on three cores
that other tests also used. Each version had 152 faults and no violation. The windows are 5 s and 3 s.

| | Honest reveals sent | Refused as late |
|---|---|---|
| Old | 540 | 30 |
| New | 410 | 39 |

So the new rules did worse here. In reruns that kept the histories, all 32 late reveals of the new
version and 9 of the old were sent in the last 0.62 s, in rounds without a fault near the deadline,
and the seal followed 1.8 to 5.3 s later: the nodes were short of CPU. Likely cause of the difference:
the old rules turned that overload into extensions, which let more keys commit and rescued some of
these reveals. The comparison has not been repeated on idle cores.
