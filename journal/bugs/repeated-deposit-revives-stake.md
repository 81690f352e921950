# The restore steps revived the stake of a key that had left

- **Found by:** a tester who did not write the code.
- **How it showed:** A key deposited and left after the backup. The operator repeated the deposit, as the manual said, and the stake was active again.
- **Cause:** The manual's step had no exception. The departure is only in the lost log, so the pool cannot tell this from a new deposit.
- **Fix:** The step excludes those deposits. The code is unchanged, so there is no test.
