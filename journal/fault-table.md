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

## Open

- In four of six runs of `lost-site` and one of `silent-node-and-leader`, 7 to 20 honest keys missed round 3. They were consecutive keys, as of one generator.
  In the three runs that were examined, some key saw the opening 22.55 s after the deadline, wherever finality fell. That fits `HostedWorker._upload_across_deadline`: a late
  attacker's raw upload to a silent home has no timeout, `_send_request` gives up after 20 s, and the generator begins a round only when all its keys have ended the last.
  A smaller pool with six such attackers among 12 keys confirmed it: three honest keys missed the next round, and none once that upload was bounded. The table was not repeated.
- Of the last three runs of `lost-site`, only the first two violations were kept, so their pay in round 3 and their alerts are unchecked.
- A node whose route is slow only towards workers was [not named](bugs/slow-home-is-not-named.md) in these runs.

## Random faults

| Commit | Seeds | Failed |
|---|---|---|
| 3968485 | 200000-200013 | none |
| 5a75575 | 20 from 200014 on | 200019 |
| 29c1766 | 20 from 200040 on | 200043, 200048 |
| 725f4bb, four cores each | 201000-201045 | none |

Two runs shared six cores, for the last 40 seeds with other pools. In each failure, all reference workers skipped one round, whose 8 s commit window was nearly over, and it merged nothing.
A fifth to a third of the keys were too slow in most other rounds too, so the CPU is the likely cause. In 200048, the commit deadline also moved by 7 s before any fault. But 200019 had three slow
coordinators of five at that opening, and 200043 a coordinator's cut. Each passed when it was repeated once, on 725f4bb with five or six idle cores; that changed both the code and the load.
