# A coordinator with a failed disk starved the rejoin of a healthy one

- **Found by:** a tester who did not write the code.
- **How it showed:** With one read-only disk among five, another coordinator was not healthy 25 to 60 s after 3 of 9 restarts.
- **Cause:** The faulty one registered a learner six times a second. It failed before etcd started, which did not count toward its backoff.
- **Fix:** A supervisor writes a file before it registers a learner, and every registration counts toward the backoff.
- **Cost:** One durable write per attempt to join; not measured.
- **Test:** `tests/replication/test_recovery.py::test_coordinator_whose_disk_fails_registers_no_learner`
