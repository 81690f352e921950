# `pool backup` saved the empty ledger of a coordinator that had lost its log

- **Found by:** a tester who did not write the code.
- **How it showed:** It exited with 0, so a rotation would have deleted the good backups.
- **Cause:** It trusted any coordinator that answered.
- **Fix:** It fails if a storage node has seen a later round, or if the [operator's record](../operator-record.md) has a later version of the archive
  or another round of the same number. The last covers a pool whose storage started empty too.
- **Rejected:** Reading the coordinator's alert, which takes seconds to appear and needs storage.
- **Test:** `tests/operations/test_restore_sources.py::test_backup_of_a_lost_log_fails` and the one after it
