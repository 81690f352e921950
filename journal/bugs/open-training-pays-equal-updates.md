# Open training paid and merged equal updates

- **Found by:** a review of the code.
- **How it showed:** While the shard test was off, each of any number of keys earned full pay and weight for the same values.
- **Cause:** Version 5 removed the [rule for equal values](../exact-copies.md), because replays make it unnecessary. Open training has no replays.
- **Fix:** Once every reveal is scored, updates with credit are grouped by storage's checksum and sketch. One of each group keeps its credit, and the others are a `duplicate`.
  The record lists the groups. `verify` compares their values, and those of paid updates with equal measurements.
- **Which one is paid:**

  | Option | Problem |
  |---|---|
  | Split the credit | Each copy takes a share of the original's pay. |
  | The largest credit | A copier declares a full shard for a partial original. |
  | The largest excess | Where honest updates have none, k copies win with probability k/(k+1). |
  | The first commit | Whoever sees an update before its commit takes its pay. |
  | **The first commit, unless a later one is a reference worker's, or its excess is larger by 4 standard errors** | A copier needs the values before their commit, in a round in which they do not help their own shard more. |

  In one round of a real pool, the original's excess was 0.339 nats and the copy's 0.008, where 0.122 suffices.
- **Its cost:** If a duplicate was already summed, the round waits for one more wave of sums. Other rounds pay one pass over their updates.
- **What remains:** A copy with one changed value is not equal. Only the shard test refuses it.
  Two remedies were rejected by calculation. Honest updates can be within 30% of each other, so 16 sketch values can call only those within 5% copies; a copier then adds 6% of noise, and keeps its gain.
  And if other keys' updates set the limit, a majority that overfits its shards could zero every honest update.
- **Test:** `tests/system/test_equal_updates.py`, `tests/protocol/test_reference_limits.py` and `tests/protocol/test_equal_update_attacks.py`.
  `test_changed_copy_is_not_paid_without_a_reference_update` is an expected failure.
