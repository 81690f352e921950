# Payout addresses grew without bound

- **Found by:** a review of the code.
- **How it showed:** Only rates were limited. Anonymous keys could add 172,800 rows a day through each coordinator, and a key with one reward
  864 (calculated). Every row stays in the database, and a snapshot holds them all in memory.
- **Cause:** Settlements of earlier rounds need the history, and workers set an address before they earn.
- **Fix:** Keys without vested pay share 50,000 rows. After 100 changes, a key needs newly vested pay for each, unless a restore has
  revoked its address. Simultaneous requests can exceed a limit by the rate limits' bursts.
- **Failed attempt:** Any ledger entry counted as a reward. A tester who did not write the code showed that a zero update gets one too.
- **Not built:** Deleting old rows, which would lose acknowledged addresses.
- **Cost:** Anyone can use up the shared rows. A new worker then sets its address after its first vested pay, which is carried forward until then.
- **Test:** `tests/coordinator/test_address_limits.py`
