# A redirect in front of the bucket deleted final updates

- **Found by:** a tester who did not write the code.
- **How it showed:** A gateway answered 303 with a maintenance page. No object was stored, and every local
  copy was deleted.
- **Cause:** A successful `PUT` counted as proof of a copy.
- **Fix:** Each holder finds the object by the readers' listing, downloads it and checks its digest before it
  deletes its copy. That also replaces a corrupt object, so the first holder no longer uploads
  unconditionally. A check by the uploader alone was rejected: the other holders would delete their copies
  beside a corrupt object of the right size.
- **Cost:** `replica_count` downloads of each update from the bucket, which a provider may bill as egress; not
  measured.
- **Test:** `tests/storage/test_archive_faults.py::test_update_stays_until_the_bucket_returns_it`
