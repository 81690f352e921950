# Raising `replica_count` scheduled no repair

- **Found by:** a tester who did not write the code.
- **How it showed:** 9 of 40 blobs kept one copy, with `pending_repair_count` 0.
- **Cause:** The repairer watched the nodes and the final round, but not that parameter.
- **Fix:** A change schedules every location, when the next round opens.
- **Cost:** One comparison of inventories per change.
- **Test:** `tests/storage/test_retention.py::test_raised_replica_count_applies_to_older_updates`
