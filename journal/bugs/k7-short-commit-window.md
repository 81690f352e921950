# Outages made commits late

- **Found by:** a review of the code; a tester then reproduced it.
- **How it showed:** In a commit window of 4 s, a storage outage of 8 s extended only the reveal window.
- **Cause:** Nodes counted as down only after the deadline. Log gaps were judged one at a time. Workers planned their
  commit after send-by in windows under 150 s.
- **Fix:** The commit deadline needs [confirmation](k5-outage-after-send-by.md). Log gaps after send-by are added up,
  once. A worker reserves `failover_ms`, up to a quarter of the window.
- **Cost:** Up to 2.6 s less training in windows under 150 s. [The run that lost 17%](../confirmed-deadlines.md) is
  discussed separately.
- **Test:**
  `tests/protocol/test_confirmed_windows.py::test_commit_counts_after_a_storage_outage_that_began_at_the_deadline`,
  `test_consecutive_log_gaps_move_no_deadline_and_lose_no_stamped_commit`,
  `tests/worker/test_timing.py::test_commit_is_due_by_the_send_by_time`

Version 5 has [replaced this rule](../window-closing.md#expectations-that-changed). The tests above are those of the new rule.
