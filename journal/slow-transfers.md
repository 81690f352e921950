# Slow transfers

Every timeout counted one received byte as progress. A silent node therefore cost seconds, and a slow one minutes.

## The rule

A byte earns only the time that it would take at a minimum rate, and the remainder is the transfer's *lag* (`client/transfer_rates.py`).
The lag replaces the idle time in the [existing hedging](storage-hedging.md), so silence is the rate zero, and the budget of hedges still applies.

- The minimum is an eighth of the median rate of the client's other nodes, and at most an eighth of its share of `storage_bytes_per_s`.
  The share matters for workers: 170 of them on one link are each 170 times slower than it, and each has its own budget.
- The lagging transfer continues beside its hedge. After 1 s, the hedge is cancelled if it would end later, and its rate lowers the minimum.
  That is the case of a client whose own link is slow.
- Only silence abandons a transfer, since the slow node may have the only copy.

Reveals keep their own comparison, which asks the node for its offset: socket buffers hide a whole update from its sender.
For the same reason, the rule sees only the part of a sum's or a copy's upload that exceeds them. The rest looks like silence, as before.

## The rule is not enough

A sum has one copy, so there is no other node to continue from. With the rule alone, a node whose responses ran at 200 kbit/s
still delayed one of four rounds by 34.8 s, and the others by 0.4 to 1.2 s. The pool has to know the node.

| Option | Result |
|---|---|
| A slow node stops its heartbeats | Not built. The seal waits 20 s for a silent node, and its peers would copy all its blobs. |
| A node measures itself | Not built. It cannot see a slow proxy in front of it. |
| Peers report their real transfers | Not built. They read from a node only after the round depends on it. |
| Two copies of each sum | Not built. It doubles the bytes on the critical path of every round. |
| **Peers log the probes that lag** | The table below. |

Each node downloads 5 ms of link time from its two successors in a ring, every 5 s, and every 0.5 s from send-by until finality.
That is 0.2% of a link, and then 2%. A node is slow if both its observers see a lag twice (its uplink), or if it sees one from both sources (its downlink).

- A saturated link is slow for each connection too. Neither side therefore counts a probe while its interface moves an eighth of the declared rate.
- A busy process is slow to answer, so the time starts at the first byte, and does not advance while the observer is blocked.
- Only a minority of the hosts can be slow. A wrong `storage_bytes_per_s` therefore names nobody.
- A report expires after 15 s, so a lost or reordered one needs no handling.

A slow node gets no sums, copies or workers, redirects reveals, and is read last. The scheduler recomputes its sums as for a failed node.

## Measured

`benchmarks.slow_storage` (last in d9f342c): three storage nodes with links of 800 Mbit/s, 12 updates of 2.2 MB, 4 validators, four cores of a shared machine.
Seconds from the reveal deadline until the slowest worker holds the model, in three runs. The link recovers 5 s after finality,
and at most 35 s after the deadline, so most figures of 0.4.0 are lower bounds.

| One node's link | 0.4.0 | Rule and probes |
|---|---|---|
| No fault, rounds 2 and 4 | 0.57, 0.66; 1.4, 6.2; 8.8, 8.0 | 0.61, 0.66; 0.62, 0.56; 3.6, 4.0 |
| 8 Mbit/s both ways, throughout | 33.0, 27.9, 33.8 | 0.5, 2.0, 0.7 |
| 8 Mbit/s up, from 2 s before the deadline | 13.3, 36.1, 36.0 | 0.7, 1.7, 2.6 |
| 1 Mbit/s up, throughout | 35.4, 13.7, 30.4 | 0.6, 3.0, 0.5 |
| 1 Mbit/s down, throughout | 28.4, 30.0, 37.4 | 0.5, 0.5, 0.5 |
| 1 Mbit/s both ways, from 2 s before the deadline | 22.2, 13.9, 18.3 | 4.2, 2.7, 5.4 |

- The runs did not alternate. Runs 2 and 3 of 0.4.0 and the third new run shared their cores with other pools.
  Only the first run of 0.4.0 and two new ones are valid controls.
- "Throughout" begins up to 5 s into the commit window, and the three such rounds are consecutive, so a node may still be named from the previous one.
- In the last row, 2, 1 and 1 reveals were late (0.4.0: 1, 3 and 2). All had begun in the last 1.3 s. No other round lost one (0.4.0: 11).
- Round 1, without a fault, waits for the validators' first replays: 1.9 s in 0.4.0, and 3.3 and 3.8 s on the busier machine of the new runs.
  It was no regression. Two alternating runs on three cores later took 9.2 and 13.4 s in 0.4.0, which waited for 12 replays, and 1.6 and 1.0 s in this version.
- In the 4.2 s, the seal took 3.5 s.
- No other node was ever named. In 3 of the 15 faulty rounds, the slow one was not named at finality.

## Reports from workers

Probes between nodes miss [a route that is slow only towards workers](bugs/slow-home-is-not-named.md). Only the last option was built.

| Option | Problem |
|---|---|
| The node's kernel knows each connection's rate | Workers with slow links give the same figures, and any client can read slowly on purpose. |
| Reports of vetted keys, after which the pool avoids the node | A launch has no such keys, and 30% of them may be attackers. Workers leave the node anyway. |
| **Anonymous reports that only raise a warning** | Anybody can raise that warning, or hide it by reporting every node. |

A worker reports a node whose response lagged or timed out, if another node delivered it at eight times the rate. The slow one is credited with a TLS record, so a worker whose own link is slow reports nothing. The report goes to the winner, at most once in 300 s.
Nodes log their counts of the last 300 s with their link probes, and drop those of a node that the log has as down or slow.
A node is named with at least three reports, a tenth of its share of the established keys, and four times the median of the other nodes. These thresholds were chosen by argument.

My first version reported only hedges that won beside a running transfer. It passed its test, but named nothing in `fault_table`'s `slow-home`: the workers' reads had timed out first, or their long polls had.
With both counted, one run on three overloaded cores named the node of 10 workers, and no other. In another, two reports at the start were about healthy nodes. A node with fewer than three workers is never named.

`slow_storage_nodes` then lists it, and `reported_storage_nodes` tells clients not to avoid it. The status's version stays, so forged reports wake no long poll. They add at most one log entry per node and second.

## Wrong guesses

- I expected a worker's home to follow its reveal. It did only with a receipt, so two workers with late reveals waited 5.2 s for the mean.
- Repairs at once sent the slow node its missing copies. They filled its downlink, and each blocked the other repairs for 11 s. They now wait for its recovery.
- A probe without a response accuses nobody, because a paused node would otherwise stay named after it resumes. On a downlink that copies have already filled, that delays the detection:
  one such round took 2.7 s.

## Not solved

- The seal waits up to `drain_timeout_ms` for a timely reveal that only the slow node has, if its worker cannot [repeat it](orphaned-reveals.md#a-slow-receiver).
- A sudden drop to 1 Mbit/s in both directions, with three hosts: its probes get no response, so it is not named in that round. Two runs took 4.0 and 9.7 s,
  against 1.0 and 1.7 s. In the second, a sum's upload to it waited 6 s for its hedge. The [kernel's counters](slow-coordinators.md) could tell such a node from a busy one.
  That case was not repeated after a probe's headers got [their own packet](bugs/very-slow-uplink-is-not-detected.md).
- A slow route from one validator to the only holder of a sum.
- Wrong names under peak load or between continents were not measured. Each would cost the node's open sums, and its share of the load for 5 s.
