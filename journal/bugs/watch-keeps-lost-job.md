# After a restore, `watch --evaluate` used a lost job's base model

- **Found by:** a tester who did not write the code.
- **How it showed:** A restore lost job 2, and the next job got that number. A running `watch` measured its adapters on the former base model.
- **Cause:** The follower and the evaluator compared job numbers.
- **Fix:** Both compare the jobs. The follower fetches the job of each new model, because it need not see a gap in the round numbers.
- **Cost:** Two small requests per model.
- **Test:** `tests/operations/test_watch.py::test_follower_fetches_the_job_that_has_a_lost_jobs_number`, `test_evaluator_loads_the_job_that_has_a_lost_jobs_number`
