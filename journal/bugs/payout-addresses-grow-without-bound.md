# Payout addresses grew without bound

- **Found by:** a review of the code.
- **How it showed:** Only rates were limited. Anonymous keys could add 172,800 rows a day through each coordinator, and a key with one reward
  864 (calculated). Every row stays in the database, and a snapshot holds them all in memory.
- **Cause:** Settlements of earlier rounds need the history, and workers set an address before they earn.
- **Fix:** Keys without a ledger entry share 50,000 rows. After 100 changes, a key needs a new ledger entry for each, unless a restore has
  revoked its address. Simultaneous requests can exceed a limit by the rate limits' bursts.
- **Not built:** Deleting old rows, which would lose acknowledged addresses.
- **Cost:** Anyone can use up the shared rows. A new worker then sets its address after its first reward, which is carried forward until then.
- **Test:** `tests/coordinator/test_address_limits.py`
