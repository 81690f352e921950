# A card that named a test file published it

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** With one configuration per file, 146 of 200 test documents were public. The fix that lets
  a card override names introduced this.
- **Cause:** Every split but an evaluation split counted as a declaration of training, also the library's
  default.
- **Fix:** Only a split or file named `train` overrides, and only the names of directories. Requiring such a split
  was too strict: it refused `unit_testing/train.jsonl` under a plain pattern.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_naming_a_test_file_in_a_card_does_not_publish_it`
