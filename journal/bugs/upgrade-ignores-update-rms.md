# The upgrade from 0.1.0 ignored `--set update_rms`

**Found by** a tester who did not write the code. The pool got the tuned 0.000488 instead of 0.0001.

**Cause.** The list of settings that override tuning lacked this one of the four.

**Fix.** It has all four.

**Cost.** None.

**Test.** `test_upgrade_of_a_restored_backup_keeps_lost_payments_and_honors_update_rms` in
`tests/operations/test_compatibility.py`.
