# The size of the source after protocol version 3

**Problem.** `src/` should have under 40,000 lines, by removing mechanisms, and half of its 124
duration constants. Release 0.2.0 had 42,223 lines; version 3 added streams, homes, range sums, reviews
and refunds, and had to keep the HTTP API and the rules that they replace.

**Result.** The durations are halved. **The line target is missed by more than 10,000.** The changes
below removed 124 lines, and the features and speed work of the same release added more.

| Package | Lines: 0.3.0 | 62ab0d8 | Durations: 0.3.0 | 62ab0d8 |
|---|--:|--:|--:|--:|
| `protocol` | 11,102 | 11,437 | 3 | 3 |
| `coordinator` | 7,086 | 7,144 | 23 | 8 |
| `bench` | 5,750 | 5,981 | 15 | 7 |
| `model` | 4,586 | 4,670 | 2 | 1 |
| `storage` | 4,152 | 4,210 | 20 | 8 |
| `client` | 3,510 | 3,631 | 34 | 11 |
| `operations` | 3,203 | 3,281 | 10 | 2 |
| `cli` | 2,761 | 2,756 | 1 | 0 |
| `validator` | 1,636 | 1,668 | 2 | 0 |
| `worker` | 1,491 | 1,516 | 2 | 0 |
| `pool` | 1,409 | 1,409 | 1 | 0 |
| `compat` | 1,075 | 1,075 | 0 | 0 |
| `service` | 791 | 797 | 5 | 3 |
| `local` | 746 | 750 | 4 | 2 |
| `scheduler` | 440 | 479 | 3 | 0 |
| `timing.py` | 0 | 26 | 0 | 17 |
| All | 49,744 | 50,836 | 125 | 62 |

```sh
git grep -h '' COMMIT -- 'src/hearthline/PACKAGE/*.py' | wc -l
git grep -hE '^_?[A-Z_0-9]+_(S|MS) =' COMMIT -- 'src/hearthline/PACKAGE/*.py' | grep -vc 'PER_S ='
```

In both columns, the second command omits rates, pool parameters, multiples of a constant, and literals
in calls and defaults, such as `StorageClient`'s timeout and the values of `TransferKind`.

## What was removed

| Change | Durations |
|---|--:|
| A validator waits for an upgrade with the status long poll; the harness sleeps until the deadline. Both polled. | -2 |
| Defragmentation has no timeout, and a progress estimate no warm-up period. | -2 |
| Five durations restated a pool parameter and are now computed from `storage_timeout_ms`, `failover_ms` or the reveal window. The two in `client` use the default values. | -5 |
| Constants with one reason became one. `hearthline/timing.py` has the 17 that roles share, and four `timing.py` files are gone. | -54 |

So most of the gain is fewer values to choose, and only four timers are gone. The cost is coupling:
`CHECK_INTERVAL_S`, for example, now paces heartbeats, scrubbing and the local supervisor.

`client/retries.py` has the one backoff and `retry_refusals`. `client/concurrency.py` has one notifier,
one task group that raises its first error, and one bounded map. Each replaced several hand-written
copies, but saved few lines: a copy had five to ten, and its replacement needs an import.

These values changed:

| Duration | Before (s) | After (s) |
|---|--:|--:|
| Database flush; etcd maintenance | 1 | 3 |
| A client's idle connection | 3,000 | 3,600 |
| A storage node's clock margin; its poll of draining transfers | 0.015; 0.005 | 0.02; 0.01 |
| Shortest and longest publication | 0.2; 0.8 | 0.25; 0.75 |
| An unread chunk | 4 | 5 |
| Connection of an uplink probe | 2 | 1.5 |
| The operator's health check; the probe before a restore; the first progress line | 5; 3; 5 | 10 |
| The harness's reads; its linger; its notices | 5; 5; 15 | 10 |
| Polls of a file lock; a snapshot; local processes | 0.05; 0.25; 1 | 0.1; 0.1; 0.5 |

Failover is unchanged within the noise. `benchmarks/failover.py` ran alternately on 9ed0330 and
235c763, three times with six trials, on three cores of a busy machine:

| Fault | Medians before (s) | Medians after (s) | Maximum before (s) | Maximum after (s) |
|---|---|---|--:|--:|
| Kill | 0.47, 0.65, 0.61 | 0.63, 0.49, 0.57 | 0.83 | 0.85 |
| Pause | 0.58, 0.59, 0.53 | 0.62, 0.52, 0.58 | 0.75 | 0.74 |

## What failed

- **Downloads through `create_temporary_file`** saved 12 lines and was reverted. That helper creates
  missing directories and uses mode 0600, so other users could not have read an exported adapter.
- **One search for the nearest site** instead of two was drafted. It saves about 25 lines, but a
  validator could keep a distant site permanently.

## What stays

vulture, mypy's inferred types and a search for repeated runs of six lines had found 107 removable
lines before 0.3.0. Since then, nearly all packages except `protocol`, whose rules a replay needs,
were read for mechanisms. The following are judgments from that reading; none was built.

| Candidate | Why it stays |
|---|---|
| The four transports in `client` | Their failure rules differ: coordinators are tried in turn, a home is kept until it fails, storage requests are hedged, and a stream repeats its open calls. They share the backoff. |
| `StatusClient` beside `CoordinatorClient` | Merging saves about 25 lines and gives a file of 460. |
| Two relays | One serves a signed publication, the other the bytes of a blob. |
| The status, header and statement polls | They are the documented HTTP API. |
| A storage node's status poll beside its publication poll | Both are calls on one stream. A publication also needs the header, the opening and a signature, which the mean and the step would wait for. |
| The harness's checker and recomputation | They call the checks of `verify`. |
| Libraries instead of our code | msgspec already generates the OpenAPI schemas, tomlkit edits the configuration, prometheus_client keeps the metrics and filelock the locks. The standard library allows only one fork server. |
| Converting a version 1 pool before the coordinator starts | The rest of the old log is in etcd, which needs a running quorum ([upgrades](upgrades.md)). A converter would repeat the log reader and the snapshot transfer, to replace about 50 lines. |
| Version 2 paths | They are in `protocol`, for replays. The roles have none. |
| The accept loop, eviction and admission queues | The public ports accept anonymous floods, and homes hold the workers' connections. |
| Pacing of feeds | Each reveal wakes a whole committee, and a reply costs CPU time on a stream too. |
| Uplink probes | A worker would otherwise train an update that it cannot upload. |
| Backup heuristics and loss detection | A committee without a quorum needs them. |
| `encode_mean`, `solve_ticket`, `read_pretraining_documents` | Only tests and scripts call them, but moving them removes nothing. |
| Seven durations outside a `timing.py` | Three belong to the state machine, two to the model of `plan`, one is a histogram's buckets and one a limit of epoll. |

Reaching 40,000 lines means dropping features: even without `bench` and `compat`, over 43,000 remain.
