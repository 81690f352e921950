# `rewards` showed a zero payout as accepted

- **Found by:** a tester who did not write the code.
- **How it showed:** A reward that rounded to 0 had no reason.
- **Cause:** The command showed only the record's `zero_reason`.
- **Fix:** It prints and explains `no_payout`, like the worker.
- **Cost:** None.
- **Test:** `tests/cli/test_rewards.py`
