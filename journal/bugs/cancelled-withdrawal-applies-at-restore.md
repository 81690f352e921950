# A restore applied a `withdraw-data` that was never logged

**Found by** a fault test that dropped the command's write request and interrupted it. Rounds went on training on the segment. After a later
backup and restore, held-out data fell from 247 rounds to 0.

**Cause.** The command marked the segment's record as withdrawn before it logged the entry, so that a restore would not miss a withdrawal.
The restore applied every such mark.

**Fix.** The record is marked after the entry. A restore from the archive takes withdrawals only from the archived state. The restore of a
backup ignores a mark that the backup has too, because its database then shows whether the entry was logged; that covers the marks of earlier releases.

**Test.** `test_restore_does_not_apply_a_cancelled_withdrawal` in `tests/operations/test_data.py`.
