# One unreadable file stopped the scrub

- **Found by:** a tester who did not write the code.
- **How it showed:** Beside one file with EACCES, 12 of 12 damaged copies were never restored.
- **Cause:** Errors other than ENOENT and EIO restarted the pass at its first file.
- **Fix:** Every error marks its file as unreadable ([read errors](read-errors-delete-store.md)), the log
  names it, and the pass continues.
- **Cost:** None.
- **Test:** `tests/storage/test_disk_faults.py::test_unreadable_file_does_not_stop_the_repair_of_others`
