# One host halted the pool: it lost a link, and then crashed

- **Found by:** a tester who did not write the code.
- **How it showed:** The leader lost its link to a follower for 25 s and crashed. The two connected followers did not serve within 60 s.
- **Cause:** The follower's supervisor stopped its voter because another member had a quorum, but could not rejoin without the leader.
- **Fix:** Beside a quorum, a member is stopped only if the leader is reachable and the member does not serve the leader's member list: it is hung, a learner, or has missed a change. The followers then served 0.9 s after the crash (one run).
- **Other options and wrong guesses:** Requiring only a reachable leader is not enough: if just the etcd peer port is cut, the new learner never catches up. The test cuts only that port.
- **Cost:** Two requests every 14 s while a link is cut.
- **Test:** `tests/replication/test_links.py::test_voter_without_a_link_to_the_leader_votes_after_the_leader_crashes`
