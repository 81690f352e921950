# An open round paid beyond a lowered `total_budget`

- **Found by:** a tester who did not write the code, on the day that the ledger of version 6 was written.
- **How it showed:** `pool set total_budget=1860383` succeeded during a round, and 2,789,819 vested in the end.
- **Cause:** The refusal counted spent, deferred and reserved amounts, but not the open round, whose signed opening keeps its budget. The simulator made the same omission.
- **Fix:** The least `total_budget` includes the open round's `reward_budget`, and the refusal names `pool pause --wait` as the other remedy. The simulator asserts at finality that the round fits a budget that was set during it.
- **Cost:** A running pool refuses a budget within one `round_reward` of what it owes, even if the round would cost less.
- **Test:** `tests/protocol/test_round_cost.py::test_total_budget_without_room_for_the_open_round_is_refused`.
