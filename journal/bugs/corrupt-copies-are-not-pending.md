# No repair was pending although every copy was corrupt

- **Found by:** a review of the code.
- **How it showed:** `pending_repair_count` was 0 after a node had found the only copy of an update corrupt.
- **Cause:** Only the holders of intact copies counted a repair.
- **Fix:** A node also counts a corrupt file that it should hold, until the file is replaced or deleted. No peer
  replaces an archived update, so the archiver deletes such a file once it has verified the bucket's copy.
- **Cost:** Such a file blocks the removal of a running node. A blob whose files are all deleted is still not counted,
  since that is how an operator gives it up.
- **Test:** `tests/storage/test_health.py::test_repair_is_pending_while_every_copy_of_a_blob_is_corrupt`
