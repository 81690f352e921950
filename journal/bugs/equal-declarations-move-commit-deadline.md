# Equal declarations of many keys moved the commit deadline

- **Found by:** a tester who did not write the code.
- **How it showed:** 600 keys committed the same declarations to three nodes, 3 s before the deadline.
- **Cause:** Writes of one digest take turns on its lock. A commit whose copies outlast `storage_timeout_ms` counts as a fault.
- **Fix:** Concurrent commits with equal declarations share one write. The burst now takes 0.5 s.
- **Cost:** None known.
- **Test:** `tests/storage/test_repeated_commits.py::test_concurrent_commits_with_equal_declarations_share_their_copies`
