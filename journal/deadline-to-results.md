# The dependent steps from the deadline to the results

## Problem

Once the seal comes within a second, the storm's 6 s are a chain of dependent steps. With sites 80 ms apart, an answer reaches the next assignee after 0.09 s in the writer's site, and 0.17 s from elsewhere.
I counted those steps, and compared them with the tasks' times in four rounds of a quarter of the storm on 27 machines.

| Step | Appends | Further waits | Measured, s |
|---|---|---|---|
| Closing heartbeats, and the seal | 1 | 1 s of probes, if a host is silent | set by the slowest node |
| Two reports on each leaf | 1 | A feed's delay before the seal | 0.2-0.8 |
| Bundle sums | 1 | A probe of two hosts | 0.2-0.7 |
| Range sums, only above eight bundles | 1 | The same | 0.3-0.7 |
| The mean | 1 | A copy from another site | 0.2-0.4 |
| The step vote | 1 | The relay of the mean, and compute | 3.4-4.3 |
| The archive's head | | One round trip | 0.1 |
| Finalization and its confirmation | 2 | Finalizing, 0.03 s; 0.1 s with 20,000 workers | 0.2 |

Those are the waves that no backlog of storage delayed. From the last vote's batch to the publication took 0.40 s, of which four round trips are 0.32.

## Against release 0.5.0

In `benchmarks.coordinator_sites` with 300 workers, the median result came 0.80-0.86 s after the deadline in four rounds. Release 0.5.0 needed 0.56, 0.67, 0.91 and 0.67 s.
The archive and its append explain 0.18 s. With 20,000 hosted workers, the writer published 0.42 s after the last vote's batch, and the last home had its results 0.16 s later.

In `benchmarks.state_machine`, the time after the deadline is 0.77-0.97 CPU s, against 0.60-0.83, in three pairs on a busy machine. That log has 48% more late reports, and the other phases differ by less than the noise.
The final batch takes 0.08-0.11 s in both. Its profile is flat: the hash, the evidence and the ledger each have a quarter.

## Changes

| Change | Gain by itself |
|---|---|
| **A large wave closes at the deadline,** if the missing reveals are under half of it. It had waited until four fifths of the storage nodes were drained, and then needed one step more than the stragglers. | Simulated finality of the storm: 2.76, 2.96, 3.54 and 2.96 s before; 2.58, 2.82, 2.81 and 2.95 now. It costs a further wave of few leaves. |
| **The probe after the deadline starts at once.** It had waited for a running one, and then for the next tick. | The seal in `benchmarks.unequal_sites`, with a host that is silent from -1.3 s: 1.86 and 1.46 s before, 1.07 and 1.08 now. A third run of each lost no reveal, and took 0.04 s. **From -2 s, both take 1.03-1.08 s.** |
| **A sum's node probes near hosts.** It asked one host of each other site, although any two sufficed. | The fastest upload of a range sum was stored after 0.01 s instead of 0.09, on real machines. |
| A task after the deadline ends its feed's delay. | Up to 0.2 s per step before the seal, with 400 validators and five coordinators. Calculated only. |
| Validators learn of silent nodes, as of lagging ones, and send them no sums. | Not measured. One silent host of 100 is the target of one of 60 bundles in 45% of rounds. |
| Previews of a lagging node are read from the next holder. | Not measured. The last wave's sums had started after 0.3-0.8 s, and its reveals were those of one such node. |

[Validators that are gone](avoided-validators.md) have their own entry.

## A failed node with delayed reveals

If a node's last heartbeat had a reveal that was unlogged for 1 s, its failure held the seal for 10 s, [so that its workers could move](upload-clocks.md). The wait ended early only once every commitment was revealed, which the storm's attackers prevent.
In the workers' records of four real rounds, 10-15 of 22-24 nodes had such a reveal 2.25 s before the deadline, when the storm's host fails. So about every second crash would have put the seal at 8 s.

After send-by, the heartbeat now names those reveals, and every upload that began by send-by. The wait ends once the log has them all. It stays at 10 s with more than 32 keys, with uploads in a queue or on a full link, or if a named key's move fails.
An upload that began after send-by, and was not delayed, no longer gains from the wait for others. It has the 2 s that it has at any other node.

**The gain is barely measured.** In six runs of `unequal_sites` on an overloaded machine, the failed node had named keys once: five, and the wait ended after 8.0 s instead of 10.
With a failed node at 3-5% of a core, three of six runs still sealed after 7.2-8.1 s; the one that I traced had delayed uploads. Four runs with the old rule never had the condition.

## What failed

- I first closed every nearly complete wave at the deadline. With 400 validators and 60 workers, the rest was a wave with too few reporters for a dispute. Its longer grace let silent colluders add 1.16 s instead of 0.2.
- A wave with all reveals was closed before the stage changed, so it counted as an early one, with half of the assignees. A rehearsal's timeline showed that.

## Not built

| Option | Why |
|---|---|
| Sums that start with predicted weights | A weight follows the measured gain, so nearly every prediction would need a correction. |
| Estimates from one report | The fastest reporter is often a colluder, and each wrong estimate adds a wave of sums. |
| One record that finalizes and confirms | Its writer needs the header before the record commits, and so a copy of the pool's state. Followers would then finalize after that record instead of during the confirmation. With 20,000 workers, it would save 0.07 s (calculated). |
| The archive's head at five hosts, of which three count | It only cuts a tail that no run showed. Two more nodes would mirror heads without their segments. |
| Overlapping the two attempts of a probe | It saves 0.25 s with a silent host, but one stall of the writer could fail both. |

## What stands in the way

The step vote is compute, and has most of the time after the seal. Before it, each step takes two to four times its append on machines that are 60-90% busy.
A silent host holds the seal for 1.05 s, or until its delayed reveals have moved.
