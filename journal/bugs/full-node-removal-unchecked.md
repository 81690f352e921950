# A full node was removed without any check

- **Found by:** a tester who did not write the code.
- **How it showed:** `remove-storage` accepted the only running node, because its disk was full.
- **Cause:** An error from `/healthz` counted as a stopped node.
- **Fix:** `/healthz/details` has the same fields whatever the disk's state, and the check asks it. A removed
  node answers `/healthz` with a full disk, since a handover only reads.
- **Cost:** One more request for each removed node that is unhealthy.
- **Test:**
  `tests/storage/test_node_changes.py::test_removal_of_a_full_node_is_checked_and_its_handover_is_visible`
