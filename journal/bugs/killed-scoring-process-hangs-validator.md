# A scoring process that was killed inside its result hung the validator

- **Found by:** a tester who did not write the code.
- **How it showed:** No round became final in 60 s, and nothing was logged.
- **Cause:** `ProcessPoolExecutor` keeps the write end of its result pipe open, so the rest of a partial result
  never comes, and neither does an end of file.
- **Fix:** The validator starts the child itself and closes the child's ends of both pipes.
- **Cost:** None expected; not measured.
- **Test:** `tests/validator/test_executors.py::test_child_that_dies_inside_its_result_is_replaced`
