# A burst of commits moves the commit deadline

- **Found by:** a tester who did not write the code.
- **How it showed:** 900 keys each sent their commit to three nodes at send-by, and the deadlines moved by 13-19 s. With equal
  declarations, 300 keys sufficed in one run of two. All nodes shared four cores and one disk. No commit was lost.
- **Cause:** A commit whose copies outlast `storage_timeout_ms` counts as a fault, and the burst took 10.7 s. Writes of one
  digest also take turns on its lock.
- **Fix:** Concurrent commits with equal declarations share one write; 600 keys then took 0.5 s.
- **Open:** Distinct declarations. Each burst uses up its slots, so the window does close.
- **Failed attempt:** Slow copies were no fault, and each logged timely commit restarted the drain timeout and the wait for the
  close. The commit deadline then stayed in place for 900 keys on three nodes, but the reveal deadline still moved by 8.7 s, and
  87 keys got no receipt. Of 1,500 real clients that committed at send-by while one node was killed, two got `commit_late`.
  With the extension, none did. The likely cause is that a saturated node cannot finish every TLS handshake before the
  deadline, so those commits get no timely stamp. A lost commit is worse than a delay, so this was undone.
- **Test:** `tests/storage/test_repeated_commits.py::test_concurrent_commits_with_equal_declarations_share_their_copies`.
  And `tests/storage/test_commit_bursts.py::test_slow_copies_of_commits_move_no_deadline`, which delays the
  copies in place of a burst.

Version 5 has [replaced this rule](../window-closing.md#expectations-that-changed), and its tests have moved.
