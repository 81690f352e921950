# A default pool's restore needed `--archive-is-current` after any stop

- **Found by:** A review of the journal, and a tester who followed the advice of `up`.
- **How it showed:** `up` stops the only storage node when it finds the log lost, and the restore that it advises then refused. The option became
  routine.
- **Cause:** A restarted node's disk [could be a rolled-back one](rolled-back-storage-disk-vouches.md).
- **Fix:** The node records the inode and change time of its archive directory, which no copy of the files reproduces. In the pool's own directory, a
  restore accepts matching disks unless the [operator's record](../operator-record.md) contradicts them. It prints the state's time, and `settle` asks
  for the last number.
- **Cost:** A snapshot of the only node's device from after the operator's last command was accepted without the option, until [a later fix](restore-accepts-device-snapshot.md).
- **Test:** `tests/operations/test_restore_sources.py::test_stopped_pool_is_restored_without_an_option` and the one after it
