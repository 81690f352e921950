# Test splits were published

- **Found by:** a tester who did not write the code.
- **How it showed:** `evaluation.jsonl` of a data set directory became training text.
- **Cause:** The pattern lacked keywords and separators of `datasets`, and the card's `data_files` were not
  read.
- **Fix:** Any non-letter separates a keyword, in any case, and the files of a declared test or validation
  split are skipped.
- **Cost:** A card with `configs` imports `datasets`, about 2 s.
- **Test:** `tests/corpus/test_readers.py::test_every_name_of_a_test_split_is_skipped`
