# The restore steps revived the stake of a key that had left

- **Found by:** a tester who did not write the code.
- **How it showed:** A key deposited and left after the backup. The operator repeated the deposit, as the manual said, and the stake was active again.
- **Cause:** The manual's step had no exception. The departure is only in the lost log, so the pool cannot tell this from a new deposit.
- **First fix:** The step excluded those deposits, and the code was unchanged.
- **Fix:** The [operator's record](../operator-record.md) has each deposit, and each ended stake that a command has seen. The restore repeats both, so a
  repeated deposit changes nothing, and `confirm-stakes` reinstates an ended stake as ended. Without that directory, the operator must still omit the key.
- **Test:** `tests/operations/test_restore_sources.py::test_no_step_after_a_restore_revives_a_returned_stake`
