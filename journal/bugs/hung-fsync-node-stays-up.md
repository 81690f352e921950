# A node whose fsync hung or failed stayed up

- **Found by:** two testers who did not write the code, independently.
- **How it showed:** With one such node and one killed node of three, a round became final with 0 of 3
  reveals. Alone, the node delayed every commit by 3.5 s.
- **Cause:** The disk probe wrote only to the page cache, and real fsync calls never changed the disk's state.
- **Fix:** The probe calls fsync. That first fix did not cover a fault that spares the probe's file, so the
  disk also refuses writes if real fsync calls make no progress for 5 s, and for 5 s after one fails.
- **Cost:** Two small fsync calls per second and process; not measured. One failed fsync takes a node out for
  5 s, and so does a disk that needs over 5 s for one.
- **Test:** `tests/storage/test_disk_faults.py::test_node_is_down_while_its_fsync_hangs_or_fails`,
  `tests/storage/test_disk_faults.py::test_node_is_down_if_only_the_fsync_of_updates_hangs_or_fails`
