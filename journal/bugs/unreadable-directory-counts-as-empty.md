# A directory that could not be listed counted as empty

- **Found by:** a tester who did not write the code.
- **How it showed:** After one EACCES at start, a node finished its handover with `pending_repair_count` 0, and
  no node served 5 of 14 blobs.
- **Cause:** `Path.glob` ignores a `PermissionError`.
- **Fix:** The node lists with `iterdir`, and exits with a line that names the directory.
- **Cost:** The node serves nothing until the directory is readable.
- **Test:** `tests/storage/test_store.py::test_directory_that_cannot_be_listed_does_not_count_as_empty`
