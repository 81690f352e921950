# A date in a tool call crashed `init`

- **Found by:** a tester who did not write the code.
- **How it showed:** A traceback from `json.dumps`.
- **Cause:** Parquet has types that JSON lacks.
- **Fix:** Such a call or tool invalidates its record, with the row and the type. A value without a Python
  equivalent invalidates a record only if its field is used.
- **Cost:** Those records are not trained on: the original text of the date is lost.
- **Test:** `tests/corpus/test_chat.py::test_parquet_date_in_a_tool_call_is_refused_with_its_row`
