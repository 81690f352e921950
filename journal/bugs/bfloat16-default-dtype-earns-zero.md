# A default dtype of bfloat16 zeroed honest updates

- **Found by:** a tester who did not write the code.
- **How it showed:** 3 of 5 updates got `not_from_shard`.
- **Cause:** The declared row gains were accumulated in the default dtype.
- **Fix:** They use the model's.
- **Cost:** None.
- **Test:** `tests/worker/test_submissions.py::test_row_gains_do_not_depend_on_the_default_dtype`
