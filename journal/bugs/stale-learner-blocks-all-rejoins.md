# A delayed request added a learner that blocked all rejoins

- **Found by:** a tester who did not write the code.
- **How it showed:** One of five coordinators restarted while the leader's disk hung. After the disk had recovered, the next coordinator to restart was still unhealthy after 45 s.
- **Cause:** The hung member still named itself leader, and got the first request for a learner. It forwarded that after a second attempt had succeeded. etcd allows one learner, and others removed it only while its coordinator was stopped.
- **Fix:** A learner is removed once its attempt has ended. Its URL names the voter that it replaces, and only that voter is removed with it, now also by its own coordinator. Requests go to the leader of the highest term.
- **Other options:** If a coordinator removed such a learner alone, it could release the lock while a peer that cannot reach it removes its voter. If it restarted instead, a pool with two other faults would stop.
- **Cost:** A rejoin that read an outdated member list is repeated. Not measured.
- **Test:** `tests/replication/test_supervisor.py::test_learner_of_an_earlier_attempt_neither_blocks_a_rejoin_nor_costs_a_voter`
