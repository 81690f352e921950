# A restore paid a settled refund again

**Found by** a tester who did not write the code. Settlements paid 1,209,271,713 for one round with a
`round_reward` of 1,000,000,000.

**Cause.** A restore wrote off whatever a key was paid beyond its awards in the backup, as pay for lost
rounds. A refund is not such pay: its claim is in the backup, so the restored pool issued it again.

**Fix.** The write-off also counts toward the key's refunds from the backup's periods. The record's
`refund_inputs` lists these amounts, so `verify` still recomputes each refund.

| Rejected option | Why |
|---|---|
| Drop all claims at a restore | Loses refunds that were never paid. |
| Leave the amount in `paid` | If no refund comes, it is taken from the key's later awards. |
| Lower the claim's shortfall | Refunds are proportional, so the rest of the claim still gets a share. |

**Cost.** A settlement does not say which part was a refund. A key that was paid for lost awards can therefore
lose a refund of up to that amount.

**Test.** `test_refund_of_a_lost_round_is_paid_exactly_once` and `test_random_sequence` in
`tests/operations/test_restore_sequences.py`.
