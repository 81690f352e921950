# A configuration's directory published its test split

- **Found by:** a tester who did not write the code.
- **How it showed:** With `--data CLONE/main`, about 150 of 200 test documents were public.
- **Cause:** A card above the named directory was ignored.
- **Fix:** A card with a data set's keys applies to every file below it, unless `--data` names the test split
  itself.
- **Cost:** One lookup of `README.md` per parent directory.
- **Test:** `tests/corpus/test_readers.py::test_card_applies_to_text_files_and_to_a_subdirectory`
