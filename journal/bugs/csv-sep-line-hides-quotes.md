# Excel's `sep=` line misled the check for stray quotes

- **Found by:** a review of the code.
- **How it showed:** A valid cell of two lines was dropped.
- **Cause:** Delimiters were counted in that line.
- **Fix:** They are counted in the header.
- **Cost:** None.
- **Test:** `tests/corpus/test_readers.py::test_delimiters_are_counted_in_the_header_after_a_sep_line`
