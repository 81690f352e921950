# Restoring without reissuing a round

The [log archive](log-archive.md) has replaced the inference of lost rounds that this entry describes.

**Problem.** Seeds derive from the secret and the round number, and batches are used in order. A pool
that restarts from an old copy reopens rounds whose committees and batches everyone knows.

| How to learn the last round that opened | Outcome |
|---|---|
| Ask the operator | Exact, but after a total loss they may not know. Kept as `--last-opened-round`. |
| Ask storage nodes | Works only if one survives. Kept as a lower bound on the other two. |
| Bound it by the wall clock: a round lasts at least its commit window | The default. With default windows it skips up to 540/420 times the rounds that really passed, plus the downtime's, and their held-out batches. |
| Change the secret | Fresh seeds, but the same batches and round numbers, and a new pool ID. Not built. |

The bound is wrong if the commit window was shortened after the backup and the newer `pool.toml` is
lost too. Nothing that survives could reveal that.

Restoring one backup twice is a trap: the first restore jumps ahead of the clock, so a second bound
computed from the original time can fall on a round that the first restored pool has opened. Each
restore therefore writes its round and time into the backup's manifest. A backup also has no
`genesis.json` under that name, so it cannot be started as a pool by mistake.

**Changes after the backup.** The bound assumed the backup's parameters and segments. A later
withdrawal moves the lost pool into the next segment, and a value that was raised and lowered again
leaves no trace in `pool.toml`. The opposite error existed too: a day-old backup of a pool with 297
batches skipped 3,535, and took the rest from all data added afterwards.

| Option | Outcome |
|---|---|
| Skip the lost rounds' batches in every segment, at the highest possible count | Not built. It uses up small pools, and still misses segments that the backup lacks. |
| Ask the storage nodes | Not built. On one machine they are lost with the coordinator. |
| Record each change in the operator's directory before it is logged | Chosen, as for settlements. That record also limits the skip to data that existed. |

If that directory is lost too, nothing can know. The restore then says so.

**Taking the backup.** Copying a coordinator's SQLite file needs a shell on that machine, while the
document fingerprints and keys are in the operator's directory, and the file trails the log by up to a
second. The command uses the coordinators' snapshot endpoint instead, after waiting until one has
stored the current log index. Every backup transfers all round records; an incremental one was not built.

**What the first test found.** Restored on new addresses, the pool ran empty rounds forever: the
list of storage nodes is part of the state, so clients still dialed the lost machines. A restore now
takes that list from `pool.toml`.

**Payout addresses.** A restore brought back addresses that their owners had since replaced, perhaps
because they were compromised. Nothing that survives says which ones.

| Option | Outcome |
|---|---|
| Tell the operator to ask owners to repeat their changes | The first version. One owner who misses the notice loses money. |
| Nodes resend a saved address when they start | A stale copy of a key's directory would confirm the old address. Not built. |
| Revoke every address with a row of the next sequence number | Chosen. A forgotten address delays a payment and loses nothing. |

Revoking alone left a hole: the first thing an operator would settle after a restore is the range up
to the backup's last round, which has the old addresses by definition. Such a range is refused.

**Starting without a restore.** Done by hand, coordinators with empty disks began again at round 1,
reported as healthy, and would have paid for batches that were already public. A mistyped
`--data-directory` is enough. A marker file in the pool directory is lost with the machine, and
coordinators cannot ask storage nodes that start after them. A check in the storage node missed a
node that kept running, because a client never adopts an older status. So each heartbeat names the
latest round that its node has seen or stored, and the state machine refuses one from the future.
