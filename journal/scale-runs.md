# The runs on many machines

Machines have four cores and 16 GB, in three sites 80 ms apart. Links are tunnels on the machines' own cores. [The first run](where-time-goes.md) is the baseline.

## An eighth of the real size

**Question.** No machine has yet held a validator, a storage node and 40 workers with 40 MB updates. Does that fit its memory, and is its link, its disk or
its processor the limit? One large machine shares all three between the nodes, so it cannot tell. Twelve shared machines have the load per machine of `real-size.toml`.

**Answer: memory, before any reveal.** The kernel killed a validator three minutes into the commit phase. Three load generators held 2.4-2.8 GB each, of which 0.5 GB were updates.
The idle validator held 3.3 GB of buffers that its self-test had freed, and its replay process 2.0 GB. I had expected the row gradients to be the limit.
The scenario now has two load generators per machine, and processes return freed memory between phases.

## Full size, during the redesign

**Questions.** 100,000 workers have never finished a round under these rules: do five coordinators and 100 storage nodes carry their requests? And with folded previews,
one pass in storage and sums on estimates, what limits the storm? Both depend on 400 validators and 100 storage nodes with processors and links of their own. One round of each is enough.

**Many workers: a collapse.** Three minutes after the deadline, only 61,553 reveals were acknowledged, and I stopped the run. It began 15 s before the deadline, without a fault.

| Seconds from the deadline | CPU | A storage loop | New connections a second: storage node, coordinator | Acknowledgement: p50, p99 |
|---|---|---|---|---|
| -25 to -20 | 33% | 26% | 0, 0 | 0.45, 0.83 s |
| -20 to -15 | 41% | 39% | 2, 5 | 0.54, 3.1 s |
| -15 to -10 | 55% | 57% | 28, 203 | 1.3, 122 s |
| -10 to -5 | 74% | 70% | 125, 1,127 | 80, 175 s |
| 10 to 30 | 97% | 58% | 180, 2,060 | |

Once the busiest nodes answered after a second, workers probed others over new TLS connections, timeouts closed those, and retries opened more. I had expected
the coordinators' state machine to be the limit; it had 2% of their time. The rehearsal with scripted storage nodes had taken 4.1 s, because it had no such clients.

**The storm: 14.4 s** for 99% of the workers, against 35.5 s, and now with a silent crash. The first client needed 13.3 s, and the last worker 15.5 s. `verify` passed in 114 s.
All 19 refused reveals had gone to the failed host. 62 validators crashed on a sum task without inputs, which only a lost sum can cause.

| Ends at, s | Step | Why so late |
|---|---|---|
| 5.7 | Seal | Coordinator loops were at 92-96% from the crash on, with 200-700 new connections a second each. The slowest reveals waited 2.3 s for the log, and 1.4 s in a queue. |
| 7.8 | Scores | |
| 9.9 | Leaf sums | The crashed validators' sums were repeated. |
| 10.9 | Mean | |
| 12.4 | Step vote, and finality | |
| 14.4 | 99% hold the model | 200 downloads of the mean per machine |

Machines were 49-66% busy at the peak, so latency now sets the time. From 30 s before the deadline to 7 s after it, a reveal cost 0.44 CPU seconds, against 0.86.

## An eighth of the real size, again

It now fits, with 2 GB to spare, and passes `verify`. **99% of the workers needed 44.3 s**, and healthy nodes refused 18 of 456 reveals.

| Ends at, s | Seal | Scores | Leaf sums | Mean | Step vote | 99% hold the model |
|---|---|---|---|---|---|---|
| | 23.9 | 28.4 | 33.8 | 35.8 | 39.3 | 44.3 |

A machine sent at most 150 MB/s, where the storage loop was 60-80% busy and the tunnel took a core. That is half of the link's measured rate, and the burst peaks at about 250.
Once all nodes lagged, redirects and hedges sent many updates two to four times: a machine sent about 6.4 GB in the 55 s until the seal.

## Full size, with overload control

**Questions.** Do 100,000 workers finish, now that clients wait for a busy node? How much of the storm's seal was the coordinators' handshakes? And does a second
round, with audits and new colluders, fit the machines? Local runs drain their backlog, but have neither 100 nodes nor the delay between sites.

