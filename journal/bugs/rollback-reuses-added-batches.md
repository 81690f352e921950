# A rollback to 0.3.0 reused batches of added segments

- **Found by:** a tester who did not write the code, as a regression of [drawing from all segments](added-data-stalls-training.md).
- **How it showed:** After an upgrade, four rounds, a restore with 0.3.0 and another upgrade, 6 of 12 held-out batches were already public.
- **Cause:** 0.3.0 skips the batches of lost rounds in the order of the segments, but those rounds had drawn from all of them.
- **Fix:** `pool upgrade` records the round of its first run. If later rounds are lost when it runs again, it skips each later segment's share of their batches.
- **Rejected:** Doing so for all lost rounds at every upgrade. It needs no record, but costs held-out data to every pool that was ever restored.
- **Limit:** A pool that stays on the old release reaches those batches once its earlier segments are used up. No change to this release can prevent that; the manual says to withdraw them.
- **Cost:** One file and one kind of log entry.
- **Test:** `tests/operations/test_restore_sequences.py::test_upgrade_after_a_rollback_skips_batches_of_added_segments`
