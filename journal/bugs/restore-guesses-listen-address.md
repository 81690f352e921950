# A restore into a new directory silently guessed an added storage node's `listen`

- **Found by:** a tester who did not write the code, by reading it.
- **How it showed:** The restored `pool.toml` had the port of the node's URL, which is wrong behind a proxy.
- **Cause:** The archive has the `pool.toml` with which a coordinator started, and the log has no bind addresses.
- **Fix:** The restore names those nodes. A node on another machine keeps its own file.
- **Test:** `tests/operations/test_restored_directory.py::test_restore_names_a_node_whose_listen_address_is_lost`
