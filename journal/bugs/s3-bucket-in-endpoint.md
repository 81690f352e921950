# A bucket's name in `endpoint` made updates unreadable

- **Found by:** a tester who did not write the code.
- **How it showed:** `PUT` and `HEAD` worked, listings failed, and nodes deleted updates that nobody could
  read.
- **Cause:** Readers list, but the archiver used only `HEAD`.
- **Fix:** The archiver finds and reads an object as a reader does
  ([redirects](s3-redirect-deletes-updates.md)). Such an endpoint now fails every pass. Paths stay allowed,
  since a proxy may need one.
- **Cost:** None beyond that check.
- **Test:** `tests/storage/test_archive_faults.py::test_update_stays_until_the_bucket_returns_it[deny-list]`
