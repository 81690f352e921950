# Stray quotes published a column with a known name

- **Found by:** a tester who did not write the code.
- **How it showed:** With the columns `text` and `context`, over 400 values of `context` became public.
- **Cause:** The first fix took the columns that any layout may read for the published ones.
- **Fix:** The reader only marks an ambiguous row. The converter, which knows the layout, drops it unless all its
  columns are published.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_stray_quotes_publish_no_column_of_another_layout`
