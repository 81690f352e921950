# A refund in a range export was paid again after a restore

**Found by** a review of the fix for settled refunds. The operator paid a range export of 0.3.0 that included a
refund, and then restored an older backup. `settle --paid-through-round` paid the refund a second time.

**Cause.** The first settlement counted the backup's pending pay as paid, but not its claims to refunds.

**Fix.** It also counts those claims as refunded. The restored pool can have issued the refund before that
command, so the ledger lists the refunds of restored periods, and the first settlement includes them.
Dropping the claims at the restore was rejected: only `settle` learns whether a range was paid.

**Cost.** The export's amounts are unknown, so its keys also lose a refund that no lost round had issued.

**Test.** `test_refund_in_an_export_of_lost_rounds_is_not_paid_again` in
`tests/operations/test_restore_sequences.py`.
