# Scrubbing hashes the page cache

- **Found by:** a tester who did not write the code.
- **How it showed:** Sectors were corrupted on three nodes in turn, two scrubbing passes apart. Nothing was repaired, and after a reboot a round had no copy.
- **Cause:** A pass every 30 s kept every file in the page cache, so the device was never read. The checks before a surplus copy is deleted, and of an only copy, read the cache too.
- **Fix:** Every verification of an fsynced file first evicts its pages, and so does the scrub of the log archive. A file that awaits its fsync has nothing on the device to check, so the round's own path is unchanged.
- **Cost:** Scrubbing now reads the device at up to 20 MB/s in the idle time.
- **Test:** `tests/storage/test_store.py::test_verification_of_an_fsynced_file_reads_the_device`.
