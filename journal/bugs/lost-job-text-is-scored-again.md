# After the loss of a later job's records, a restored pool scores on text that the job disclosed

- **Found by:** a tester who did not write the code.
- **How it showed:** A backup of job 1 was restored into a new directory. 9-11 of its next 624 held-out sequences had been served by the lost job 2.
- **Cause:** The default restore skipped 65 batches per round from the start of each segment. A job discloses shared text in its own order.
- **Fix:** A restore that loses rounds, outside the directory from which the backup was taken, skips every batch of every known segment. The operator's own directory has the job's record, which withdraws the shared segments as before.
  `--keep-held-out` now also states that no job was started.
- **What failed:** Skipping everything in every directory. It is simpler, and covers an outdated copy of the directory, but it ended the training of every large pool that restores as the manual says.
  The next attempt trusted any directory with `genesis.json`, and a second tester scored on public text in an older copy. A backup now stamps its directory with an inode and a change time, which no copy keeps.
- **Cost:** After a restore into another directory, or with only backups of earlier releases, training needs new data or `reuse_held_out`.
- **Test:** `test_restore_without_the_records_of_lost_jobs_scores_on_no_earlier_text` in `tests/operations/test_shared_job_text.py`.
