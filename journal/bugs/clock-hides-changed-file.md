# A changed record was not archived after the clock was set back

- **Found by:** a tester who did not write the code, by reading.
- **How it showed:** The test below reproduced it: the restore brought back the earlier content.
- **Cause:** The version was the wall clock, and a node keeps the highest one.
- **Fix:** A new version also exceeds all listed ones.
- **Test:** `tests/operations/test_restored_directory.py::test_changed_file_is_archived_after_the_clock_is_set_back`
