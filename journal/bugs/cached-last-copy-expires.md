# A cached last copy of the model was never kept

- **Found by:** a tester, as a lead from reading the code; the test below reproduced it.
- **How it showed:** With the durable copies gone, the cached model was served, so it did not look lost, but
  it never became permanent and would have expired.
- **Cause:** Only candidates were made permanent.
- **Fix:** A node that has cached the latest model, or the velocity with which the round opened, asks the
  holders during each repair of permanent blobs. If all lack it, the node keeps its copy and repairs from it.
  A first fix covered only a holder's own cache, which stays empty if none of its relay parents has the blob.
- **Cost:** About two inventory requests per node and repair; not measured.
- **Test:** `tests/storage/test_node_changes.py::test_cached_last_copy_of_the_model_becomes_permanent`
