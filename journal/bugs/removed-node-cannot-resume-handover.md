# A removed storage node could not restart to finish its handover

- **Found by:** the random fault runs, seed 101002.
- **How it showed:** A node lost power after `remove-storage`, and then exited with "pool.toml has no storage
  node".
- **Cause:** The command deleted the node's address from `pool.toml` before the handover.
- **Fix:** It moves the table to `[[removed_storage]]`, from which the node can start, but which is never logged.
  Adding the name again deletes that table.
- **Rejected:** A copy of the table in the node's data directory. A node that returns with an old or empty disk
  would have the wrong address or none.
- **Cost:** The tables stay until the operator deletes them, and release 0.3.0 refuses a file that has one.
  `hearthline up` still [leaves a removed node stopped](up-exits-after-node-removal.md); `hearthline storage` starts it.
- **Test:** `tests/storage/test_node_changes.py::test_removed_node_resumes_its_handover_after_a_restart`
