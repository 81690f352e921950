# Trailing delimiters hid stray quotes

- **Found by:** a tester who did not write the code.
- **How it showed:** Over 400 values of an unselected column became public.
- **Cause:** Only lines with exactly the header's delimiters counted as rows.
- **Fix:** Lines with the parsed row's trailing delimiters count too.
- **Failed attempts and wrong guesses:** Counting every line with more delimiters was rejected: it would drop most
  quoted prose of several paragraphs.
- **Cost:** Merged lines that mostly have further unquoted commas are still not recognized.
- **Test:** `tests/corpus/test_readers.py::test_stray_quotes_are_noticed_despite_trailing_delimiters`
