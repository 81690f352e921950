# A short outage over a deadline made messages late

- **Found by:** a tester who did not write the code.
- **How it showed:** Two of three storage nodes were paused for 2.3 s, from 2 s before the commit deadline. Commits sent
  then, after send-by, got `commit_late`. So did a commit during a pause of the only coordinator.
- **Cause:** A silence below `storage_timeout_ms` was no outage. A commit had to be logged by the deadline, and a log gap
  as short as a failover moves nothing.
- **Fix:** Over a deadline, half of that timeout is an outage: a node reports its own pause, and the log sees a silence
  unless it has just stalled itself. A commit is stamped on arrival, like a reveal, so a log gap needs no extension.
- **Wrong guess:** That a lower threshold must let the loss of a coordinator move deadlines. One of three was paused
  0.1-2.5 s before the deadline in 36 rounds, 21 times the writer, and none moved.
- **Cost:** A node that has just failed delays the close of the commits by up to 1.25 s. A storage fault under 1.5 s, or a
  cut under 5 s from the last 0.75 s on, cannot be told from late heartbeats. It loses only what was sent after send-by and
  reached no node in time.
- **Test:** `tests/protocol/test_confirmed_windows.py::test_commit_counts_after_a_majority_was_silent_for_the_last_two_seconds`,
  `tests/storage/test_short_outages.py`
