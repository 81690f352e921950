# Killed downloads left partial files in the cache

- **Found by:** a tester who did not write the code.
- **How it showed:** Each kill during a download left a file that nothing deleted.
- **Cause:** Only the downloading process removed its temporary file.
- **Fix:** The next download of that file deletes them, under its lock.
- **Cost:** None.
- **Test:** `tests/client/test_rows.py::test_download_removes_the_partial_file_of_a_killed_one`
