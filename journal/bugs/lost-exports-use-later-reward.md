# Lost exports were counted at a lowered `round_reward`

- **Found by:** a tester who did not write the code.
- **How it showed:** After a restore, the operator repeated a lowering of `round_reward`, and then recorded the range exports of lost rounds. The pool counted too little as spent.
- **Cause:** Each lost round counted as the current `round_reward`.
- **Fix:** It counts as the highest value in the backup or since.
- **Cost:** `settle` can ask for a higher `total_budget` than the real payments need.
- **Test:** `tests/operations/test_restore_sequences.py::test_lost_exports_count_at_the_highest_round_reward`
