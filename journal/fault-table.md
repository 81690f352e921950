# Timing minority faults against a control

## The problem

Silent nodes had been timed to the seal, without load, by scripts that were not kept. Nothing measured when workers hold the model, or checked who is blamed.

## Choices

| Question | Options | Choice |
|---|---|---|
| A slow disk | Repeated `fsfreeze` sets no rate. A limit on the block device needs a cgroup, which outlives a crashed run. | The node's `fsync` and reads sleep in one queue. etcd is exempt, and reads get no page cache. |
| Cases per pool | Consecutive rounds are three times cheaper, but clients remember slow nodes and leave their homes. | A new pool per run. Round 1 warms up, round 2 has the onset, and round 3 the lasting fault. |
| Load | With shards of 16, default replays and four generators, keys missed the commit window on six idle cores without a fault. | Shards of 8, three replays and five generators. The reveals are the same. On two cores, a round takes 50 s. |

## Before and after the fixes

Seconds added for the slowest honest worker. 3968485 ran once, with the heavier load and a control of 1.1 s. 29c1766 has the worst of three runs, or of six for the site.
The two did not alternate.

| Case | 3968485 | 29c1766 | Where the worst run's time goes now |
|---|---|---|---|
| `silent-node` | 2.9 | 3.2 | Overloaded host. In the undisturbed run (2.9), the round is final after 1.3 s, and a worker needs 3 s more. |
| `silent-node-and-leader` | 2.7 | 1.9 | |
| `lost-site` | 5.7 | 5.8 | Overloaded host; the others added at most 3.9. |
| `slow-uplink` | 20.2 | 8.7 | The seal came after 8.4 s. In the other runs, the round is final after 0.9 s, and a worker needs 3.7 s more. |
| `slow-downlink` | 1.6 | 5.2 | Final after 0.9 s; a worker needs 5.6 s more. |
| `slow-disk-writes`, `slow-disk-reads` | 4.6, 0.7 | 0.1, 0.0 | |
| `slow-leader` | 2.4 | 5.6 | Final after 2.0 s; a worker needs 5 s more. In another run, the seal came after 3.9 s. |
| `leader-drops-packets` | the whole fault | 1.3 | |
| `two-sites-cut` | 17.5 | 1.0 | |
| `site-cut-from-both` | the whole fault | 2.3 | |
| `slow-home` | 3.4 | 2.6 | |
| `rolling-restart` | 0.8 | 1.6 | |

Most remaining time follows finality. A worker fetches the model only after its reveal is answered, so one that waits at the faulty node sets the figure; that was
seen in traces of `lost-site`, and is a guess for the other cases. `slow-downlink` and `slow-leader` may have become slower: one earlier run cannot tell.

The six controls took 3.45, 3.44, 1.16, 1.85, 1.47 and 1.26 s. The first two ran while the host was overloaded. They would hide misses, so the table subtracts the median of the other four.

## What those runs left open

- In four of six runs of `lost-site` and one of `silent-node-and-leader`, 7 to 20 honest keys missed round 3. They were consecutive keys, as of one generator.
  In the three runs that were examined, some key saw the opening 22.55 s after the deadline, wherever finality fell. That fits `HostedWorker._upload_across_deadline`: a late
  attacker's raw upload to a silent home has no timeout, `_send_request` gives up after 20 s, and the generator begins a round only when all its keys have ended the last.
  A smaller pool with six such attackers among 12 keys confirmed it: three honest keys missed the next round, and none once that upload was bounded.
- Of the last three runs of `lost-site`, only the first two violations were kept, so their pay in round 3 and their alerts are unchecked.
- A node whose route is slow only towards workers was [not named](bugs/slow-home-is-not-named.md) in these runs.

## After the rewrite of the storage path

