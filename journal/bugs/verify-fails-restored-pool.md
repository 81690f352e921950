# `verify` called a restored pool failed

- **Found by:** a tester who followed the manual.
- **How it showed:** After a backup's restore, `verify` exited with 5 and blamed `retention_rounds`, which was 0.
- **Cause:** A backup has no updates, and nothing recorded that they were lost.
- **Fix:** A restore without the storage nodes' disks records its last round as `storage_loss_round`. Up to that round, `verify` checks the record and the
  files that remain, and lists a missing one under `not checked`.
- **Rejected:** Excusing every round before skipped numbers. A restore from the nodes' own archive skips some too, and would then hide a real loss.
- **Test:** `tests/operations/test_restored_models.py::test_restored_files_reach_a_storage_node_in_another_directory`
