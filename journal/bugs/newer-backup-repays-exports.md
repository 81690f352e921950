# A newer backup paid exported rounds again

- **Found by:** a tester who did not write the code.
- **How it showed:** A range export had paid the rounds of backups A and B. After restoring A, settling, and restoring B, `settle` paid
  the rounds between them again: 5,806,711,295 in all, of 4,266,368,671 awarded.
- **Cause:** For a lost last round, settlement 1 lists only the awards of A, and the restore marked only those as paid.
- **Fix:** The restore computes the exported amounts from its own backup, and stores the difference as a negative write-off, which
  coordinators already replicate. The settlements then no longer sum to all payments, so any restored pool with recorded exports
  compares `spent_amount` with its budget.
- **Cost:** As for the first restore, B's pending pay counts as paid if the export's last round is lost.
- **Test:** `test_newer_backup_does_not_repeat_exported_rounds` in `tests/operations/test_restore_sequences.py`
