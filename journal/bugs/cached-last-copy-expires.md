# A cached last copy of the model was never kept

- **Found by:** a tester, as a lead from reading the code; the test below reproduced it.
- **How it showed:** With the durable copies gone, the cached model was served, so it did not look lost, but
  it never became permanent and would have expired.
- **Cause:** Only candidates were made permanent.
- **Fix:** A node that should hold the latest model, or the velocity with which the round opened, makes its
  cached copy permanent and schedules a repair.
- **Cost:** None in a pool without losses.
- **Test:** `tests/storage/test_node_changes.py::test_cached_last_copy_of_the_model_becomes_permanent`
