# A corrupt archived file stopped a restore that did not need it

- **Found by:** a tester who did not write the code, by reading.
- **How it showed:** The restore failed with "no copy of archive object file-... is intact", although the directory had that file.
- **Cause:** A slot hides its path, so the restore downloaded every file to learn whether it was missing.
- **Fix:** It computes the slots of the files that it has, and reads only the others. That also spares the download of intact held-out files.
- **Test:** `tests/operations/test_restored_directory.py::test_only_a_needed_file_must_be_readable`
