# A restore from the log's archive

Since protocol version 6, the archive [holds the log](archived-log.md), and no final round is lost.

## The problem

A pool that lost its coordinators' disks lost every round since the last manual backup. The restore then [inferred](backup.md) what those rounds had
disclosed, from the wall clock, storage nodes' instance IDs and `usage-limits.json`. That took eight steps and three options, and caused 36 bugs. Three were
open, and none could be fixed by more inference: an outdated `usage-limits.json` has the same bytes as a current one.

## What to archive

Sizes are from simulated rounds of 1,000 workers and 30 validators, with zlib at level 1.

| Option | Per round | Result |
|---|---|---|
| Log segments and checkpoints | 2.5 MB of entries, most of them at the reveal deadline | Not built. The uploads would fall between the deadline and finality. A restore would replay a round only to discard it, and would need the rules of the release that wrote it. |
| A checkpoint, and only the operator's entries after it | | Not built. An entry's outcome can depend on the open round. |
| The state without its open round, and each final record | 531 kB for the record (1.7 MB raw); the state of 400 kB replaces its predecessor | Chosen. The event loop spends 2 ms on the state; compression takes 22 ms in a thread. |

Anyone can set a payout address at any time, so addresses have their own small object. Uploading the state for each would have let anonymous
keys cause two uploads a second.

## What waits

The first plan was an `Archived(index)` entry, without which a round cannot close its commits. That adds a cause of extensions to the deadline rules, and an
entry to every simulation. Two gates outside the rounds give the same bound:

- Held-out text leaves a coordinator through one endpoint. It waits until a state with the round's opening is archived.
- Each batch of the log carries the last round that may open, which is the `next_round_number` of the writer's last archived state.

If the latest state has `next_round_number` M, no round after M has opened, and M has served no batch. A restore skips to M + 1, and marks the open round's
batches as used in every segment. That wastes at most one round's batches per segment, and does not depend on how rounds draw them.

The upload starts 2 s after a round ends, or after a quarter of a shorter commit window, so that clients fetch the model first. Both gates are open long
before they are reached. Every coordinator uploads the state for its own gates, so none must learn from the log what another has stored. A writer that alone
cannot reach storage asks its peers; without that, one bad route would stop the pool.

A repeated request finds its change in the log, and would be acknowledged without any entry. So `pool set` without a change, a known address, a known
retirement and the download of a settlement wait too. Only an entry that changes the storage nodes' URLs is exempt, because it is the way out of an outage.

## Where

Objects are named `SLOT.VERSION`, and a node keeps the highest version of each slot. There is no deletion request, and a late write is harmless. A state's
version is (next round, storage version, final round, log index). A restore raises the storage version, so no epoch was needed. Coordinators that start
with empty disks find a higher version, and stop before round 1 instead of overwriting it.

Writes go to the first `replica_count` hosts of one ranking, and need the write quorum of a reveal. Requiring a complete copy on each of them would stop
commands while a substitute is filled, so only new objects need the quorum, and a background pass copies the rest. A restore takes the union of all nodes, and
refuses if the hosts that are silent or empty could form a write quorum [with one rolled-back disk](bugs/rolled-back-storage-disk-vouches.md), or if a node has seen a round beyond the state.

Requests are signed with the pool key. The peer token would not do: a node that restarts without coordinators does not have it.

Storage nodes copy objects to the bucket, because only they have its credentials. They delay their answer for that, but not while the bucket fails. A
mandatory bucket would make a restore from it exact in every case, and would stop the pool in each of its outages, which rounds survive today.

Each upload lists all slots, about 35 bytes per round. At 100,000 rounds, that needs paging or packs of rounds.

## Without the archive

A backup still covers the loss of storage. Its restore no longer infers: the operator gives the last round, and either states that the parameters were not raised, or
loses 65 batches per round. That bound counts from round 1, not from the backup, because a lost history may itself have been restored from an older backup and
have skipped as much. This deleted `usage-limits.json`, restore points, the rewriting of a backup's manifest, the bound from its age, and the shares of `LostBatches`.

## Measurements

Seconds from the reveal deadline to finality, in rounds 2 to 6 of three alternating runs with the tiny model, 11 updates, 4 validators and 3 coordinators, on five
cores of a shared machine. Its load moved all three between about 0.3 and 0.8 s, so the comparison resolves no difference below that. A run with 40 workers was
discarded: five cores trained only half of them in time. With 2,000 scripted workers (below), the difference is within the noise too; 4,000 with TLS saturated the load generators on three cores.

