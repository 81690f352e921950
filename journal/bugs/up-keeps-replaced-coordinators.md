# `up` kept the addresses of replaced coordinators

- **Found by:** Replacing all three coordinators of a running pool with joined ones, by the manual.
- **How it showed:** Rounds continued, but `up` printed "waiting for a quorum of coordinators", and then nothing. It would have restarted a validator or worker with only the dead addresses.
- **Cause:** The supervisor read `pool.toml` once, and a restart reused the node's first arguments.
- **Fix:** It reads the file for each health check, and gives a restarted validator or worker the current addresses.
- **Test:** `tests/storage/test_node_changes.py::test_supervisor_follows_replaced_coordinators`.
