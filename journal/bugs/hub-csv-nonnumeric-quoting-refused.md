# A hub CSV file with `quoting: 2` could not be read

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** `init` failed with the text of a TypeError. Replacing pandas introduced this.
- **Cause:** In that mode, `csv.reader` returns floats.
- **Fix:** Only `QUOTE_NONE` is passed on. A declared UTF-16 byte order, and blank lines before a replaced
  header, are handled too.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_short_rows_of_a_hub_csv_publish_no_other_column`
