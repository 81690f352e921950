# One of three coordinators became the only voter

- **Found by:** a tester who did not write the code.
- **How it showed:** After both followers' etcd processes were killed, one coordinator finalized paid rounds alone, and the loss of its disk erased them.
- **Cause:** Each follower left an uncommitted removal of its voter in the leader's log, and two recoveries committed one each.
- **Fix:** A [recovery](replaced-coordinator-elects-stale-log.md) opens the log only with enough voters, and a [rejoin](rejoins-shrink-quorum-of-five.md) proposes a removal only after a quorum has committed its learner. During a recovery, an unreachable learner is not removed, since it may just have been promoted.
- **Other options and wrong guesses:** The trigger is a race, so the test failed in only one of three runs on the old code.
- **Cost:** A coordinator that fails while it is the learner of a recovery delays that recovery until it returns.
- **Test:** `tests/replication/test_recovery.py::test_one_of_three_is_no_quorum_after_the_members_of_both_followers_crash`
