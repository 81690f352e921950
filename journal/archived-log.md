# Archiving the log instead of the state

## The problem

[The first archive](log-archive.md) held the whole state, which has 28-214 MB in a large pool. Every command and every opening waited for a new upload of it to three particular hosts, and publication waited for nothing.
Testers found five bugs with this cause: two [lost final rounds](bugs/restore-loses-final-round.md), [commands that always failed](bugs/commands-wait-for-the-whole-state.md),
[a slow holder](bugs/slow-archive-holder.md) and [a repeated upload](bugs/short-cut-uploads-whole-archive.md).

## What to upload before a round is final

| Option | On the critical path | Result |
|---|---|---|
| The state and the record | 7.6 MB after two rounds of 10,000 workers, three times | Not built. It grows with the pool's age. |
| The record only | 3.7 MB | Not built. A record does not determine the next state, so the restore would need a second implementation of finality. |
| The log, ahead of time | A head with at most 64 kB of records, plus those of the last moments | Chosen. |

The first archive had rejected the log, because its uploads fall near the deadline, and because a restore needs the writer's rules. The first is small beside the updates. The second remains; see the costs.

| Object | Content | When |
|---|---|---|
| `checkpoint` | The replica's checkpoint, and the index of the ledger | By the writer, in the background, 2 s after a round's results have been sent |
| `log-FIRST-LAST` | Records | Every 1 MB, and every 64 kB after the reveal deadline. A checkpoint deletes the earlier ones. |
| `state` | The head: the records after the last segment, the storage nodes and the settlements' names | For each gate |

The head kept the state's slot, so the fence and the proof that an archive is current did not change. Payout addresses no longer need their own object.
Settlements are stored as they were signed: computing one again in a restore could see a later address.

## Where a round waits

1. **Hold the confirmation.** A round was already published only with the record that confirms its header, so the writer could delay that record at no cost in messages. But the machine has then moved on, and no read or
   entry can be served. With storage lost for good, `abandon-round` would have locked the operator out of replacing it. Not built.
2. **Upload the last batch before it is appended.** That hides the upload behind the append. The writer cannot tell which batch ends a round, and the archive would hold records that never committed. Not built.
3. **Decide, upload, then finalize.** Chosen. A round with its result is *decided*: time and its own entries no longer apply. The writer stops appending, uploads a head, and appends a record without entries that makes the round final.
   The published record thus depends only on archived records, and a restore finalizes a decided round itself. If the upload fails, the log continues, the round stays open, and the writer tries again.

The last upload needs no listing, does not wait for the bucket, and returns with its quorum.

## Measurements

`benchmarks.coordinator_load` with 3 coordinators and 9 storage nodes on four cores of a shared machine, over loopback. The time is from applying the record that decides a round until its publication, over all coordinators.

| Workers | Runs | Before: median, range | After: median, range |
|---|---|---|---|
| 2,000 | 3 alternating, of 3 rounds | 24 ms, 12-34 | 45 ms, 29-57 |
| 10,000 | 1 each, of 2 rounds | 65 ms, 60-76 | 126 ms, 117-156 |

With 2,000 workers, the last one had its result 0.76-1.32 s after the deadline before, and 0.83-1.09 s after. With 10,000, it was 0.90 and 1.67 s before, and 1.24 and 0.93 s after. The other noise is larger than the cost.
A third run of 10,000 shared its cores with tests, and took 283-325 ms. The writer's loop used about as much CPU time as before. Between sites, add one round trip to storage and one append; that was not measured, nor were storage nodes that build a large model meanwhile.

| Case | Before | After |
|---|---|---|
| `pool set` with 20,000 keys, if the state's upload takes 17 s | fails three times | succeeds |
| A round with one of four hosts at 0.8 Mbit/s | 33 s instead of 6 s | 7 s, as without it |
| `pool resume` after all hosts were cut off for 20 s | 62-69 s | 6 s |

`benchmarks.total_loss` now fails on any lost round, and half of its losses at finality follow the header without a delay. Seeds 9000-9019, 9100-9114 and 9200-9214 passed, with 150 losses of all coordinators.
A pool of release 0.5.0 was restored from its own archive, upgraded, destroyed at a round's finality and restored again, with every header.

## Costs

- A restore replays up to a round's log. One of 9,764 workers had 9 MB on each holder, and took 2.2 s to the same record.
- Until the next checkpoint, a few seconds after a round, only a release with the same rules can restore the archive. An upgrade begins with a pause and a backup, which outlast that.
- A coordinator keeps its checkpoint and 16 MB of records in memory.

## What went wrong

- A segment's slot first had only its first index. Another coordinator's shorter segment could then have replaced it.
- Repairs [no longer uploaded a lost round again](bugs/lost-round-object-is-not-replaced.md). The old code did that as a side effect of each state.
- Two test helpers paused a pool right after resuming it, and expected a round in between. The old acknowledgement had waited for the database, and thus for the opening.
- A head's upload listed and sorted every round's object. A tester with 50,000 of them saw finality take 0.9-1.8 s instead of 0.3 s. That listing now omits the rounds.