| | Mean | Median | Worst | Round 1, which is cold |
|---|---|---|---|---|
| Release 0.4.0 | 0.66 | 0.73 | 1.54 | 5.4, 6.1, 1.9 |
| With the archive | 0.52 | 0.33 | 1.04 | 5.5, 6.0, 1.9 |
| The same code without it | 0.50 | 0.35 | 0.82 | 6.1, 2.3, 6.0 |

Those rounds added 12-20 kB each to the archive.

`benchmarks.total_loss` passed on seeds 1000 to 1049: 150 losses of all coordinators and the operator's directory, 15 of them directly after a restore, in pools
with 346 rounds, 292 settlements, 409 deposits and 193 added segments. Nine final rounds were lost, none older than 0.3 s. Frequent commands archived most rounds
at once, so the test now stops them before a loss at finality. With that change, the certification rules and the fence, seeds 7000 to 7049 passed: 150 losses, 8 of them directly after a restore, with 381 rounds,
278 settlements, 405 deposits and 198 segments. Thirteen final rounds were lost, none older than 0.2 s.
The test failed in one of two runs without the skip of the open round's batches, and in both without the wait of operator entries.

## What went wrong

- Rounds were first named by number. In a test, coordinators and storage both started empty, ran past the backup's round, and archived that fork; the restore of
  the backup preferred it. A round's slot now has its digest, and an archive that contradicts the backup is ignored.
- Two restores of backups with a falling `--last-opened-round` made the status version fall, so that running clients ignored the pool. The manual now asks for the
  highest round that an earlier restore printed too.
- The archive may use a storage disk's reserve. Otherwise a full disk would block the round with which a lower `retention_rounds` applies.

## Rules in version 5

| Situation | Effect |
|---|---|
| Too few storage hosts for a write quorum | No round opens. A command takes effect, but exits with 3; repeat it later. Only adding, moving or removing a storage node succeeds without being archived. |
| The bucket fails, or a write takes over 3 s | The pool continues, and the nodes catch it up; `hearthline_storage_log_archive_failures` counts failures. |
| The copies cannot prove that they are current: only the bucket is left, or the stopped hosts and one restarted disk could be a write quorum, as after the reboot of a pool's only storage node | The restore refuses, and prints the time, round and settlement of the latest state. Start all storage nodes. Otherwise, pass `--archive-is-current` if no disk was rolled back and the bucket was not failing; `settle` then asks you to confirm the last number. If unsure, restore without the archive. |
| Only the bucket is left | Name it as the source. The bucket gets a model in the commit window after its round. If the latest is missing, `status` says so; rebuild it, or upload a worker's copy. |

| Option | When, since the backup | Held-out batches that are skipped |
|---|---|---|
| none, or `--discard-held-out` | anything may have happened | In each known segment, 65 for every round of the pool; in each later one, 65 per lost round. |
| `--keep-held-out` | you have neither restored the pool nor raised `gradient_batch_count` | In every segment, those of the lost rounds. |
| `--no-later-data` | and you have added no data | The same, but none in later segments, which need no `--never-added`. |
| `--keep-payout-addresses` | the pool stopped right after it, and no disk is rolled back | The same. Nothing is revoked or paused. |

### With 2,000 workers

A round adds 440-530 bytes per worker: 0.88-0.94 MB with 2,000 workers and 40 validators, and 17 kB with 12 workers. After 1,000 rounds of 2,000 workers, each of the
`replica_count` hosts and the bucket therefore hold about 1 GB (extrapolated), besides the private files and settlements. Only the latest state is kept: 0.8 MB.

No upload falls between a deadline and finality, unless a command waits for it. Seconds after the deadline, in three alternating runs of two rounds on three cores:

| | Final: mean, range | Last worker has its result: mean, range |
|---|---|---|
| With the archive | 0.60, 0.45-0.72 | 2.03, 1.67-2.41 |
| `--no-log-archive` | 0.73, 0.58-0.95 | 2.07, 1.87-2.40 |

```sh
python -m benchmarks.coordinator_load run --output report.json --no-tls --coordinators 3 --storage-nodes 9 --validators 40 --workers 2000 \
    --processes 1 --commit-window-s 20 --reveal-window-s 20 --crash-coordinators 0
```

In `benchmarks.total_loss --first-seed 7000 --seed-count 50`, 150 restores kept everything that was acknowledged, and reissued nothing. The oldest final round that one lost was 0.2 s old.
