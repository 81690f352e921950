# A lost addition came back with text that a lost job had disclosed

**Found by** [an independent check](../records-check.md): backup, `add-data`, a second job with the added files, one round, a restore of the backup, and `add-data`.

**Cause.** The restore withdrew shared segments only in the restored state. A segment from after the backup was not in it, so `add-data` published it again
and skipped only its first batches. The job had disclosed the same text in another order.

**Fix.** The restore marks the record of every shared segment as withdrawn, and the state follows the records.
An archive that has partly survived keeps the unmarked record, so a later restore from it marks that again.

**Test.** `test_backup_from_before_a_job_reuses_no_text_that_it_disclosed` in `tests/operations/test_shared_job_text.py`.
