# A removed storage node cannot restart to finish its handover (open)

- **Found by:** the random fault runs, seed 101002.
- **How it showed:** A node lost power after `remove-storage`, and then exited with "pool.toml has no storage
  node".
- **Cause:** The command deletes the node's address from `pool.toml` before the handover. A machine with its
  own copy of that file is not affected.
- **Fix:** Not attempted yet.
- **Test:** Expected to fail:
  `tests/storage/test_open_storage_bugs.py::test_removed_node_resumes_its_handover_after_a_restart`
