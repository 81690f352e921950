# A card's test split was published if it had `data_dir`

- **Found by:** a tester who did not write the code.
- **How it showed:** 158 test documents were in the training file.
- **Cause:** The split's patterns were resolved in the card's directory.
- **Fix:** They are resolved in `data_dir`.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_splits_of_a_card_are_relative_to_its_data_dir`
