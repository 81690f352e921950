# A card without splits did not protect a subdirectory

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** With `--data ROOT/data`, 154 of 200 test documents were public.
- **Cause:** A card above the directory needed keys that many cards lack.
- **Fix:** `license` and `pretty_name` identify a card too.
- **Cost:** Documentation with such keys has its `test` files skipped and reported.
- **Test:** `tests/corpus/test_readers.py::test_card_with_only_a_license_applies_to_a_subdirectory`
