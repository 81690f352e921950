# A restore trusted a rolled-back quorum or former storage nodes

- **Found by:** A review of the journal.
- **How it showed:** It reported success, and lost later settlements and stakes, even in a directory that had those settlements' files.
- **Cause:** It asked only storage.
- **Fix:** It also checks the [operator's record](../operator-record.md) and settlement files, in the directory and in the backup. No option overrides
  them.
- **Still open:** Snapshots from after the operator's last command, or a restore without the directory.
  `test_snapshot_does_not_vouch_without_a_later_command` was an expected failure until [a later fix](restore-accepts-device-snapshot.md).
- **Test:** `tests/operations/test_restore_sources.py::test_directory_exposes_a_rolled_back_quorum` and the one after it
