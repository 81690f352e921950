# Stopping a removed node ended `hearthline up`

- **Found by:** a tester who did not write the code.
- **How it showed:** `up` restarted the node, which failed three times, and then stopped the whole pool.
- **Cause:** The supervisor restarted every node that it had started.
- **Fix:** It leaves a storage node or coordinator stopped once `pool.toml` no longer lists it.
- **Cost:** Such a node does not resume an interrupted handover. The removal check has established that other
  copies exist, and repair uses those.
- **Test:** `tests/storage/test_node_changes.py::test_supervisor_restarts_no_removed_node`
