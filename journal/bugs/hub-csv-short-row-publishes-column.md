# A hub CSV file with a card option published another column

- **Found by:** a tester who did not write the code.
- **How it showed:** With `encoding: utf-8` in the card and unquoted line breaks in `text`, about 155 values
  of `email` were public.
- **Cause:** Any option selected pandas, which pads short rows.
- **Fix:** All hub CSV files go through the local reader, which takes the card's dialect, encoding, names and
  skipped lines.
- **Failed attempts and wrong guesses:** An earlier fix kept pandas and refused only rows with surplus cells.
- **Cost:** Cards with other options that change rows, such as `comment` or `usecols`, are refused.
- **Test:** `tests/corpus/test_readers.py::test_short_rows_of_a_hub_csv_publish_no_other_column`
