# A corrupt cached training file zeroed honest updates

- **Found by:** a tester who did not write the code.
- **How it showed:** With 128 KiB of zeros in the shared cache, 11 of 12 honest updates got `not_from_shard`, and 6
  or 7 audits failed.
- **Cause:** That of [a second tester's find](corrupt-cache-forfeits-honest-pay.md).
- **Fix:** The same.
- **Test:** `tests/client/test_rows.py::test_cached_file_that_changes_after_its_check_is_not_used`
