# A replaced coordinator elected its stale log

- **Found by:** a tester who did not write the code.
- **How it showed:** After the documented replacement of an unreachable coordinator, `/v1/rounds` lacked two final, paid rounds, and the two coordinators that had them exited at every start.
- **Cause:** A recovery started empty voters under the old member IDs, on the assumption that they are no quorum. An unlisted member that still runs is a voter too, and an empty voter grants any vote.
- **Fix:** A recovery has no election and no empty voter. The source appends one record to its write-ahead log that marks every entry as committed, and restarts with `--force-new-cluster`, which removes all other members for good. The others join as learners. The log stays closed, and they keep their old directories, until a quorum is larger than any minority of the coordinators: two voters of three, four of five. If unlisted and erased voters together were a quorum, as they can be in a shrink, the recovery waits for the operator.
- **Other options and wrong guesses:** `--force-new-cluster` was [rejected earlier](../etcd-recovery.md) because it drops entries after the saved commit index; the extra record removes that objection. A certificate authority per address would have kept the old member away from empty voters, but would not have fixed the [stuck replacement](replacement-stuck-after-interrupted-rejoin.md); it was not built. The first test passed on the old code: a paused member finds up to 512 entries in its sockets when it resumes, so 160 appends did not make it stale.
- **Cost:** The supervisor now writes one record of etcd's log format, which it only read before. A recovery is slower, because learners join one at a time. Seconds from a restart of all to the first append, alternately on the same directories, with etcd 3.4.16 on four overloaded cores: three coordinators 2.9, 1.1, 5.7 before and 3.9, 3.2, 5.9 after; five coordinators 2.9, 10.0, 4.9 before and 7.7, 26.7, 31.2 after. The times rose with the number of earlier recoveries, probably because each learner replays their membership changes.
- **Test:** `tests/replication/test_recovery.py::test_replaced_member_that_still_runs_cannot_elect_its_stale_log`, `test_shrink_waits_if_only_unlisted_members_have_acknowledged_writes`, `test_recovery_acknowledges_and_deletes_nothing_while_the_source_is_the_only_voter`. `tests/replication` also passed on etcd 3.5.16, and its random faults on 60 seeds with 3.4.16.
