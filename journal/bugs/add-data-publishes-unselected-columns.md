# `add-data` published every column of a table

- **Found by:** a tester who did not write the code.
- **How it showed:** With an inherited `--field`, a table named `.txt` was published whole: 2,692 private
  values in one run.
- **Cause:** Files were listed before the options were inherited. The guard also exempted `.txt` files beside
  record files.
- **Fix:** Files are listed with the inherited fields, and only an explicit `--text-unit` confirms plain text.
  The exemption is gone. Without `--field`, a text file whose first line has a detected column name is refused
  too.
- **Failed attempts and wrong guesses:** Inheriting all options first would not do: every segment stores a
  `text_unit`, which counts as the confirmation.
- **Cost:** Text files beside `--field` need `--text-unit`.
- **Test:**
  `tests/operations/test_data.py::test_selected_field_applies_to_later_files_also_after_a_withdrawal`,
  `tests/corpus/test_readers.py::test_table_with_a_text_suffix_is_refused_beside_records`