**Many workers: 46.1 s,** and no collapse. The first client needed 43.2 s, and the last worker 48.9 s. `verify` passed in 152 s, no validator counted over 38 evaluations,
and all 87 refused reveals had gone to the failed host. The hypervisor withheld 10-15% of the CPU time in this run.

| Ends at, s | Seal | Scores | Leaf sums | Mean | Finality | 99% hold the model |
|---|---|---|---|---|---|---|
| | 31.6 | 34.5 | 37.8 | 38.6 | 40.1 | 46.1 |

Until 5 s before the deadline, at 3,400 reveals a second, 99% were acknowledged within 3.7 s. The last 20,600 came with the crash, and the slowest of them waited 20 s for the log.
The four remaining coordinators' loops were 82-93% busy for 30 s, although they accepted few connections. Applying the log had 14% of one's samples, and the rest is flat:
stream frames, decoding and handlers. So the single loop is the limit, and the front-end processes that were not built are the next step. Once late, workers also moved their
polls for the mean, which cost each storage node 130 connections a second.

**The storm: 14.9 s without a fault, and 16.5 s in the second round, with the crash.** That is no better than before, on slower machines: training took 1.55 times as long, and the hypervisor
withheld 11-14% of the CPU time instead of 5-7%. The runs are therefore no controlled comparison. Round 1 passed `verify` in 173 s. I stopped round 2's after about 220 s, so **that round is unverified**.

| Ends at, s | Seal | Scores | Mean | Finality | First client | 99% | Last worker | Refused |
|---|---|---|---|---|---|---|---|---|
| Round 1 | 9.7 | 10.3 | 10.7 | 12.7 | 13.4 | 14.9 | 17.1 | 0 |
| Round 2 | 7.7 | 9.1 | 12.4 | 14.4 | 15.1 | 16.5 | 20.0 | 12, all at the failed host |

I had guessed that the handshakes cost the seal 3 s. They are gone (about 100 instead of 12,000), and the slowest reveals wait 0.3 s for the log instead of 2.3 s. But the seal came later.
It now waits for 55 and 84 reveals that were answered after 5 s, mostly on a few busy machines: three nodes had 43 of the 84. They spent up to 10 s in a queue or on copies,
while the mean machine was 38-72% busy. A worker now stays with a node that says it is busy, which ended the collapse, but may have lengthened this tail. A second round fits in memory, with 3.7 GB to spare.

## Process priorities

**Question.** Do the busiest machines delay the seal because their validators take CPU time from the storage node? Only machines with four cores of their own, unequal processors
and tunnels show that tail. Two sets of 27 machines each ran a quarter of the storm (4,850 workers) twice, without a crash, on the code of 53f9c8e0.

| Machines | Variant | Seal, s | Burst acknowledged: p99, s | Refused | 99% hold the model, s |
|---|---|---|---|---|---|
| B | Equal priorities | 4.2 | 3.8 | 1 | 9.8 |
| B | Storage at niceness -10 | 1.0 | 1.5 | 0 | 6.1 |
| A | Validators at niceness 10 | 1.5 | 2.1 | 0 | 7.9 |
| A | Storage at -10, with two processes per host | 2.3 | 2.5 | 30 | 7.6 |

**Yes.** With equal priorities, one node on a saturated machine had nearly all the slow reveals. Each variant ran once, so only the direction is certain. The scenarios now set `storage_niceness`.
Lowering the validators instead also slows their step vote against the workers. A second process per host was worse: the limit is the slowest machine's four cores, and it adds work there.

My first plan was a plain `nice`, which would have done nothing: Linux's autogroups divide CPU time between sessions first, and each role has its own session.

## The log under a backlog, and 40 MB with priorities

**Questions.** The coordinators now [keep their throughput under a backlog](log-backlog.md) in the rehearsal. Does that hold with 100,000 real clients, which the rehearsal has twice failed to predict?
And does storage's priority, with hashing off its loop, lift the 150 MB/s of a node on these tunnels? One round of `many-workers`, and one of an eighth of `real-size`.

