# A shrink pauses the pool if the removed coordinators restart during it (open)

- **Found by:** a tester who did not write the code. Release 0.3.0 has it too.
- **How it shows:** In a shrink from five to three, both removed coordinators restart after the first step. After the next step, no coordinator is healthy until the last one restarts too. Nothing is lost.
- **Cause:** A coordinator that a peer does not list cannot rejoin, but its stopped voter stays a member. Two of five voters are left, and a recovery needs equal lists.
- **Fix:** None was attempted; the manual gives the remedy. A refused coordinator could remove its own voter, but that [lowers the quorum](rejoins-shrink-quorum-of-five.md) while others still list five.
- **Test:** `tests/replication/test_recovery.py::test_shrink_continues_after_both_removed_coordinators_restart`, expected to fail.
