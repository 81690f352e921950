# `add-data` forgot `--field` after a withdrawal

- **Found by:** a tester who did not write the code.
- **How it showed:** Corrected files were published with the detected field `text` instead of the selected
  one.
- **Cause:** Withdrawn segments took no part in the inheritance.
- **Fix:** They do.
- **Cost:** After a corrected selection, each addition must name its `--field`.
- **Test:**
  `tests/operations/test_data.py::test_selected_field_applies_to_later_files_also_after_a_withdrawal`
