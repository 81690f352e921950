# A restore into a new directory forgot which nodes run elsewhere

- **Found by:** a tester who did not write the code, by reading.
- **How it showed:** The test below reproduced it. `up` would have started a second, empty instance of such a node.
- **Cause:** Neither the archive nor a backup had `joined/`.
- **Fix:** Both have it. Only a new directory gets the markers, because the operator deletes one to run its node locally.
- **Test:** `tests/operations/test_restored_directory.py::test_apply_with_a_change_archives_the_directory`
