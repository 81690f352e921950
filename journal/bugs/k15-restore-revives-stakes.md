# A restore revived stakes that had been returned or slashed

**Found by** a review of the code. A validator left after the backup, and the operator returned its stake. After a
restore, it was drawn again, and a second `leave` showed the whole stake as free. A slash was undone likewise.

**Cause.** Only the lost log knew of the `leave` or the slash, and the restore trusted the backup's stakes.

**Fix.** A restore makes each stake that can have changed a retired stake of 0, and keeps the backup's value beside
it. That includes a retired key in the backup's open round, which can still have been slashed.
`pool confirm-stakes` reinstates the keys that the operator names. A program that returns `amount` at
`release_round` therefore returns nothing by default. Exempt are a planned move, and keys whose private key is in
the backup: those stakes are the operator's own. An unconfirmed stake still counts in the quorum check of a new key;
at first it did not, which a tester noticed.

| Rejected option | Why |
|---|---|
| Pause the pool and ask the operator to retire the keys (the first fix) | The retirement itself shows the stake as free a second time. |
| Record retirements in the pool directory | A `leave` and a slash never pass through it. |
| Let each validator sign that it still has its stake | A validator that has left gains by lying. |

**Cost.** One more command after a restore, and a new log entry. The ledger does not learn the remainder of a
stake that a lost round slashed; the operator returns it from their own records.

**Test.** `test_restore_keeps_a_later_retirement` and the two tests after it in
`tests/operations/test_restore_sequences.py`.
