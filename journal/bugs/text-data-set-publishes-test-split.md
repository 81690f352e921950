# A data set of text files published its test split

- **Found by:** a tester who did not write the code.
- **How it showed:** About 150 of 200 documents of the `test.txt` that its card declares were public.
- **Cause:** Only a directory with records could be a data set.
- **Fix:** A card with a data set's keys applies to every file below it, unless `--data` names the test split
  itself.
- **Cost:** One lookup of `README.md` per parent directory.
- **Test:** `tests/corpus/test_readers.py::test_card_applies_to_text_files_and_to_a_subdirectory`
