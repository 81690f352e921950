# An upgraded period did not know what had vested

- **Found by:** the author of the fix for [refund-from-undiluted-round](refund-from-undiluted-round.md), by reading. A unit test showed it; no pool was run.
- **How it showed:** A key's diluted pay vested under version 5, and after the upgrade it failed an audit of an undiluted round. Its forfeit was refunded to the old period's other keys, instead of returning to the budget.
- **Cause:** Version 5's diluted periods do not record which awards have vested, so each claim was upgraded with a `vested_amount` of 0. Its periods of claims do record it, and the upgrade dropped that.
- **Fix:** The latter keep their figure. In the former, all has vested except what the key's separate accounts of those rounds and its shared account still hold. `verify` knows both amounts from the records.
  My first version counted a separate account for every later period too. One of 40 attacks that release 0.5.0 had begun showed that, through the simulator's invariant.
- **What remains:** A shared account mixes rounds, so its pay counts for the latest periods, even if an undiluted round awarded it.
- **Test:** `tests/compat/test_v5_pay.py`.
