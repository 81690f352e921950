# An answer that pandas wrote as a Python literal was published raw

- **Found by:** a tester who did not write the code.
- **How it showed:** 1,125 values of a message key `editor` were public.
- **Cause:** A message list that was not JSON counted as plain text.
- **Fix:** Such an answer is invalid if it has keys beyond role and content; see [the other reader
  gaps](remaining-reader-gaps.md).
- **Cost:** An answer that really is such code is dropped and reported.
- **Test:** `tests/corpus/test_readers.py::test_unrelated_dialogue_with_metadata_is_dropped`
