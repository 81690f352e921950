# A subdirectory of `settlements/` failed the backup

- **Found by:** a tester who did not write the code.
- **How it showed:** `pool backup` exited with "Is a directory".
- **Cause:** Every entry was copied as a file.
- **Fix:** Directories are not part of a backup.
- **Cost:** None.
- **Test:** `tests/operations/test_lost_segments.py::test_backup_omits_subdirectories_of_the_operator`
