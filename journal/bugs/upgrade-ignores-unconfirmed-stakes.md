# An upgrade after a restore fitted the wrong evaluation budget

- **Found by:** a review of the code.
- **How it showed:** Only in a unit test. For 14 validators and 2,000 workers, `evaluation_budget` stayed at a value
  that refuses half of the workers, or became 111 instead of 59.
- **Cause:** Stakes that a restore left unconfirmed counted for the quorum size, but not for the budget.
- **Fix:** The one function that counts validators for an upgrade counts them.
- **Cost:** None.
- **Test:** `tests/operations/test_evaluation_budget.py::test_upgrade_after_a_restore_counts_unconfirmed_stakes`
