# A backup's restore silently drops a recorded deposit that the backup's rules refuse

- **Found by:** a tester who did not write the code, in the new record of the operator's commands.
- **How it showed:** `minimum_stake` was lowered after the backup. A deposit below the old minimum had no stake after the restore, and was not named.
- **Cause:** The restore applied each recorded deposit under the backup's state, and ignored its refusal.
- **Fix:** Recorded deposits are applied without the minimum, and imply the confirmation that they needed.
- **Test:** `tests/operations/test_restore_sources.py::test_recorded_deposits_are_restored_despite_lost_parameters_and_confirmations`.
