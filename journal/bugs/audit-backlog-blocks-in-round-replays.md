# A backlog of audits blocked in-round replays

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** With one of three validators paused, the round waited for its whole audit timeout and
  merged false updates.
- **Cause:** An earlier round's replay waited for the next budget while it held the replay lock.
- **Fix:** It takes the budget first.
- **Cost:** None.
- **Test:** `tests/validator/test_replays.py::test_replay_that_waits_for_a_budget_blocks_no_in_round_replay`
