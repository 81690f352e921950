# One failed fsync deleted a published model

- **Found by:** a tester who did not write the code.
- **How it showed:** One EIO while a model became permanent removed both of its links. An anonymous `PUT` of a
  stored blob took the same path.
- **Cause:** `sync_blob` treated every error, even a directory's, as the failed writeback of new data. The
  collector then found no copy to keep, and deleted the candidates.
- **Fix:** A failed fsync removes only a file that this process wrote and never fsynced. A repeated upload
  links the existing intact inode, so an unsynced file never hides a durable one. The collector keeps a
  published candidate even if it is damaged.
- **Cost:** Concurrent fsync calls for one digest run in sequence; not measured.
- **Test:** `tests/storage/test_disk_faults.py::test_failed_fsync_keeps_a_model_that_was_fsynced_before`
