# Retention failed on servers without DeleteObjects

- **Found by:** a tester who did not write the code, in release 0.2.0.
- **How it showed:** Expired updates stayed in the bucket, and every archive pass failed.
- **Cause:** obstore deletes even one object with DeleteObjects, which some servers lack.
- **Fix:** The node sets `disable_bulk_delete`. Versions are deleted one at a time too.
- **Cost:** One request per object.
- **Test:** `tests/storage/test_bucket.py::test_retention_needs_no_bulk_deletion_and_ignores_foreign_keys`
