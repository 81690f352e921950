# Interrupted rejoins let two of five coordinators finalize rounds

- **Found by:** a tester who did not write the code.
- **How it showed:** Two coordinators crashed while they rejoined, and a third stopped. The other two finalized paid rounds, which the loss of their disks erased without a message.
- **Cause:** Each rejoin first removed its voter, and nothing bounded how many were missing. The quorum of three voters is two.
- **Fix:** A rejoin adds its learner first. etcd allows only one, so that is a lock. If the removal of its voter would then lower the quorum, it first adds a voter that never runs; the missing coordinator replaces that one when it returns. Whoever removes another coordinator's learner completes that coordinator's removal first, so a delayed request cannot remove a second voter.
- **Other options and wrong guesses:** Refusing the second rejoin, or closing the log below four voters, would have kept a healthy coordinator out or stopped a pool with a working majority. While rewriting the recovery I had noticed this case and wrongly judged it to be outside the fault model.
- **Cost:** With three of five down, the pool now always waits.
- **Test:** `tests/replication/test_recovery.py::test_interrupted_rejoins_do_not_let_a_minority_acknowledge_writes`
