# A backup from a copy of the pool directory let its restore score on disclosed text

- **Found by:** a tester who did not write the code.
- **How it showed:** Backups were taken from a standby copy, and job 2 was started from the original, which was then lost. After a restore in the copy, 12 and 14 of 624 held-out sequences were among those that job 2 had disclosed.
- **Cause:** `pool backup` stamped any directory as the operator's own.
- **Fix:** `init`, `pool upgrade`, `add-data` and `start-job` stamp the directory from which data comes. A backup stamps only such a directory. That stamp alone would trust an original that the operator has left.
- **Gap in that fix:** A second tester showed that repeating `pool upgrade` in the copy stamped it too. It now stamps only when it has something to upgrade.
- **Cost:** A moved or restored directory counts as a copy until one of those commands has run in it.
- **Test:** `tests/operations/test_lost_segments.py::test_backup_from_a_copy_does_not_vouch_for_its_records`
