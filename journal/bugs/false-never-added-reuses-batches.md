# After a false `--never-added`, a restored pool scores on batches that lost rounds disclosed (open)

- **Found by:** a reviewer who did not write the code, with a case of release 0.5.0's tests that had been changed.
- **How it shows:** A backup is restored without the archive and without `corpus/`. The operator adds the files of a lost addition again, in the same order, and wrongly passes `--never-added`. The new segment's unused batches then contain disclosed rows. Release 0.5.0 skipped them.
- **Cause:** A segment that is added with `--never-added` [now skips no batch](new-data-after-restore-has-no-rounds.md), and no record of the lost addition survives.
- **Not fixed:** Nothing tells that text from new text, and the skip left new data without any round. In another order of the files, release 0.5.0 had no protection either.
- **Test:** The first case of `test_lost_additions_that_are_combined_reuse_no_disclosed_text` in `tests/operations/test_lost_segments.py` is expected to fail.
