# A card that named a test file published it

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** With one configuration per file, 146 of 200 test documents were public. The fix that lets
  a card override names introduced this.
- **Cause:** Every split but an evaluation split counted as a declaration of training, also the library's
  default.
- **Fix:** Only an explicit `train` split overrides, and only the names of directories.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_naming_a_test_file_in_a_card_does_not_publish_it`
