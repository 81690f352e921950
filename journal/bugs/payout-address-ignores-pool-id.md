# `payout-address` and `leave` signed for another pool

- **Found by:** two testers who did not write the code.
- **How it showed:** Exit code 0 with the URL of a pool to which the key was not bound.
- **Cause:** Only the worker and the validator read `pool-id`.
- **Fix:** Both commands check it before they sign.
- **Cost:** None.
- **Test:** `tests/system/test_worker.py::test_account_commands_refuse_a_pool_to_which_the_key_is_not_bound`
