# Retention never freed a full bucket

- **Found by:** a tester who did not write the code.
- **How it showed:** With `retention_rounds=1`, a bucket at its quota still held rounds 2-5 after round 15.
- **Cause:** Each pass uploaded first, and a refused upload ended it before its deletions.
- **Fix:** A failed pass applies retention too.
- **Cost:** One more request per failed pass; not measured.
- **Test:** `tests/storage/test_archive_faults.py::test_retention_frees_a_bucket_that_refuses_uploads`
