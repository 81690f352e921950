# After `restore --keep-held-out`, a repeated `start-job` scores on the batches that the lost job disclosed

- **Found by:** a tester who did not write the code.
- **How it showed:** `start-job` had refitted `gradient_batch_count` from 1 to 16. After the restore, 80-96 of the job's next 144 held-out sequences had been served.
- **Cause:** The restore skipped the backup's two batches for each lost round.
- **Fix:** If the directory has the record of a job that the restored state lacks, each lost round counts with that job's batches, if they are more.
- **Test:** `tests/operations/test_shared_job_text.py::test_lost_job_may_have_raised_the_batches_of_a_round`.
