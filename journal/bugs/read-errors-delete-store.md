# A second of read errors deleted a node's store

- **Found by:** a tester who did not write the code.
- **How it showed:** One second of EIO during a scrub unlinked 25 of 25 intact blobs.
- **Cause:** A read error counted as corruption, and a corrupt file was unlinked at once. The scrub paced
  itself by the size after the deletion, which was 0.
- **Fix:** No verification deletes anything. A file that is unreadable, or whose digest differs, counts as
  absent and stays on the disk until it verifies again or an fsynced copy replaces it by a rename. An
  unreadable file is retried with backoff and on each request, and keeps `pending_repair_count` above 0. Every
  verification now announces a loss, not only the scrub's.
- **Cost:** Damaged files keep their space. A file that stays unreadable and has no other copy blocks
  `remove-storage` until the operator deletes it. The index has one object per blob instead of one integer;
  not measured.
- **Test:** `tests/storage/test_disk_faults.py::test_read_errors_delete_nothing_and_count_as_pending_repairs`,
  `tests/storage/test_disk_faults.py::test_file_that_once_had_wrong_bytes_is_kept`
