# The log under a backlog of reveals

With [100,000 workers](scale-runs.md), 20,600 reveals waited up to 20 s for the log after the leader's silent crash. The rehearsal had taken 4.1 s.
**The rehearsal now forms a backlog, and drains it sooner. It never became as slow as the real run, which has not been repeated.**

## What real roles send

Calls to three coordinators in `bench --model tiny` with 2,000 workers, 24 validators, five storage nodes and a crash, from 10 s before the deadline until finality:

| Calls | Count | In the rehearsal |
|---|---|---|
| Feeds | 3,110 | Yes |
| Reports | 699 | Yes |
| Status over HTTP, from the harness; on streams | 573; 252 | No; yes |
| Reveals, in batches | 276 for 1,389 | Yes |
| Validators' heartbeats, which only 15 evaluators send | 217 | No |
| Checks of reveals, most in the 2 s after the storage crash | 204 | No |
| Storage heartbeats; results, mostly of single keys; relay probes | 138; 137; 35 | Yes; in pages; no |

I had expected a missing kind of call, but none of the missing ones is both frequent and per update. The rehearsal lacked slow coordinators: on one machine, its scripted nodes saturate first.
`--loop-cores` therefore confines the coordinators' loops to a few cores during the burst.

## What a backlog did

A temporary hook printed each coordinator's calls, records and conflicts twice a second.

| Finding | Change |
|---|---|
| Once calls queued for `MAX_PROPOSED_MESSAGES`, each got one entry per turn, and checked all its others again. | A call is admitted and proposed whole. |
| Heartbeats waited behind reveals in the writer's queue, so they were hedged, and live nodes counted as down. | The writer and the forwarders select them first. |
| Near the deadline, each reveal was a call, and feeds were not paced. | Batches resume while the log lags. Until the seal, a coordinator paces its feeds to 400 a second. |
| Followers took over from a writer that was only busy. The leader then lost 11 appends in a row, and for 5 s the log had one or two records per 0.5 s. | For 2 s after a full batch, nobody takes over, and all forward to etcd's leader. |
| Lists of `pending_keys` were a fifth of the log's bytes. | While its reveals wait over 1 s for the log, a node lists at most 16 keys, or closes the deadline later. |

The fourth has a cost: in a backlog, a writer whose process hangs while its etcd runs is replaced after 2 s instead of 0.5.

## Measurements

```
taskset -c 7-10 python -m benchmarks.coordinator_sites --output DIRECTORY --coordinators 5 --loop-cores 5,6 --hosted-workers --silent-crash \
    --storage-nodes 100 --workers 30000 --vetted-percent 80 --rounds 1 --processes 2 --commit-window-s 48 --reveal-window-s 36
```

That is 5,200 reveals a second at the peak, with half a core per surviving loop. Three alternating runs at a load average of 45-70; seconds after the deadline, from the hook's samples:

| | Before | After |
|---|---|---|
| Seal | 3.7, 3.2, 6.4 | 2.8, 2.6, 2.8 |
| Finality | 9.0, 7.1, 8.2 | 5.8, 6.1, 6.4 |
| MB logged from the crash to finality | 22, 21, 32 | 16, 15, 17 |
| Of that, `pending_keys` | 3.8, 4.2, 7.1 | under 0.1 |
| Reveals logged twice | 1,636, 380, 3,022 | 119, 0, 1,063 |

In the first run after the change, 339 commits were late, on four overloaded cores. I did not find out why; the scripted nodes do not hold a deadline for their pending commits, as real ones do.

With three coordinators on one core, single runs vary too much to rank the changes. Only the first change was measured by itself.

| Changes | Seal | Finality | |
|---|---|---|---|
| None | 7.4; 7.9 | 11.2; 11.7 | |
| Whole calls | 3.4 | 7.0 | |
| Also heartbeats first, batches and paced feeds | 3.4; 6.2 | 6.9; 11.3 | The second had a profiler, and a deadline that moved by 2.6 s. |
| The same, and no hedging of long heartbeats; not kept | 13.8 | 17.0 | Beside other work. It showed the takeovers and the lists. |
| The third row, with 24 validators' calls per loop iteration and twice the bytes in flight; not kept | 4.1 | 12.7 | Reports trickled in for 6 s. |
| All kept changes | 6.0 | 10.9 | A backlog of 16,000 instead of 12,000, and a deadline that moved by 2.5 s. |

Those two deadlines probably moved because the loops were confined while they closed the commits. They are now confined later.

## What remains

A draining writer logs about 3,300 reveals a second on 0.55 cores. Applying has 25-35% of a loop's samples, decoding calls 4-6%, encoding replies 6% and sending frames 7-8%.
The election stops the log for about 1.5 s. After the seal, each wave's 3,500 reports are separate calls. Front-end processes were not built.

## Whole commands

Seconds after one round of 100,000 workers, with `coordinator_load --time-interfaces`, three coordinators and six cores; one run. The benchmark vests all pay and sets all addresses in the databases.

| | Seconds |
|---|---|
| `settle`, for 79,088 payments; `settlement`, which exports them | 16.3; 8.6 |
| `pool restore` from the log archive; the coordinators' start after it | 15.5; 7.2 |
| A restart after a crash: replaying the round, joining etcd, copying the final round | 23.6: about 8.5, 6.1 and 8.6 |
| A catch-up from an empty disk; copying the database for a backup | 14.4; 14.5 |

Afterwards, formatting the CSV file of 40,000 payments fell from 1.8 to 0.6 CPU seconds, with equal bytes: `csv.writer` copied each character of the proofs.
The restart is unchanged. Replaying on a thread while etcd joins would save up to 6 s, but a coordinator that cannot read its database would then change the member list in every attempt.
