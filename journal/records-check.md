# An independent check of restores, exports, data and payouts

The tester wrote none of the code. The seeded test of total losses always has every storage node running and current, so this check
concentrated on a copy that is outdated but looks complete. Each find was first a failing test with real processes, in
`tests/operations/test_outdated_archives.py`; the last three are in the tests of addresses and of the corpus.

## Promises

A [restore from the archive](log-archive.md) keeps every acknowledged command, settlement, stake and address, and every round that was final 10 s earlier.
It reissues no round or batch, pays nothing twice, and refuses instead of guessing. Storage learns nothing, and the archive's size is bounded.

## Finds

In the first six, the restore printed that the archive had everything.

| Trigger | Effect | Fix |
|---|---|---|
| A settlement during an outage of the bucket, then a restore from it | `settle` paid it again. `--last-opened-round`, the manual's remedy, was ignored because no round was lost. | `settle` asks for the last number, and the option always counts. [The restore refuses](bugs/outdated-bucket-reissues-rounds.md). |
| The same outage, storage nodes merely stopped, `pool restore POOL` | It fell back to the bucket unasked, and lost an address. | It refuses; the bucket must be named. |
| `replica_count` falls to 1, and that holder stops | The other two nodes had a state with the old quorum, and vouched for it. | A state with other nodes or another quorum also goes to the former holders. |
| The only storage node is replaced, and the restore is given the old one | The same. | The same; removed nodes get that state too. |
| A storage node moves, leaves its directory in `POOL`, and stops | The directory vouched for it, however old. | A directory vouches only if its state has the URL in `pool.toml`. |
| `pool.toml` is from before a storage node's removal | The node was a member again, with its old token. An added node would have been dropped. | It refuses, and names the nodes. |
| A frozen coordinator returns after a paused pool was restored elsewhere | It finished one empty round, overwrote the restored state, and acknowledged commands. | Versions compare the storage version before the final round. |
| The only storage disk is rolled back to a snapshot | The restore had a replaced address. | [A restarted node does not vouch alone](bugs/rolled-back-storage-disk-vouches.md). |
| A pool of 0.4.0 is upgraded by the manual | `corpus/` was never archived. | [Commands upload it, and coordinators keep a copy](bugs/operator-files-leave-the-archive.md). |
| The address pattern changes between an address's check and its entry | By reading; shown on the state machine only. | [The entry names its pattern](bugs/settle-pays-outdated-address.md). |
| Files named `testset`, `TestData` or `devtest`, or `--data data/*/*` with a `test/` directory | They were published without a message. | Split names end at a change of case, and may have `set` or `data`; a named file's directory counts too. |
| Multiple-choice records with the columns `A` to `D`, or `option_a` | The pool trained on a question and a letter, and only counted the dropped columns. | They are refused like `choices`. |

For the former holders, the alternative was to let nodes report the storage version and quorum that they had seen. A node that restarts without
coordinators knows neither, and that is the usual state at a restore.

## What held

- A pool of 0.4.0 with three storage nodes, added data and a settlement was upgraded, trained, settled, destroyed and restored from one URL, with the
  commands of the manual. Balances and settlements had the same bytes, the last settlement was reported as not new, and `verify` and `export` passed.
- With each object missing on one node and corrupt on another, two restores in a row kept the round, an address and a vetted key.
- The upgraded pool's archive contained no address, parameter name or path as plaintext. The restored secret, keys, database and held-out files had mode 0600.
- The reproductions of the bugs in exports, tokenization, splits, buckets, NAT, refused addresses and cancelled withdrawals pass. One needed an
  S3 mock that also serves reads.
- Blank, unencodable and overlong records and omitted message keys were counted correctly in files with known numbers of each.

Wrong guesses: the chat template is archived, because it is in `corpus/`. A complete restore does not cut deferred claims, because it has no lost payments.

## Several faults at once

These followed from reading. Each later became a test in the same file, and failed.

| Trigger | Fix |
|---|---|
| A new storage disk has seen a round but is not yet filled, a second node is stopped, and the third is behind | [One restarted disk counts as silent](bugs/rolled-back-storage-disk-vouches.md). |
| A former holder was stopped during a change of the nodes, and vouches for its old state | The same. A whole write quorum of such nodes still vouches, if the restore is given only their URLs. |
| The old coordinator runs again between the restore and the new one's first upload | [A fence](bugs/former-coordinator-acknowledges-after-restore.md). |

Two inputs still pass with only a count or none: rows whose `split` column says `test`, and files named `heldout` or `holdout`. Neither is promised.

## A second check: further jobs

Another tester, who wrote none of the code either, combined `start-job` with restores, and with data that two jobs share. Each find has a test, which for all but the last failed first.

| Trigger | Effect and fix |
|---|---|
| A backup in job 2, then the loss of all storage | [Job 1's model was gone](bugs/backup-omits-model-of-earlier-job.md). |
| A lost job had shared text through `add-data`, or under `reuse_held_out` | The restored job scored on disclosed text. Each segment now records what it shares. |
| The shared segment was itself added after the backup | [It came back unchanged](bugs/lost-segment-repeats-text-of-a-lost-job.md). |
| `add-data` and `start-job` with the same files, both interrupted, and completed in that order | [The job held out disclosed text](bugs/interrupted-job-repeats-text-of-a-later-addition.md). |
| Text that is two thirds another job's training text | [It was held out whole](bugs/job-holds-out-passages-of-another-job.md). |
| `up` after the loss of the coordinator's directory, seen by hand | [It printed "healthy", and advised `pool resume`](bugs/up-advises-resume-after-lost-log.md). |

A default pool has one storage node. While that runs, one command restores it. After a stop or reboot, it needs `--archive-is-current`. The refusal named
the option, but ended with "start all storage nodes and retry", which changes nothing. It now says that a reboot is the case for the option.

**What held.** One pool with a validator and four workers that were never restarted ran three jobs, the second with the first one's data and as much again.
Its coordinator and the operator's directory were destroyed four times: before a switch, while `start-job` held back the rounds, right after it, and with the
old job's round still open. Each restore was one command. Rounds continued, a repeated `start-job` started no further job, all pending and deferred pay was audited,
`verify` passed from round 1, and each job exported its last final model. The two settlements paid each key with an address exactly what had vested. Then the storage was
destroyed too, and a backup of job 2 was restored. The clients went back to job 2, and on to job 3 when the command was repeated.

A segment that was withdrawn before the backup, and shared by a lost job, disclosed nothing twice when it was added again. With claims of honest and false updates, four random sequences of
audits, backups, settlements and four restores paid each key what a pool without restores paid (`tests/operations/test_restored_claims.py`). With real workers, a refund that a lost round
had paid was not paid again. That needs two validators with one replay each, or else the false update fails in its own round.

**Left as it is.** After the restore of an earlier job's backup, `pool.toml` still has the lost job's learning rate, which `pool apply` would set; the manual says so.

**The tests.** The regrouping test had lost a scenario: without an archive, it added only text that was never disclosed. It repeats the lost addition again.
Seed 8011 of `benchmarks/total_loss.py` failed in the test itself: an upload that follows the kill fails before its command is cancelled. Seed 8014 stalled on one core, where
no worker met the window of 1.5 s, and so nothing became payable; it passed once it had three cores.
