# A repeated restore in a new directory reused batches

**Found by** a tester who did not write the code, after [the fix for a second restore](second-restore-reissues-rounds.md).
With a `pool set` between two restores, 64 of 64 later held-out sequences were already public.

**Cause.** Any entry of the backup's round in `usage-limits.json` marked the directory as the original one, which
knows all later data. A restored pool is still at that round, so `pool set` wrote such an entry, and the second
restore dropped the skip into unknown data.

**Fix.** Only entries that precede every later restore count.

**Cost.** A backup that is taken in a new directory before its first round counts as one without a record of changes.

**Test.** `test_change_in_a_restored_directory_does_not_make_it_the_original_one` in `tests/operations/test_backup_faults.py`.
