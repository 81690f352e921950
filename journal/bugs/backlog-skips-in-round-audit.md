# Earlier audits took the budget of the in-round audits

- **Found by:** a tester who did not write the code.
- **How it showed:** After a larger round, a covered round replayed nothing and merged a false update.
- **Cause:** The budget was spent before the number of commitments was known.
- **Fix:** In version 4, in-round audits have a budget of their own.
- **Failed attempts and wrong guesses:** Always reserving three quarters would cut the audits of a large pool
  to a quarter.
- **Cost:** Such a round can cost a validator a second budget of replays.
- **Test:** `tests/protocol/test_audits.py::test_audits_of_earlier_rounds_leave_the_in_round_audits`
