# `pool rebuild` needed the outputs of an ended job

- **Found by:** a tester who did not write the code, by reading.
- **How it showed:** The test below reproduced it: the search for an intact round continued into the previous job, whose velocity no backup has.
- **Cause:** It ignored that a job starts from its own initial model.
- **Fix:** The search ends at the job's first round.
- **Test:** `tests/operations/test_restored_jobs.py::test_rebuild_needs_no_output_of_an_ended_job`
