# A round waited for auditors that it could not draw

- **Found by:** a tester who tried to break the fix of K23.
- **How it showed:** With three of eight validators stopped, a round took 110 s instead of 15 s, and merged five updates unreplayed.
- **Cause:** The generator of an audit's draws ended for good when the budget ran out. The new wait raised the budget afterwards.
- **Fix:** Each draw checks the remaining budget.
- **Cost:** None beyond the replays: that round takes 19 s.
- **Test:** `tests/protocol/test_replayed_rounds.py::test_auditors_are_replaced_after_absent_ones_have_used_up_the_first_budget`
