# An interrupted job kept held-out text that an addition disclosed meanwhile

**Found by** [an independent check](../records-check.md): in a pool without unused batches, `add-data` and then `start-job` with the same files are interrupted.
The addition is completed, rounds use it, and `start-job` is repeated.

**Cause.** The job's record listed the private batches that it relies on only for logged segments. The pending one had no count, so the record still seemed valid.

**Fix.** It lists those of pending segments too, and the repetition builds the job again.

**Test.** `test_interrupted_job_reuses_no_text_of_an_addition_that_was_completed_since` in `tests/operations/test_shared_job_text.py`.
