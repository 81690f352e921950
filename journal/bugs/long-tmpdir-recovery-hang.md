# With a long `TMPDIR`, a recovery hung without a message

- **Found by:** a tester who did not write the code.
- **How it showed:** No coordinator was healthy 60 s after a restart of all.
- **Cause:** The absolute path of the Unix socket through which a stopped member is inspected exceeded 107 bytes.
- **Fix:** On Linux, the supervisor connects through `/proc/PID/cwd` of that etcd process. Other systems still use the absolute path.
- **Cost:** None.
- **Test:** `tests/replication/test_recovery.py::test_directory_is_inspected_with_a_long_tmpdir`
