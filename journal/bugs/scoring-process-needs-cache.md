# A scoring process was not replaced after the cache was cleaned

- **Found by:** a tester who did not write the code.
- **How it showed:** The validator exited with advice about memory.
- **Cause:** The base model was fetched only at the start.
- **Fix:** It is fetched again before a replacement starts.
- **Cost:** None.
- **Test:** `tests/validator/test_executors.py::test_replacement_of_a_child_fetches_the_deleted_base_model`
