# Lowering `process_count` took blobs out of service

- **Found by:** a tester who did not write the code.
- **How it showed:** After a change from 2 to 1 on three machines, 11 of 28 blobs were served by nobody.
- **Cause:** Processes of equal index form a copyset, and nothing read the directories of removed ones.
- **Fix:** At start, a machine's first process moves their files into its own store, and repair places them.
  It skips a directory whose process still runs. Refusing in `pool apply` was rejected: the restart has
  already taken the blobs out of service.
- **Cost:** If the directories are on different file systems, the node refuses to start and names both.
- **Test:** `tests/storage/test_node_changes.py::test_first_process_serves_the_blobs_of_removed_processes`
