# Exports of lost rounds let `settle` exceed the budget

- **Found by:** a tester who did not write the code.
- **How it showed:** A 0.3.0 pool paid its budget from a range export, and an older backup was restored. `settle` then brought the
  payments to 1,702,685,970, with a `total_budget` of 1,233,749,575.
- **Cause:** The pool refused `--paid-through-round` until a later round was final, and that round spent the budget again. The budget
  check summed the settlements, none of which lists the lost exports.
- **Fix:** Version 4 records exports of lost rounds while the pool is still paused. After such exports, `settle` also compares
  `spent_amount`, which includes them, with the budget.
- **Not built:** Computing the lost exports in `settle` from `round_reward`, which may have changed since they were recorded.
- **Cost:** Each lost round counts as a full `round_reward`, so `settle` can ask for a higher budget although the real payments fit.
  `test_refund_in_an_export_of_lost_rounds_is_not_paid_again` now raises it, and still compares its payments with the original one.
- **Test:** `test_exports_of_lost_rounds_count_toward_the_budget` in `tests/operations/test_restore_sequences.py`
