# A killed backup could not be repeated at the same path

- **Found by:** a tester who did not write the code, as a lead.
- **How it showed:** After `kill -9`, the same command failed with "exists and is not an empty directory".
- **Cause:** Only an exception removed the partial files.
- **Fix:** A running backup holds a lock and a marker with its pool ID. A later backup of that pool empties the directory
  if the lock is free, and the directory has neither a manifest nor a top-level name that a backup does not write.
- **Rejected:** The same in `fill_empty_directory`, for `init` and `export` too. Their output can be in use despite a kill.
- **Cost:** None. On a file system without locks, the directory is still refused.
- **Test:** `tests/operations/test_backup_faults.py::test_killed_backup_can_be_repeated_and_nothing_else_is_replaced`
