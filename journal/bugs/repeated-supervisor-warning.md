# A coordinator that could not rejoin logged several warnings per second

- **Found by:** a tester who did not write the code, as a lead. Random fault seed 101002 showed it.
- **How it showed:** With a failing disk, "the etcd member is stopped" appeared about six times a second.
- **Cause:** Only equal messages were suppressed, and each named another temporary file.
- **Wrong guess:** That a refusal by the peers, for an unlisted address or an old cluster, repeats too. The tests of those
  cases log at most eight such warnings per coordinator.
- **Fix:** Errors of the operating system are compared without their file name.
- **Cost:** None.
- **Test:** `tests/replication/test_recovery.py::test_repeated_write_error_is_logged_once`
