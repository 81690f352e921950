# One corrupt copy of a training file ended a worker

- **Found by:** a tester who did not write the code.
- **How it showed:** It exited with 3 although two copies were intact.
- **Cause:** All 16 attempts went to the nearest site. Validators had the same preference. The worker's loop did
  not catch the error during training.
- **Fix:** After a mismatch, the client tries every pair of a holder of the rows and a holder of the tree. If none
  is intact, the standard worker skips the round.
- **Cost:** Up to nine more attempts, at distant sites. The client requests no scrub, since it cannot tell which of
  the two files is corrupt; the periodic scrub repairs the copy.
- **Test:** `tests/client/test_storage_faults.py::test_one_intact_copy_of_the_rows_and_one_of_the_tree_suffice`,
  `tests/worker/test_node.py`
