# An upgrade after a restore fitted the wrong evaluation budget

Version 5 fits no evaluation budget, but its upgrade still counts validators, which the test covers. The rest of this file describes version 4.

- **Found by:** a review of the code, and independently by a tester who did not write it.
- **How it showed:** In a unit test: for 14 validators and 2,000 workers, `evaluation_budget` stayed at a value
  that refuses half of the workers, or became 111 instead of 59. The tester restored and upgraded a real 0.3.0 pool
  with external validators: its capacity fell from 9 to 2, and 2 of 3 workers committed.
- **Cause:** Stakes that a restore left unconfirmed counted for the quorum size, but not for the budget.
- **Fix:** The one function that counts validators for an upgrade counts them. In the tester's script, the budget now
  rises from 8 to 10, and all 3 workers commit.
- **Cost:** None.
- **Test:** `tests/operations/test_replay_defaults.py::test_upgrade_after_a_restore_counts_unconfirmed_stakes`
