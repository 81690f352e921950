# A hub CSV file published another column

- **Found by:** a review of the code.
- **How it showed:** With trailing delimiters, `text` had the values of `email`. Stray quotes also merged other
  columns into it.
- **Cause:** pandas makes an index of surplus cells, and hub files bypassed the local reader's checks.
- **Fix:** They are downloaded and read like local files. If the card has options that only pandas can apply,
  shifted columns are refused; stray quotes are not checked there.
- **Cost:** The files are downloaded instead of streamed. Rows with too few cells are dropped and reported.
- **Test:** `tests/corpus/test_readers.py::test_hub_csv_publishes_no_other_column`,
  `test_hub_csv_with_options_in_its_card_is_neither_retyped_nor_shifted`
