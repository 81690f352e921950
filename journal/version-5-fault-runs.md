# Version 5 under faults

The path of a reveal, the log's appends and the sums had been rewritten, and had hardly run under faults. The runs span several commits of that work, on three or four cores.

| Run | Result |
|---|---|
| Random faults: seeds 251000-251002, 251010, 251020 and 251030-251032, and with 2.2 MB updates, 300000-300005 | 291 faults and no violation. All 204 honest reveals that began by send-by were acknowledged; 32 of 978 later ones were late. |
| At the seal, two of four storage hosts lose power and the other two their disks; 70 KB and 2.2 MB | Every acknowledged reveal was paid, and `verify` passed. |
| All hosts lose power at the seal, and with it every preview | Clients had the model 4.9 s after the deadline. |
| Paused, cut, slow and destroyed receivers, with 40% late keys | No late reveal counted, unless an outage had moved the deadline past it. |
| 16 kills and pauses of the writer in 70 s, over eight rounds | All coordinators had equal headers and exactly the 4,770 acknowledged deposits. None of 120 parameter changes was undone. |
| A pool of 0.4.0, killed in a reveal window | This release refused the round, and 0.4.0 finished it. After the upgrade and a crash of all servers, all seven rounds verified. |

**One failure.** The first run of seed 300000 stalled for 120 s in round 3. It shared three cores with three other pools, and lost its quorum several times without a fault;
storage nodes timed out on each other. On four idle cores and a later commit, it passed in 167 s. CPU starvation is the likely cause, but that is not proven.

**An upgrade after `kill -9`.** If the only coordinator of 0.4.0 is killed right after `pool pause --wait`, this release refuses its last round as open. The steps in the message work.

**Not explained.** On starved cores, reveals took 10 s in the window after all storage nodes had restarted. Their warm-ups, by the code up to 60 MB each way per node, overlap that window; their share was not measured.

Bugs: [a stall at the recovery](bugs/stalled-upload-loses-allowance.md), and [a short cut](bugs/short-cut-restarts-upload.md).
