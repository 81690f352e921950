# After the seal: rooflines, lost sums and late polls

In [the storm](scale-runs.md), 5.2-8.8 s passed from the seal until 99% of the workers held the model.

## The step vote and delivery

Three appends are sequential: the mean, the voters' reports, and the record that confirms the header. The candidate models are logged during the vote.
The mean crosses sites once, and then one or two levels of the relay tree. Workers download it during the vote. Each voter makes one pass.

| Roofline for one machine of the storm | Work | CPU s |
|---|---|---|
| Step votes | 4.9 quarters of the batch, at 0.22 s | 1.1 |
| 200 keys read the mean and compute the model | 11 ms each, of which unpacking is 0.5, the step 0.9 and the digest 0.9 | 2.3 |
| Their homes | 4.7 ms each | 0.9 |

The unit costs are from one busy machine: `benchmarks.model_delivery` and timed calls. That makes 1.1 s on four cores, without the tunnel. The 280 MB of means need 0.9-1.9 s of a link.
The appends, the relay and a pass add up to about 1.5 s. So about 2 s after the mean is the bound of this design. **I removed nothing from this chain.**

A quarter of the storm needed 3.8 s from the mean to 99%. Its evaluations took 2.4 s beside the workers' downloads, and 0.8 s without them. With 100 validators,
each voter has the whole batch, so a machine has four times the full storm's work for the vote.

| Not built | Why |
|---|---|
| Fewer and larger jobs for a loss | One, two and four jobs per quarter differ by less than the noise. Matrix products have two thirds of the time. |
| Unpacking, the step and the digest in one pass | Together they take 2.4 of a key's 11 ms. |
| A worker computes the likeliest model during the vote | It moves those 2.4 ms into the seconds in which the machine is busiest. |
| A margin of 11 among 29 seats, instead of a majority of 41 | It would save 30% of the vote's CPU. But with 20% wrong or silent seats, one vote in 20 needs further draws, and a round has eight. Calculated only. |
| Step 0 before the seal | An outage can move the deadline until then, so workers could choose their reveals by the batch. |
| A shorter timeout for the mean's first byte | In one run with a silent host among six, 6 of 21 voters needed 1.1 s for the mean, which is that timeout. The seal had probably preceded the host's status as down. Among 100 hosts, a majority does not notice. |

## Sums on a silent host

One storm round had 3.3 s from its scores to its mean. Its timings no longer exist, so **the cause is not confirmed**. Twenty-five simulated rounds with the crash
did not show it, nor did one round of real processes. Reading the recovery found two faults:

| Fault | Change | Gain by itself |
|---|---|---|
| A range sum is lost before a node that joins the sums has copied it. It was recomputed only once no validator had answered any task for 3 s, which audits can postpone. | It is recomputed 1 s after the last sum. | Simulated, from the range sums to the mean: 3.4 s before, 1.4 s now |
| A lost sum that had once been split got no further assignee. A silent one stalled the round for four task timeouts. | It is hedged like any other. | A test, but no measurement |

The first has the right duration, but the record would attribute it to the mean, and not to the range sums. Recomputing every sum of a failed node at once would
save the remaining second. In a small pool it would also repeat a quarter of the downloads at the peak, usually for sums that have a copy.

A remaining suspect is repair: once two hosts have been down, it starts when the backlog of reveals ends, and its copies overtake reads for 1 s.

## Polls at a busy home

A poll that was 1.5 s late opened a connection to another node. After the deadline, the home now gets a further half of the time since the deadline, up to a quarter of the
next reservation's cutoff: 5 s by default. A home that fails late costs its workers that time. TCP keepalive still ends a poll 6 s after a loss of power.

`benchmarks.reveal_overload` with the default cutoff, alternating, at a load average of 50-60:

| | New connections for the mean | Acknowledged of 2,000 | Refused |
|---|---|---|---|
| Before | 496, 777, 197 | 2,000, 2,000, 1,273 | 0, 0, 0 |
| Now | 286, 416, 238 | 2,000, 2,000, 1,974 | 0, 0, 26 |

The run with 197 did not drain, so many of its keys never polled. I did not trace the 26 refusals. Per acknowledged key, the connections fell by 20-45%, and all connections together did not fall.
**Workers still leave a home that is further behind than that limit.** They cannot tell it from a paused or cut-off one without asking another node.

## One machine

I had suspected the disk. In a run that took 12.6 s, the disk was at most 25% busy, and the machine 27% during the queue. After the crash, three storage processes
each received every update and served a third of the reads. Each used 1.3 cores, with its loop at 60-80%, and together they served about 30 reveals a second of a peak of 100.
So the queue's length followed the host's speed. Each validator then made three passes on one thread.

The scenario now has eight storage nodes instead of four, so its crash takes an eighth of them, and two threads per validator. The load is unchanged.
Alternating runs on 32 idle cores, all through `verify` and the checks, in seconds after the deadline:

| | Seal | Seal to finality | First client | 99% | Last worker | Refused |
|---|---|---|---|---|---|---|
| 53f9c8e0 | 2.8, 1.1, 2.0 | 5.1, 5.2, 5.1 | 8.1, 6.6, 7.3 | 8.3, 6.6, 7.4 | 8.3, 6.6, 7.4 | 0, 0, 0 |
| Now | 0.0, 0.2, 0.0 | 3.0, 3.2, 2.8 | 3.2, 3.6, 3.0 | 3.5, 3.8, 3.2 | 3.5, 3.8, 3.2 | 0, 0, 0 |

I attribute the first column to the storage nodes and the second to the threads, but did not run them singly. Both are settings: no process became faster.
The 11 refusals of the earlier run did not recur in four runs of its scenario.
