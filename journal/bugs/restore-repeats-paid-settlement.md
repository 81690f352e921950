# A restore made `settle` report a paid settlement again

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** Two reports named the same file, both with `is_new` false. The ledger counted it once.
- **Cause:** The restore copied back [the marker](failed-settle-never-reported.md) that the backup had saved.
- **Fix:** It is copied only into a directory that lacks the settlement.
- **Cost:** Such a directory cannot know of the later report, and repeats it as not new.
- **Test:** `tests/operations/test_restore_sequences.py::test_restore_does_not_repeat_a_settlement_reported_after_the_backup`
