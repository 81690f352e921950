# Updates that waited for S3 were not repaired

- **Found by:** a tester who did not write the code.
- **How it showed:** Replacing three disks one by one, each at `pending_repair_count` 0, lost 15 of 15
  updates.
- **Cause:** Repair skipped all final rounds while the archiver's last pass had raised no error.
- **Fix:** Repair covers every round, and omits a copy only if the bucket lists that object. Without that
  exception, holders would copy updates back to a node that has just archived them. `pending_repair_count`
  also covers undelivered loss notices and a node that its peers still see as down.
- **Cost:** One listing for each copy that a repair finds missing; not measured.
- **Test:** `tests/storage/test_archive_faults.py::test_update_that_waits_for_the_bucket_is_repaired`
