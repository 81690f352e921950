# A logged addition stayed pending, and a restore renumbered the segments

- **Found by:** a tester who did not write the code, as a regression of [refusing cancelled additions](cancelled-addition-is-published.md).
- **How it showed:** `add-data` was interrupted after its log entry, and repeated. After a restore, that segment counted as incomplete, and the next one took its number.
- **Cause:** Only the command that logged a segment marked it as complete.
- **Fix:** `add-data` and `backup` mark every logged segment.
- **Cost:** They read each segment's record once more.
- **Test:** `tests/operations/test_lost_segments.py::test_repetition_completes_an_addition_that_was_interrupted_after_its_entry`
