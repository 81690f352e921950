# A backup without the held-out data reported success

- **Found by:** a tester who did not write the code.
- **How it showed:** `backup` and `restore` exited with 0, and the restored pool had no held-out file.
- **Cause:** The backup copied the files that its directory had, and never compared them with the genesis and the segments.
- **Fix:** It downloads missing files from the storage nodes and coordinators. If no node has one, it saves the rest, names
  the file and exits with 1. Files of withdrawn segments are not required.
- **Cost:** The downloads.
- **Test:** `tests/operations/test_command_checks.py::test_backup_fetches_the_data_that_its_directory_lacks_or_fails`
