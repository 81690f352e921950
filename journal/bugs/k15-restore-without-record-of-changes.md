# A restore without `usage-limits.json` reused held-out batches

**Found by** a review of the code. After `gradient_batch_count` had been raised from 1 to 16, a restore that lacked
the file skipped 2 batches per lost round instead of 17. It printed a warning and exited with 0.

**Cause.** The restore took the backup's parameters and data as a bound of what lost rounds had used. A withdrawal,
a shorter commit window or the restore of another backup breaks that bound too.

**Fix.** Such a restore is refused until the operator chooses. `--keep-held-out` states that none of these
happened. `--discard-held-out` counts every known batch as used, and 65 per lost round, the most that any
parameters allow, of the data that is added next. It takes the last round only from running storage nodes or from
`--last-opened-round`. The upgrade from 0.1.0 now records its parameters too.

Always skipping 65 batches per round was rejected: it does not cover a withdrawal, which jumps to the next
segment, or an earlier restore, whose skip has no bound in rounds that the backup lacks.

**An outdated copy of the file** was still trusted. It has the same bytes as the current file of a pool that was never changed,
so no restore could tell them apart. Release 0.5.0 deletes the file: the [log archive](../log-archive.md) has the changes, and without it a
restore assumes the worst. Its test is `test_restore_with_an_outdated_record_of_changes_reuses_no_batch`.

**Cost.** A restore into an empty directory, or of a 0.1.0 backup, needs one more option.

**Test.** `test_restore_without_the_record_of_changes_reuses_no_batch` in
`tests/operations/test_restore_sequences.py`.
