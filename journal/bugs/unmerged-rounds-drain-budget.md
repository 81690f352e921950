# A pool that merged nothing trained for a fraction of its reward

- **Found by:** the [independent check of certification](../certification-check.md), before the release.
- **How it showed:** With a `total_budget` of 1.9 round rewards and no merged update, a simulated pool went on to open training rounds with 10%, 1%, 0.08% and 0.0008% of
  `round_reward`. Its workers trained whole shards for that. `total_budget` held.
- **Cause:** The stopping rule expects the next round to cost as much as the last one that merged an update, without its deferred pay. Under certification, a round can pay without merging.
- **Fix:** The estimate is from the last round that paid or deferred a reward, and includes its claims, except the suspect ones of unvetted keys.
- **Test:** `test_pool_that_merges_nothing_starts_no_round_that_total_budget_cannot_pay` in `tests/protocol/test_deferred_pay.py`.
