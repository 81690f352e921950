# A test expected two empty rounds to differ

- **Found by:** one full run of the suite.
- **How it showed:** A pool lost all disks and started again. The restore of its backup took the new archive as complete, although the test expected a refusal.
- **Cause:** The restore recognizes such a fork by a round that differs from the backup's. The backup had one empty round, and the new pool repeated it to the millisecond.
  Its final rounds thus continued the backup, and the restore compares nothing else. The README lists that limit.
- **Fix:** The test's pool first logs a vetted key, which a restart cannot repeat. Its assertions are unchanged.
- **Test:** `test_restarted_storage_node_does_not_bound_the_lost_rounds` in `tests/operations/test_backup_faults.py`.
