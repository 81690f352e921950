# Testing faults on one machine

## Problem

Signals produce crashes and pauses only. The promises also have to hold under one-way partitions,
power loss, and full, slow and old disks, in hundreds of runs.

## Options

| Fault | Considered | Chosen |
|---|---|---|
| Partition | Loopback proxies need a second address for each port, cannot tell who connects, and hide TCP's retransmission backoff. | A network namespace per node. A wrong static neighbor entry drops packets silently, in one direction. |
| Power loss, full and slow disks | Patching Python's file calls misses etcd and SQLite. | An ext4 image per node: the shutdown ioctl, `fallocate` and `fsfreeze`. |
| Clock step | The machine's clock is shared, and Go bypasses preloaded libraries. | An offset inside the Python process. etcd's wall clock is not stepped. |

The first scenario, with exact scoring and 7 validators, cost over 100 CPU-seconds before its last
round. Bounded scoring, 5 validators and batches of 16 sequences gave runs of about 100 s, 8 at a time.

## What the runs found

| Finding | Fix |
|---|---|
| Validators and workers exited on a full disk. | They log the error and continue. |
| Late commits were acknowledged. It took three fixes. | `pool-clock.md` |
| A pool could stay down after a majority restarted. | `etcd-recovery.md` |
| An outage that began 0.3 s before the deadline left 0.3 s for all retries, so reveals in flight were late. No checker rule covers this; counting honest refusals showed it. | The window stays open for up to `storage_timeout_ms`. Five seeds with 35 late reveals then had none (one run each, under a lighter load). |

After the first three, seeds 0-199 passed. Seeds 0-63 and 100-146 had also been used for debugging.

## Coordinator memory

It grew from 69 to 88 MiB between rounds 25 and 600. With the SQLite cache and the signature cache
nearly disabled, rounds 25 to 250 added 3.7 MiB instead of 8.5. `tracemalloc` showed about 4 KiB per
round of Python objects at most, in the signature cache and the bounded sketch history. The rest is outside
Python's heap, and was [traced later](coordinator-throughput.md#memory-over-many-rounds).

## Two hundred runs on separate machines

Seeds 0-199 passed at 90aee7c on one overloaded machine, with 145 of 18,440 honest reveals late. After the
changes to extensions, storage and etcd recovery, seeds 1000-1199 had three failures at 9a66af2:

| Seeds | Failure | Cause | Change |
|---|---|---|---|
| 1064 | The log stayed down. | A coordinator returned with an old copy of its disk, and all three lost power 12 s later. The copy had never been synced, so its write-ahead log was empty, and recovery waited for the operator to delete the "corrupt" directory. | A log without records counts as an empty disk. Syncing the copy in the harness would have hidden a case that an operator's `cp` produces too. |
| 1069, 1181 | A validator exited at its restart. | The harness rewrote the key file on a full disk, which a real node does not do. | The harness writes the key once. The disk is still full when the node starts. |

The same seeds then passed at c7fda3a.

After the changes for overload, uvloop and a shorter election timeout, new seeds 2000-2199 had one failure at
c4fcb1a: [a late reveal was acknowledged](pool-clock.md#a-delayed-status-set-a-storage-nodes-clock-back). The same
seeds passed at ae570a3. The failure depends on timing, so that rerun is weaker evidence than the regression test.
