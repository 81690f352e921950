# A shrink paused the pool if the removed coordinators restarted during it

- **Found by:** a tester who did not write the code. Release 0.3.0 has it too.
- **How it showed:** In a shrink from five to three, both removed coordinators restarted after the first step. After the next step, no coordinator was healthy until the last one restarted too. Nothing was lost.
- **Cause:** A coordinator that a peer did not list could not rejoin, but its stopped voter stayed a member. Two of five voters were left, and a recovery needs equal lists.
- **Fix:** Such a coordinator may replace its own member while the cluster still has one, which restores the state before its restart. It still cannot add a member, or join if a peer lists its name at another address. The rules for quorums and recoveries are unchanged.
- **Other option:** A refused coordinator could remove its own voter, but that [lowers the quorum](rejoins-shrink-quorum-of-five.md) while others still list five.
- **Cost:** One more request in such a rejoin. If both removed coordinators stay down, the next restart still stops a majority of five, as the manual says.
- **Test:** `tests/replication/test_recovery.py::test_shrink_continues_after_both_removed_coordinators_restart`, and the next test, which interrupts their rejoins.
- **Follow-up:** A second tester restarted a removed and a remaining coordinator together. The latter cannot ask an unlisted supervisor, and removed its learner after 0.4 s, even if it had been promoted. It now waits 4 s and reads the members again (`test_membership.py`). A slower join is still removed.