[The manual](../docs/performance.md#faults-and-floods) has the result. Six pools ran at a time on a virtual machine with 32 cores, whose hypervisor withheld at most 2.6% of the CPU time.
The first run of each case is from e2357fe5, with seed 105 or 106. The others, and all of `silent-node` and the control, are from 0f3cb693, with seeds 110-114. No baseline alternated with them.

The controls took 1.57, 1.86 and 1.73 s. Cases without an effect took as little as 1.2 s, so the figures may be 0.5 s too low. With 1.2 s subtracted, `lost-site` adds at most 3.2 s, and no further row misses its goal.

**`slow-downlink` still misses its goal in one run of three.** In both runs with a trace, one worker waited for the mean at the slow home: until 5.6 s after the deadline, with finality at 3.0 s,
and, on six busy cores, until 4.6 s, with finality at 1.2 s. In the second, the home's other workers all had the mean from another node by 1.4 s. This one began to poll 0.7 s after the deadline, and 3.9 s is that poll's
wait (2 s), its timeout (1.5 s) and its queue delay. So its request probably never passed the full downlink. A shorter first poll was not tried: under overload, it would move workers off homes that are only busy.
A run of `slow-uplink` on those busy cores took 4.1 s, also for one worker's mean.

### On an overloaded host

The first 30 runs of e2357fe5 were replaced in whole batches, selected by the hypervisor's figure after I had seen their results. Cells give the seconds to the model in the slower faulty round, with nothing subtracted.

| Withheld | Runs | Runs that failed a check |
|---|---|---|
| 30% | control 8.6, `silent-node` 8.0, with the leader 6.5, `lost-site` 10.0, `slow-uplink` 9.0, `slow-downlink` 7.3 | 6 |
| 22% | disk writes 1.8, reads 3.1, `slow-leader` 7.7, `leader-drops-packets` 5.0, `two-sites-cut` 5.1, `site-cut-from-both` 7.3 | 3 |
| 10% | control 2.4, `silent-node` 5.2, with the leader 2.8, `lost-site` 8.7, `slow-home` 4.9, `rolling-restart` 22.4 | 5 |
| 15% | `slow-uplink` 3.0, `slow-downlink` 1.7, disk writes 4.3, reads 3.8, `slow-leader` 1.7, `leader-drops-packets` 5.5 | 2 |
| 7% | control 2.3, `silent-node` 2.4, `two-sites-cut` 2.1, `site-cut-from-both` 2.1, `slow-home` 2.4, `rolling-restart` 4.2 | 0 |

Keys missed commit windows in 13 runs, a deadline moved in seven, a healthy node was named in seven, and healthy nodes refused four reveals. The violations of those kinds that I read were in round 1, before the fault,
or gave no round. A slow home of only two workers was not named, since that takes [three reports](slow-transfers.md#reports-from-workers). No check found a loss or a late message that counted.

## Open

- In that `rolling-restart` (seed 102), round 3 was sealed after 21.3 s, and the run then made no progress for 120 s, so its final checks may not have run. Its logs were not kept. The seal fits the 20 s wait for a silent
  storage node, so a restarted node may not have returned. Eight other runs did not stall, four of them on six busy cores and one of those with the same seed.

## Random faults

| Commit | Seeds | Failed |
|---|---|---|
| 3968485 | 200000-200013 | none |
| 5a75575 | 20 from 200014 on | 200019 |
| 29c1766 | 20 from 200040 on | 200043, 200048 |
| 725f4bb, four cores each | 201000-201045 | none |
| 0f3cb693, eight runs on 32 cores, 2.2 MB updates | 320000-320015 | none |

In the first three rows, two runs shared six cores, for the last 40 seeds with other pools. In each failure, all reference workers skipped one round, whose 8 s commit window was nearly over, and it merged nothing.
A fifth to a third of the keys were too slow in most other rounds too, so the CPU is the likely cause. In 200048, the commit deadline also moved by 7 s before any fault. But 200019 had three slow
coordinators of five at that opening, and 200043 a coordinator's cut. Each passed when it was repeated once, on 725f4bb with five or six idle cores; that changed both the code and the load.
