# `pool apply` set a lost job's parameters for the restored model

- **Found by:** A review of the journal.
- **How it showed:** After the restore of an earlier job's backup, `pool.toml` still had the lost job's learning rate. Only the manual warned.
- **Cause:** A restore kept an existing `pool.toml` whole.
- **Fix:** The job's record lists what it has set. The restore gives those names the restored values, prints them, and keeps the operator's other
  changes.
- **Test:** `tests/operations/test_restored_jobs.py::test_apply_sets_no_parameter_of_a_lost_job`
