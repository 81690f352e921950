# A burst of commits moves the commit deadline (partly open)

- **Found by:** a tester who did not write the code.
- **How it showed:** 900 keys each sent their commit to three nodes at send-by, and the deadlines moved by 13-19 s. With equal
  declarations, 300 keys sufficed in one run of two. All nodes shared four cores and one disk. No commit was lost.
- **Cause:** A commit whose copies outlast `storage_timeout_ms` counts as a fault, and the burst took 10.7 s. Writes of one
  digest also take turns on its lock.
- **Fix:** Concurrent commits with equal declarations share one write; 600 keys then took 0.5 s.
- **Open:** Distinct declarations; not attempted. Without the extension, commits that a saturated node refuses as `overloaded`
  would be late, and work that outlasts the margin would still delay the reveal window. Each burst uses up its slots.
- **Test:** `tests/storage/test_repeated_commits.py::test_concurrent_commits_with_equal_declarations_share_their_copies`.
  Expected to fail: `tests/storage/test_open_storage_bugs.py::test_slow_copies_of_commits_move_no_deadline`, which delays the
  copies in place of a burst.
