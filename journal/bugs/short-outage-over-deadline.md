# A short outage over a deadline moves nothing (open)

- **Found by:** a tester who did not write the code.
- **How it showed:** Two of three storage nodes were paused for 2.3 s, from 2 s before the commit deadline. Commits sent
  then, after send-by, got `commit_late`.
- **Cause:** A silence below `storage_timeout_ms` is no outage, nor is a log gap as short as a failover.
- **Fix:** None. Heartbeats can be that late after the loss of the leader, so a lower threshold would let a minority
  move deadlines. A stamp for commits, as reveals have, was not tried.
- **Test:** `tests/protocol/test_confirmed_windows.py::test_commit_counts_after_a_majority_was_silent_for_the_last_two_seconds`,
  which is expected to fail.
