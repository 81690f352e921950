# A backlog of audits blocked in-round replays

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** With one of three validators paused, the round waited for its whole audit timeout and
  merged false updates.
- **Cause:** Earlier audits spent the replays that had been added for the in-round audits. Also, an earlier
  round's replay waited for the next budget while it held the validator's replay lock.
- **Fix:** In-round audits draw from a separate budget. A validator takes its budget before the lock.
- **Failed attempts and wrong guesses:** With only the lock fixed, the tester's case still failed.
- **Cost:** None.
- **Test:**
  `tests/protocol/test_audits.py::test_earlier_audits_cannot_take_the_replacement_of_an_in_round_auditor`,
  `tests/validator/test_replays.py::test_replay_that_waits_for_a_budget_blocks_no_in_round_replay`
