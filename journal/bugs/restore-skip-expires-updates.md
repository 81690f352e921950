# Rounds that a restore skipped counted toward retention

- **Found by:** a tester who did not write the code.
- **How it showed:** With `retention_rounds=6`, a round's updates were deleted one final round later.
- **Cause:** The age was a difference of round numbers.
- **Fix:** The age omits `Status.lost_rounds`.
- **Cost:** None.
- **Test:** `tests/storage/test_retention.py::test_rounds_that_a_restore_skipped_do_not_count_as_age`
