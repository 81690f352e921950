# An upgraded pool paid beyond `total_budget`

- **Found by:** a tester who did not write the code, by reading. The state machine showed it.
- **How it showed:** Release 0.5.0 accepted a `total_budget` below the deferred pay, and then cut the releases. After the upgrade, each was paid whole, without a warning.
- **Cause:** Only a change of the budget was checked against what the pool owes.
- **Fix:** The upgrade is refused like such a change, and names the least budget. `upgrade --set total_budget=N` applies that value first.
- **Test:** `test_upgrade_is_refused_while_total_budget_is_below_the_deferred_pay` in `tests/compat/test_v5_pay.py`.
