# A replacement never finished after an interrupted rejoin

- **Found by:** a tester who did not write the code.
- **How it showed:** All three coordinators ran, one had the complete log, and none served within 90 s.
- **Cause:** The rejoin had removed one voter, and the other was the destroyed coordinator. A recovery could start empty voters only for listed coordinators that were voters, so the source had no quorum.
- **Fix:** The source [restarts as the only member](replaced-coordinator-elects-stale-log.md), so the earlier voters do not matter. A source at a new address also updates its peer URL.
- **Cost:** None beyond that change.
- **Test:** `tests/replication/test_recovery.py::test_destroyed_member_is_replaced_while_another_one_is_a_learner`, `test_source_recovers_at_a_new_address`
