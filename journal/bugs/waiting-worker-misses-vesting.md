# A waiting worker missed a round's vesting

- **Found by:** a tester who did not write the code.
- **How it showed:** A worker restarted after the commit phase, and no further round opened. It logged no vesting, and its metric was 0 beside 27,982,924 in the ledger.
- **Cause:** While it waited for an opening, it read its account again only after a restore.
- **Fix:** It also does so when a round becomes final whose statement it did not get.
- **Cost:** That request comes one round earlier.
- **Test:** `tests/worker/test_earnings.py::test_round_without_a_statement_is_read_from_the_account`
