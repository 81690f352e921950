# A sum task without inputs crashed validators

- **Found by:** a full-size round with a silently lost storage host.
- **How it showed:** 62 validators exited with an `IndexError` 5 s after the deadline. Their sums were split after a timeout, which cost an estimated 2.5 s.
- **Cause:** When a lost sum had been recomputed, every open sum was published again if its task had changed. Closing a wave changes a bundle's layout, also before it has terms.
  The simulated validator answered such a task without complaint.
- **Fix:** A sum without terms is not published, and the simulated validator asserts that.
- **Cost:** None.
- **Test:** `tests/protocol/test_range_merge.py::test_recomputed_sum_publishes_no_task_of_a_bundle_that_awaits_its_weights`
