# A `pool apply` that changed anything did not archive the operator's keys

- **Found by:** a tester who did not write the code.
- **How it showed:** After the loss of the operator's directory, the restore said that the archive had everything, but all six keys were missing.
- **Cause:** The directory was archived only in the branch without changes, which had been added as that branch's wait for the archive.
- **Fix:** `pool apply` always archives the directory, on the storage nodes that it has just set. Every other command archives new keys too, if
  storage answers. The restore names the validators of `init` and the reference workers whose key files it lacks.
- **Cost:** A `pool apply` that changes the storage nodes exits with 3 while too few of them run. The change is in effect, and the message says so.
- **Test:** `tests/operations/test_restored_directory.py::test_apply_with_a_change_archives_the_directory` and the one after it
