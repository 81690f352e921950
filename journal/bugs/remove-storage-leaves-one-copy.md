# Removing a second host left one copy of each blob

- **Found by:** a tester who did not write the code.
- **How it showed:** Three nodes shared a host. After a node on another host was added and removed, every update
  had one copy, and one lost disk destroyed published models.
- **Cause:** `remove-storage` kept the shared `host` of the remaining nodes, so they counted as one. Nodes
  deleted copies as surplus even when there were fewer hosts than `replica_count`.
- **Fix:** Every change of the node list omits the host if it is the only one. A copy is surplus only if
  `replica_count` other hosts have confirmed theirs.
- **Cost:** A pool with fewer hosts than `replica_count` keeps the extra copies that it has.
- **Test:** `tests/storage/test_node_changes.py::test_adding_and_removing_a_second_host_keeps_all_copies`
