# Disks that filled up in a reveal window were never freed

- **Found by:** a tester who did not write the code.
- **How it showed:** The round still waited for a write quorum 75 s after S3 had returned, and nothing was
  archived.
- **Cause:** Archive and retention waited for an idle pool, and the missing quorum kept moving the deadline.
- **Fix:** A node whose disk is full does its background work until the round ends. Stopping at the reserve
  was rejected: the next uploads would fill the disk again.
- **Cost:** In that round, uploads to the bucket share the link with reveals; not measured.
- **Test:** `tests/storage/test_archive_faults.py::test_full_disk_is_archived_in_the_reveal_window`
