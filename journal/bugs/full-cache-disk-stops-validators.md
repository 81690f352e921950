# A full cache disk ended a validator

- **Found by:** a tester who did not write the code.
- **How it showed:** It exited with 1 in mid-round.
- **Cause:** The optional download of the whole training file raised a fatal error.
- **Fix:** After a disk error, a segment's rows are downloaded singly until a later prefetch succeeds. That also
  covers the download of the row tree for a cached file.
- **Cost:** One failed download per prefetch while the disk is full.
- **Test:** `tests/client/test_rows.py::test_full_disk_costs_one_download_attempt`
