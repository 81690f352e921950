# The simulator's invariants

**Problem.** Tests compared final records with the right answers. A total that drifted between two rounds, or a phase that went back, showed only if a
later record happened to depend on it.

**Rule.** `devtools/simulation/invariants.py` wraps every batch of the simulated pools, the hostile schedules and the deadline simulation.

- Spent, pending, deferred and staked amounts change only by the items of the record that the batch finalizes, or by a deposit.
- At finality, the accounts add up to their totals, and none is negative.
- Time and the status version never fall. A round opens only after a final one, and its phase never goes back.

Each assertion has a faulty machine in `tests/protocol/test_invariants.py`.

## Where the rule is not an equation

| Case | Check |
|---|---|
| Failed and expired claims are not money, and no record has their amounts. | The deferred total is bounded from above, and equals the sum of the claims. |
| A restore counts lost payouts as spent, and an upgrade from version 1 imports its spending. | The spent amount is then bounded from below. |
| `SkipRounds` discards the open round. | Its batch has no check of the phase. |

## Wrong guess

"A phase goes back only when a new attempt starts." Four of the eight shards of hostile schedules had a round that went from `merge` to `score` with the same
attempt index. A mass suspension discards the attempt at once, and the next one starts after a delay. That is intended, since the discarded scores are void. The
check counts discarded attempts, and then allows a return to `score`, but no further.

## Cost

CPU seconds of the `plateau` scenario of `devtools.recorded_logs`, whose 1,862 batches are nearly empty, in three alternating runs on a busy machine:

| Check | Without | With |
|---|---|---|
| The phase from `get_status` | 1.01, 1.04, 1.07 | 1.47, 1.48, 1.54 |
| **From `StateMachine.phase`** | 0.76, 0.81, 0.86 | 0.78, 0.70, 0.74 |

Counting all accounts after every batch was not built: it takes linear time, and only finality changes them.
