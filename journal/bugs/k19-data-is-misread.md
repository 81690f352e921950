# K19: stray quotes, NaN and label 0

- **Found by:** a review of the code.
- **How it showed:** Stray quotes in a comma-separated file put other columns into the text. NaN in an
  unselected field refused a JSON array. Completions with `label` 0 were trained on.
- **Cause:** The check for merged rows covered only tabs and pipes. Arrays had a stricter parser than lines.
  Label 0 only produced a note.
- **Fix:** The check covers every table with an unselected column. Arrays use the parser of the lines. Label 0
  is an error, unless that field is selected.
- **Cost:** Some valid cells of several lines are dropped and reported. A class label with 0 must be renamed.
- **Test:** `tests/corpus/test_readers.py::test_stray_quotes_publish_no_other_column`,
  `test_non_finite_number_in_an_unselected_field_has_no_effect`,
  `test_label_0_is_ambiguous_unless_it_is_the_answer`
