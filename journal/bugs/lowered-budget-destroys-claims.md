# A lowered `total_budget` destroyed deferred pay

- **Found by:** a tester who did not write the code.
- **How it showed:** The operator set `total_budget` to the rewards so far. Seven honest claims then passed their audits, released 0, and were deleted.
- **Cause:** A release and a refund were capped by the budget, and the rest was dropped. `pool set` accepted any budget.
- **Fix:** A claim is [funded by its own round](../one-rate.md), so nothing caps a release or a refund. The state machine refuses a lower budget that owed pay would exceed, and names the lowest one.
  A round that is already open keeps its budget, as it keeps every parameter.
- **Tests:** `test_total_budget_below_the_deferred_pay_is_refused` in `tests/protocol/test_deferred_pay.py`. The random histories now change the budget and the rewards during rounds.
