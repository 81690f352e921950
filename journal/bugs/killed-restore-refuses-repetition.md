# A killed `restore` refused its repetition

- **Found by:** a tester who did not write the code.
- **How it showed:** The repetition reported coordinator data that "may be newer than the backup". A copy of `secret`
  stayed in a temporary directory.
- **Cause:** Any file in a coordinator's directory counted as data, including the restore's own. The temporary
  directory had a random name, so no later run removed it.
- **Fix:** The restore works in `.restore/`, under a lock, and reads the secret from the backup. The next run deletes that
  directory, and each copy of its database that is unchanged and alone in its directory.
- **Cost:** None.
- **Test:** `tests/operations/test_backup_faults.py::test_killed_restore_can_be_repeated_unless_a_coordinator_has_run`
