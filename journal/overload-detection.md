# A node is overloaded when its uploads lag together

## The problem

An [upload's clock](upload-clocks.md) stops on a full link, and each rule for "full" needed the link's capacity: declared, probed, or inferred from a changing number of uploads.
Each also had a layout that hid it, so timely workers lost their pay [without a fault](bugs/hidden-bottlenecks-lose-reveals.md).

## The rule

It needs no capacity, and does not ask where the bottleneck is (`storage/overload.py`).

- An upload *lags* if it has been sending for half the retry margin, and at that pace would end later than half the margin before the deadline.
- A node is *overloaded* while lagging uploads bring it a third of its *median rate*: the rate at which the median byte of the round's reveals arrived.
- The same holds within half the margin of such a time, if all reveals together reach that rate.
- The time counts as a full link, with the usual guards for each upload. It is credited only from 1 s before the deadline, against the median rate of then.

| Guard | Against |
|---|---|
| The median rate | Slow keys in a healthy pool. To hold the seal for a second, they must spend as many new, committed bytes as the node typically got in a third of one. |
| The late credit | Slow keys that start before anyone else has shown a rate. |
| Half the margin of sending | Late bodies and withheld last bytes in a burst. Those take a fraction of a second, and the node's own waits do not count. |
| The projected end | A pool of long uploads on slow uplinks that end by send-by. |
| Four uploads, 125 kB/s, and a quarter of the node's share of the commits | A few keys that pick an unused node. |
| Half as many uploads did not have the same pace, within 25% | Many slow senders, if the queue has admitted them in steps. |

The bound of the seal is unchanged. The rule replaces the one for a constant rate, which twelve keys could imitate.

## Options

| Option | Result |
|---|---|
| The kernel's round-trip times and lost packets | Not built. Behind a proxy, the node sees only the loopback connection, and a sender's own full uplink looks the same. |
| The queue's trial alone | Not built. nginx answers `100 Continue` itself, and five uploads leave no room for a trial. |
| Pause half of the uploads, and see whether the others speed up | Not built. It is the only true test, but the kernel takes a [whole update](reveal-stamps.md) regardless. |
| The peak instead of the median rate | That was the bug: three workers on the host set it. |
| This rule, and none for a single host | Built. Nothing then limits the queue under an eighth of the declared rate: 250 flows shared 32 Mbit/s, stalled for many seconds, and one was late. |
| **This rule, with the [single host's](bugs/single-host-overload-loses-reveals.md) kept for its queue** | None of the 250 was late. |

## Measurements

Real nodes and the standard client on shaped links, a window of 30 s, and three cores of a busy machine.

| Case | Late before | After |
|---|---|---|
| Three hosts behind 40 Mbit/s, 50 uploads of 4.5 MB | 33 | 0 in three runs |
| One host with three workers on it, 16 Mbit/s, 24 uploads | 23 | 0 in three runs |
| One host behind nginx, 40 Mbit/s, 50 uploads | 46 | 0 in three runs |
| One host, 4 Mbit/s, five uploads | not run | 0 |
| Three hosts behind 40 Mbit/s, 25 uploads that start 2 s before send-by* | not run | 0 |
| One host, 160 Mbit/s, 100 uploads* | not run | 0 |
| Eight senders that are too slow, beside twelve timely ones | not run | all eight |
| 30 senders that are too slow, alone | not run | all |

A star marks a single run from before the last changes to the rule.

With 30 uploads of 200 kB that start at send-by behind 56% of the declared rate, some were late in 3 of 3 runs before, and in 1 of 12 after. That run was not traced.
In a round of 150 keys on three shared cores, 30% of them with late bodies or last bytes, no upload ever lagged. The full storm was not run.

## Wrong guesses

- That long uploads at the usual rate suffice as a sign. That describes every healthy pool of home uplinks, hence the projected end.
- That a pace which has not fallen refutes a bottleneck. A few slow senders before a faster crowd would have cost the crowd its pay, so the pace must be the same.
- That an overload may count from when it shows. One that began at send-by left too little credit for the 1.2 s gaps of its flows, which then counted as idle in one traced run.
- That one differing pace may settle the matter for the round. 30 slow senders then counted in 1 of 2 runs.

## Cost

Slow senders that make up much of a node's traffic [can pass for an overload](bugs/slow-senders-imitate-overload.md).
Until the credit, a lagging upload gets no start proof.
If workers on the host bring most of its bytes, they set the median rate, and only the older rules apply.
