# A restore ignored a change that followed an earlier restore

**Found by** a tester who did not write the code, as a lead. An older backup was restored, `gradient_batch_count` was
raised before the next round, and then a newer backup was restored. It reused held-out batches.

**Cause.** The change was recorded under the older backup's round, and a restore read only the entries of its own
backup's round or later.

**Fix.** It reads every entry from the first such one on, in the order of the file.

**Cost.** None.

**Test.** `test_restore_counts_a_change_after_the_restore_of_an_older_backup` in
`tests/operations/test_restore_sequences.py`.
