# The size of the source after protocol version 3

**Problem.** Version 3 was meant to take `src/` from 42,200 lines to under 40,000 by removing
mechanisms, and to halve the duration constants. It added 7,000 lines. **Both targets are missed.**

| Package | Lines: 0.2.0 | 7e1c6d1 | After this pass | Durations: 0.2.0 | 7e1c6d1 | After this pass |
|---|--:|--:|--:|--:|--:|--:|
| `protocol` | 8,497 | 10,916 | 10,957 | 3 | 3 | 3 |
| `coordinator` | 6,284 | 6,981 | 6,993 | 28 | 21 | 21 |
| `bench` | 5,448 | 5,749 | 5,727 | 15 | 17 | 15 |
| `model` | 4,125 | 4,621 | 4,586 | 2 | 2 | 2 |
| `storage` | 3,284 | 4,033 | 4,049 | 25 | 19 | 19 |
| `client` | 2,694 | 3,437 | 3,465 | 23 | 33 | 31 |
| `operations` | 2,539 | 3,160 | 3,167 | 7 | 9 | 10 |
| `cli` | 2,578 | 2,762 | 2,761 | 2 | 2 | 1 |
| `validator` | 1,253 | 1,627 | 1,633 | 3 | 3 | 2 |
| `worker` | 1,393 | 1,492 | 1,491 | 4 | 3 | 2 |
| `pool` | 1,277 | 1,409 | 1,409 | 1 | 1 | 1 |
| `compat` | 1,084 | 1,075 | 1,075 | 0 | 0 | 0 |
| `service` | 758 | 785 | 791 | 8 | 5 | 5 |
| `local` | 632 | 731 | 740 | 4 | 4 | 4 |
| `scheduler` | 371 | 400 | 411 | 3 | 3 | 3 |
| All | 42,223 | 49,184 | 49,261 | 128 | 125 | 119 |

The last columns include other changes of the same hours. For each commit and package:

```sh
git grep -h '' COMMIT -- 'src/hearthline/PACKAGE/*.py' | wc -l
git grep -hE '^_?[A-Z_0-9]+_(S|MS) =' COMMIT -- 'src/hearthline/PACKAGE/*.py' | grep -vc 'PER_S ='
```

The second command omits rates, pool parameters and literals in calls. Of the lines, 32,000 are code,
8,000 blank, 5,200 imports and 4,000 docstrings or comments.

## The search

The wrong guess was that parts written in parallel had left dead code and duplicates.

| Method | Result |
|---|---|
| vulture at 60% confidence | Mostly routes, commands and behaviors that are called by name. Seven definitions served only tests, studies and scripts. |
| Members that no expression uses, by mypy's inferred types | Two documented client methods, and `stop_node`, which only tests call. |
| Optional parameters that no call passes | Three could go. |
| Runs of six equal or equally shaped lines | 73 pairs, mostly field lists, imports and constructors. The frozen checks of version 1 repeat 12 lines. |
| Reading the clients, worker, validator and scheduler, and much of the servers, ledger and harness | One unneeded mechanism: prechecks took lists, although streams now batch the calls. |

`model`, `pool`, `coordinator/replication` and most of `cli` were searched only with the tools.

| Change | Lines | Durations |
|---|--:|--:|
| Single prechecks, three parameters, and four helpers moved to `devtools/` and `tests/` | -89 | |
| Two wrappers in the harness | -18 | |
| Technical names, which are longer | +28 | |
| One `timing.py` per role and for the shared packages, with reasons; equal meanings merged | +66 | -7, and one more is now counted |

Two merges changed a value: the harness polls its processes every 0.5 s instead of 0.2 s, and a
reservation is repeated 50 ms after the draw instead of 20 ms.

## What stays

These are judgments from reading the code. None of the removals was built or timed.

| Candidate | Why it stays |
|---|---|
| Converting a version 1 pool once, before the coordinator starts | Replicas stop at different positions, and the rest of the old log is in etcd, which needs a running quorum. Nothing may be migrated until that log is known to leave no round open ([upgrades](upgrades.md)). A converter would repeat the log reader and the snapshot transfer, to replace about 50 lines that name version 1. |
| The status, header and statement polls | They are the documented HTTP API. The status, statement and publication polls already share one wait. |
| A storage node's status poll beside its publication poll | Both are calls on one stream. A publication also needs the header, the opening and a signature, which the mean and the step would wait for. |
| The accept loop, eviction and admission queues | The public ports still accept anonymous floods, and homes now hold the workers' connections. |
| Pacing of feeds | Each reveal wakes a whole committee, and a reply costs the coordinator CPU time on a stream too. |
| Uplink probes | A worker would otherwise train an update that it cannot upload. |
| Backup heuristics and loss detection | The prefix lock ends the wait for backups, but a committee without a quorum still needs them, and a sum has one copy. |
| Version 2 paths | `merge_tree.py` (114 lines) fixes task IDs and assignees, and the cost estimates fix grace periods, so a replay needs both. Feed events and progress texts come from code that version 3 shares. |
| The other durations | Equal values have different reasons, such as an election, an fsync or a progress line. One constant for both would couple them, and multiples of one constant would only hide them. |

Version 3 added streams, homes, copysets, precomputed row checks, range sums, reviews and refunds,
and had to keep the HTTP API and the rules that they replace. Reaching 40,000 lines means dropping
features: even without `bench` and `compat`, 42,400 would remain. No file exceeds 450 lines.

The fixes and speed work that followed brought release 0.3.0 to 49,744 lines and 125 durations.
