# A table named `.txt` was published whole beside a record file

- **Found by:** a tester who did not write the code.
- **How it showed:** `init --field body` published over 1,000 of its 1,500 email addresses.
- **Cause:** The guard exempted `.txt` files once any source had records.
- **Fix:** The exemption is gone ([the same fix](add-data-publishes-unselected-columns.md)).
- **Cost:** Text files beside `--field` need `--text-unit`.
- **Test:** `tests/corpus/test_readers.py::test_table_with_a_text_suffix_is_refused_beside_records`
