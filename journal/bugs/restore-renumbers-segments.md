# Repeating the changes after a restore brought withdrawn data back

- **Found by:** a tester who did not write the code.
- **How it showed:** `add-data BAD`, `withdraw-data 1` and `add-data GOOD` were repeated after a restore, as the manual
  says. The pool then trained on BAD.
- **Cause:** There were two. Segment numbers were indexes in the log, which omits a lost segment that was withdrawn. And
  the restore had already repeated the withdrawal, so the first command added BAD's documents as new ones.
- **Fix:** `list-data` and `withdraw-data` keep such a segment at its number. The documents of a segment that was
  withdrawn after the backup count as duplicates until its `withdraw-data` is repeated; `add-data` says so.
- **Failed attempts and wrong guesses:** Logging the withdrawn segment again was rejected on paper. Its batches
  would absorb a skip that is meant for the next segment, and its files may be lost.
- **Cost:** After such a restore, the numbers of `list-data` exceed the indexes in `/v1/segments` and in records.
- **Test:** `tests/operations/test_lost_segments.py::test_repeated_changes_after_a_restore_give_the_same_segments`
