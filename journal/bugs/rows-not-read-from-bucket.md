# Rows of a training file that only the bucket held could not be read

- **Found by:** a tester who did not write the code, as a lead.
- **How it showed:** Every node answered `not_found` for rows, although it served the whole file from the bucket.
  In a second tester's pool, all eight later rounds were empty; with the fix, none is.
- **Cause:** `/v1/blobs/{digest}/items` read only local files, and repair copies only between nodes.
- **Fix:** A node that should hold such a file downloads and verifies it at the first request. Repair then copies it.
- **Rejected:** A range request to the bucket per row: one anonymous request would cause thousands.
- **Cost:** The first readers wait for the download.
- **Test:** `tests/storage/test_archive.py::test_items_of_a_file_that_only_the_bucket_holds_are_served`
