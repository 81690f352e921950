# Upgrading a pool from protocol version 1

**Problem.** In 0.1.0 every digest came from re-encoding the current structs, so one new field changed
the pool ID and broke every signature. The stored test pool did not notice rule changes either: it
verified with all nine rejection rules deleted.

## What runs the old rounds

| Option | Outcome |
|---|---|
| Keep the version 1 state machine, and switch at a round boundary | About 5,000 more lines, plus the old validator and storage paths. Not built. |
| One live state machine, a frozen verifier, and a conversion between rounds | Chosen. `compat/v1/` has about 1,100 lines. |

## A pool that stopped in mid-round

| Option | Outcome |
|---|---|
| Discard the open round, as a restore does | Rejected. The database is written in the background, so the log may have made the round final, and workers may have read their rewards, although no checkpoint shows it. Only the old rules can tell. |
| Refuse, and leave the data for 0.1.0 | Chosen. It requires that nothing is migrated or appended before the whole old log is applied. |

A coordinator that merely missed the last old round takes a peer's checkpoint instead.

## Wrong guesses

- *The live state machine can apply the old log's operator entries.* It refuses `resume` before the
  upgrade, and a deposit below the minimum, both of which 0.1.0 accepted. Replicas hold checkpoints at
  different positions, so they would have diverged. These entries have frozen rules too, and the
  conversion resets whatever advances with time.
- *Entries during an open round do not depend on it.* A stake's delay counts from the next round. The
  mid-round backup in the fixture showed a first round of 11 instead of 12.
- *Unchanged parameters keep a pool as it was.* Three did not. The default pool has 3 validators and
  `quorum_size` 4, so no round would have opened. Its held-out data would have lasted 8.5 times shorter.
  And with pay per update set by the capacity, its three workers earned 1.4 million units a round
  instead of 900 million. The upgrade now fits all three, and prints each change.
- *`pool.toml` can be edited in place.* That leaves the comments of removed settings, and adds none for
  new ones. The file is rewritten, and the old one kept.
- Rewriting old key files as PEM would end their confusion with public keys, but 0.1.0 could then not
  finish an open round. They stay as they are.

## The fixture

`tests/fixtures/history-0.1.0.tar.xz` (0.5 MB) was written by unchanged 0.1.0 coordinator and storage
processes. The generator is `scripts/write_v1_history_fixture.py` in commit f2d7325. Real attackers
would have failed several rules at once, which hides the deletion of one. So its validators are
scripted: for each limit, bisection finds two measurements that differ by at most 1, one paid and one
not. A test deletes each of the nine rules in turn, and verification fails 9 times of 9.

`scripts/check_upgrade.py` repeats the whole procedure on a live pool with three coordinators.

## The cost of verifying

`verify --records-only` on simulated records behind a real coordinator, over loopback, on a 32-core
machine at a load average of 30. Starting the command takes 1.3 s there.

| Input | Seconds |
|---|---|
| One round of 3 workers | 1.4 |
| One round of 20,000 workers and 400 validators (28 MB) | 9.2, mostly its 38,600 signatures |
| 100 rounds of 20 workers, 20 requests per round one after another | 18.9, 16.9, 16.9 |
| The same with headers in pages and a round's 17 batches at once (alternating runs) | 12.3, 12.4, 11.0 |

A round now costs 2 round trips instead of 20; a distant link was not measured. `status`, `pool set` and
`pool validators` take 1.0-1.5 s at every size. `plan` for 100,000 validators ran for over a minute,
because the sum of the leaf risk went on long after its terms had vanished.

## The wait that `plan` prints

It is the workers divided by the audits per round. Against the real state machine with scripted
validators, in rounds (planned, simulated):

| Validators, workers | A newcomer | The last key, when all start together |
|---|---|---|
| 12, 72 | 2, 2 | 5, 7 |
| 12, 144 | 3, 3 | 9, 12 |
| 16, 320 | 5, 6 | 16, 20 |
| 16, 800 | 13, 13 | 39, 44 |

The second figure is too low by up to 29%, because some keys get a second audit before the last gets
its first. `plan` therefore prints it as a lower bound.