**Many workers: 14.8 s instead of 46.1.** The run has both the log's changes and storage's priority, so it does not separate them. I stopped it before `verify`.

| Ends at, s | Seal | Scores | Mean | The final entry | First client | 99% |
|---|---|---|---|---|---|---|
| | 8.0 | 9.2 | 9.9 | 11.2 | 14.6 (a probe) | 14.8 |

The coordinators' loops were still 93-99% busy, and the slowest reveals waited 6 s for the log. Three more seconds passed between the final entry and the results.
The run also showed a fault of the scenario: 14,920 of 80,000 honest updates were paid but not merged, because their keys reserved after the cutoff.
That is 5% of the commit window, 13 s in this shortened window, and the log needs about 16 s for 100,000 reservations. The default window gives 24 s, and the scenario now has as much.
I had not read those counts in the earlier run.

**An eighth of the real size: 34.7 s instead of 44.3,** verified. The seal came at 14.5 s instead of 23.9, but 29 of 464 reveals were refused instead of 18.
At the peak, the tunnels took as much CPU time as the storage nodes (12 and 15 of 52 cores), and the busiest machines were saturated. The mean machine carried 110 MB/s.

## The release's design

**Question.** What do the three large scenarios take as they are specified, with all their rounds and through `verify`? The full `real-size` has never run.

