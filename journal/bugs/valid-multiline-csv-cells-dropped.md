# Valid multi-line CSV cells were dropped

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** All 400 cells with code or numbers such as 1,200 were dropped. The wider check for merged
  rows introduced this.
- **Cause:** One row cannot show whether its quotes are syntax.
- **Fix:** The wider check does not apply to a file that quotes delimiters in several rows and has no row with
  surplus cells.
- **Cost:** A second pass over such a file. Two spans of stray quotes also pass as cells, if only lines within them have
  surplus commas. The file that showed this equals `csv.writer`'s output for those cells byte for byte, so no reader can
  tell them apart. One surplus comma outside the spans makes the check apply.
- **Test:** `tests/corpus/test_readers.py::test_cells_that_a_csv_writer_quoted_are_no_merged_rows`
