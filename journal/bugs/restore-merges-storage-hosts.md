# A restore into a new directory merged machines behind one host name

- **Found by:** a tester who did not write the code.
- **How it showed:** Two nodes that were added with different values of `--host` counted as one host afterwards, so blobs had fewer copies.
- **Cause:** The log names only shared hosts, and the restore took the others from the URLs.
- **Fix:** If the URLs would group the nodes otherwise than the log, each node that is alone gets its own name as `host`.
- **Test:** `tests/operations/test_restored_directory.py::test_machines_behind_one_host_name_stay_separate_hosts`