`storm` and `real-size` ran side by side at 3c1dfa3f, on 105 machines each. `many-workers` followed on the storm's machines, with the [earlier posting of pay](after-the-last-vote.md), which the other two lack.
The storm had the default commit window of 480 s. **All three miss their goals.** [performance.md](../docs/performance.md#rounds-under-peak-load) has the results.

| Ends at, s | Seal | Scores | Mean | The final entry | Half of the workers | 99% |
|---|---|---|---|---|---|---|
| Storm, round 1 | 4.9 | 5.6 | 6.3 | 8.2 | 9.0 | 10.5 |
| Round 2, with the crash | 5.3 | 6.2 | 6.2 | 8.3 | 9.4 | 12.3 |
| Round 3 | 6.1 | 7.1 | 7.9 | 10.0 | 11.2 | 13.3 |
| Real size, round 1 | 20.6 | 21.9 | 29.6 | 33.8 | 35.9 | 53.2 |
| Round 2, with the crash | 20.7 | 22.5 | 32.0 | 36.3 | 38.9 | 48.6 |
| Many workers, with the crash | 18.9 | 20.6 | 22.8 | 24.6 | 26.2 | 31.0 |

**The storm.** The crash costs little, and the worst round had none. I had expected about 7 s from the quarter's 6.1. But the seal and the last percent wait for the slowest
machines, and 99 have a worse one than 24: it was 97-99% busy while the mean one was at 70%. The tunnels and the host's processes took more CPU time than the storage nodes.
The slowest reveals waited up to 6 s in one node's queue. [Handing those off](lagging-storage-nodes.md) helped with two busy nodes and hurt with one, so it was reverted.
Round 3 also showed that [the rate's decay relaxes screening](bugs/rate-decay-relaxes-screening.md).

**The real size** finishes and verifies, but it is overloaded from about 12 s before the deadline. The mean machine levels off at 120-150 MB/s with three quarters of its cores busy, a third of that in the tunnels.
Of 3,850 valid reveals, 404 and 538 were refused; only five had gone to the failed host. In round 2, 204 honest updates were not merged because their keys had been refused in round 1.
A pool in this state grants no allowance, because its links are above an eighth of their rate. The last workers' 95 and 155 s were on one machine each; I did not trace them.

**Many workers took twice as long as in the run before.** The difference is in the seal, 18.9 s against 8.0, and so before the changed posting of pay. The coordinators' loops were over 90% busy in both,
and the slowest reveals waited 16 s for the log instead of 6. This run had other machines, and merged 79,954 honest updates instead of 65,032; I cannot say which mattered.
From the final entry to the first result took 0.9 s, against about 3 s to the median one before and 1.6 s now.

**`plan`** was refitted to the quarter, the storm and the first of these runs, so only the second was a test, and it failed. It predicts 6.9, 7.8 and 14.8 s for the first client of the three scenarios,
which took 8.6-10.7, 34-37 and 25.5 s. It refuses the real size on these machines, and asks for 210 storage nodes.

## What stands in the way

1. **The slowest machine sets the storm's seal.** Placement gives each node an equal share, whatever its speed.
2. **From the seal to half of the workers takes 4-5 s,** of which the step vote has 2 ([roofline](after-the-seal.md)). So 6 s needs a seal within one second.
3. **100,000 workers** saturate each coordinator's single loop. Front-end processes are not built.
4. **40 MB updates** need about twice the bytes per second that these machines carry. TLS runs on a storage node's loop.

## Version 6 before any tuning

**Question.** Version 6 replaced the reveal path, and has never been timed. Where does a quarter of the storm spend its time now, without a fault, with a site's servers killed, and with a site cut off?
Only machines with unequal processors, links of their own and delay between sites have shown that tail. 27 machines are the fewest that keep the storm's load per machine and eight hosts per site.

The quarter has 4,800 workers, 96 validators and three coordinators. It ran at 5f9651c1, with a mean of 5% of the CPU time withheld. I stopped it before `verify` had ended.

| Ends at, s | Seal | Scores | Mean | Finality | 50% and 99% of the connected workers | Refused |
|---|---|---|---|---|---|---|
| No fault | 4.5 | 5.3 | 5.3 | 9.2 | 9.8, **10.6** | 0 |
| A site's servers are killed 10 s before the deadline | 14.2 | 15.5 | 15.8 | 19.4 | 20.1, **25.4** | 0 |
| A site is cut off 3.5 s before it (I had aimed at 16) | 1.6 | 8.7 | 5.0 | 9.4 | 10.1, **13.9** | 67, all begun after send-by |

- **One machine set each late seal.** In round 1, the hypervisor withheld 50-60% of its time throughout. It still got 185 reveals, and received 50-77 MB/s of copies while it sent 14-21. In round 2, a slow one had a copy queue of 13 s while the mean machine was 36% busy.
- **The step vote took 3.6-4.3 s,** on machines that were 80% busy, and validators kept 1.4 cores for a second after finality.
- **The last tenth of the workers** waited 5 s for the mean at homes that were receiving repairs at 180 MB/s.
- **Backups** for the cut site's validators came after 4.4 and 7 s.
- **The restarted site got 11-38 reveals per node** in the next round, against 300, because homes were chosen only at the opening.

## With the first changes

**Question.** On one machine, load balancing removes the tail of a starved node. Does it on real machines, with a site killed or cut off, and what holds the time then? Two rounds of the quarter, with a commit window of 340 s.

It ran at d9a98e98 on worse machines: the hypervisor withheld 14-19% around the first deadline, and 40-70% on several. I stopped it before `verify` had ended.

| Ends at, s | Seal | Scores | Mean | Finality | 50% and 99% of the connected workers | Refused |
|---|---|---|---|---|---|---|
| A site's servers are killed 10 s before the deadline | 33.1 | 35.1 | 34.7 | 38.1 | 38.8, **39.9** | 24, all begun after send-by |
| A site is cut off 11 s before it | 1.2 | 2.3 | 2.4 | 6.2 | 6.8, **7.3** | 0 |

**The cut site is solved, and the killed one was worse than before.** A cut also removes a third of the workers. After a kill, all of them send to 16 nodes, and this time those were saturated. The local experiment had shown none of what followed:

- Referrals failed, because the worker's probe of the recommended node needed over 0.5 s.
- Busy nodes suspected each other. They accepted 7,568 new connections in 27 s, and called working routes cut.
- One node sent no copy for 15 s. Cancelled transfers used up the few slots that its slow loop granted, and copies that waited for those were given up and queued again.

[Load balancing](load-balancing.md) has the changes that followed.

## Version 6 at full size

**Questions.** Does the storm reach 6 s, with the seal within 1.5? Only 99 machines have the slowest one that sets its time, and only 400 validators its step vote. And does a lost site add at most 5 s to the quarter, now that those three faults are fixed?
Both run side by side, each with three rounds and through `verify`. The storm keeps the commit window of 480 s that it had for 0.5.0.

They ran at 8051cf2c, the quarter with a commit window of 400 s. The hypervisor withheld 2-9% of the storm's CPU time after the deadline, about as in 0.5.0's runs, but the machines were others. Each ran once.

| Ends at, s | Seal | Scores | Mean | Finality | 50%, 99% and all of the connected workers | Refused | 99% with 0.5.0 |
|---|---|---|---|---|---|---|---|
| Storm, round 1 | 2.1 | 3.5 | 4.1 | 5.6 | 6.4, **7.1**, 9.2 | 3 | 10.5 |
| Round 2, with the silent crash | 1.6 | 2.3 | 2.9 | 4.2 | 5.3, **5.9**, 9.1 | 27, at the failed host | 12.3 |
| Round 3 | 1.1 | 2.4 | 2.4 | 3.7 | 5.0, **5.4**, 7.3 | 0 | 13.3 |
| Quarter, no fault | 2.3 | 3.1 | 4.0 | 6.5 | 7.0, **7.4**, 7.9 | 1 | 6.3 |
| A site's servers are killed 10 s before the deadline | 5.7 | 6.7 | 7.5 | 9.9 | 10.6, **11.1**, 12.9 | 0 | 25.0 |
| A site is cut off for 90 s, from 16 s before it | 1.1 | 1.9 | 2.2 | 5.0 | 5.6, **5.9**, 7.1 | 0 | 47.3 |

**The storm misses its goal in round 1, and a lost site meets its goal,** with 3.7 s over the control. The cut round is faster than the control, because a third of the workers cannot send.
The quarter's control is slower than 0.5.0's one run, whose seal came at 0.9 s; at 5f9651c1 it took 10.6 s. All refused reveals of connected workers began in the last 2 s.

All six rounds passed `verify`. The checks reported [pending pay for buried poison](bugs/buried-poison-earns-pending-pay.md) in both runs, and the reveals of the workers inside the cut site, which could reach no write quorum.
One machine of that site had not ended its share 3.5 minutes after the cut, although its `verify` had; I did not find out why.

### Where the storm's worst round went

The limit is 3 s: a second for the last reveals and their scores, and [two after the mean](after-the-seal.md).

| Phase | Machines: 50%, 90%, last, s | A task: typical, slowest 1%, s | The mean machine meanwhile | Why the last were last |
|---|---|---|---|---|
| Reveals are answered | 1.3, 1.9, 2.4 | 0.50, 2.12 | CPU 61-76%, 50 MB/s, disk 1-2% | All waited for one node, which had also attracted referrals. |
| Scores | 2.7, 3.3, 6.2 | 0.56, 1.54 | CPU 50%, 21 MB/s | The last wave opens at the seal. Nobody waited for the last report. |
| Leaf and range sums | 2.9, 3.7, 3.7 | 0.39-0.53, 1.9-2.7 | CPU 23%, 9 MB/s: waiting | Dependent hops between sites |
| Join and relay | 4.5, 4.7, 4.9 | 0.29, 0.76 | | |
| Step vote | 5.2, 5.6, 5.6 | 0.91, 1.48 | CPU 73%, of which the tunnel has a core; 135 MB/s | It shares the cores with the downloads. |
| Workers hold the model | 6.7, 7.8, 9.2 | 6.4, 7.1 | | Their own machines were 92-97% busy, and sent 150-184 MB/s. |

### What stands in the way

1. **A node that falls behind in the last second.** Backlogs take about a second to reach the peers, so it keeps its work, and can attract more: three reveals that were referred to it were late. Each second of the seal is one of the result.
2. **From the seal to 99% takes 4.2-5.0 s.** Scores, sums and the join take 1.2-1.9 s, on idle machines. The vote takes 1.3-1.5 s, and results and downloads 1.6-1.7 s. So 6 s needs a seal by about 1.5 s, which one round of three had.
3. **A killed site saturates the survivors.** Their slowest reveals waited 3 s in a queue. TLS still runs on [a storage node's loop](storage-gil.md).
4. **`real-size` and `many-workers` were not run,** so it is not shown at full size that they lose no timely reveal.
