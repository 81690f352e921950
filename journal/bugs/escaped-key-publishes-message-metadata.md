# An escaped key hid the metadata of an encoded answer

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** 2,250 values of `teléfono` were public, while answers such as `[{"from": "Paris", "to":
  "Rome"}]` were dropped.
- **Cause:** The pattern for keys skipped backslashes, and also matched within strings.
- **Fix:** The scan consumes whole string literals, and needs the keys of a message.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_unrelated_dialogue_with_metadata_is_dropped`
