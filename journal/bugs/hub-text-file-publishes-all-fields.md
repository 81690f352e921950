# A hub data set's text file was published whole

- **Found by:** a tester who did not write the code.
- **How it showed:** With JSON Lines in `train.txt` and `--field text`, 1,499 values of `email` were public.
- **Cause:** Only local files were checked for records under a text suffix.
- **Fix:** Hub text files are downloaded and get the same check.
- **Cost:** They take disk space, like hub JSON and CSV files.
- **Test:** `tests/corpus/test_readers.py::test_hub_text_file_with_records_is_refused`
