# After a false `--never-added`, a restored pool scored on batches that lost rounds had disclosed

- **Found by:** a reviewer who did not write the code, with a case of release 0.5.0's tests that had been changed.
- **How it showed:** A backup was restored without the archive and without `corpus/`. The operator added the files of a lost addition again, and wrongly passed `--never-added`. The new segment's first batches were those that lost rounds had disclosed. Release 0.5.0 skipped them.
- **Cause:** The fix for [new data without a round](new-data-after-restore-has-no-rounds.md) removed that skip entirely.
- **Fix:** Such a segment skips the lost rounds' batches again, but at most half of its own. New data thus always gives rounds. The count assumes 65 batches per lost round, where a small pool uses 2 or 3, so half of a segment usually covers the real ones.
- **Cost:** After a true statement, each later segment loses up to half of its held-out batches; in 0.5.0 it was up to all. `reuse_held_out` can draw them.
- **Test:** `tests/operations/test_lost_segments.py::test_lost_additions_that_are_combined_reuse_no_disclosed_text`
- **Rejected:** Drawing the batches in reverse order costs nothing, but reaches the disclosed ones in the end. Comparing with unrecorded files in `held-out/` needs files that the same loss usually takes.
- **Left:** A false statement is not covered if lost rounds used over half of the segment, or if other files or another order give another segment. Nothing then tells the text from new text; 0.5.0 covered only the first case, by giving no round.
