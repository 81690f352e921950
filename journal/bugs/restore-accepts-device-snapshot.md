# A restore reported success after all storage disks had returned to device snapshots

- **Found by:** the author of the change that let a stopped pool restore without an option.
- **How it showed:** A payout address was replaced after the snapshot, and no command followed. The restore brought the former address back.
- **Cause:** A snapshot keeps inodes and change times, so it looked like a stopped node. Only the operator's commands recorded how far the archive had reached.
- **Fix:** Each coordinator writes the version of its last archived head to `archived-version-NAME` in its pool directory, before it acknowledges. A restore refuses copies that are older, even with `--archive-is-current`. Without a recent such file, stopped nodes prove nothing, as in release 0.5.0.
- **Cost:** One small write without fsync per head, but none for the head that finality waits for. If all storage nodes have restarted, a directory in which no coordinator ran needs `--archive-is-current`.
- **Test:** `tests/operations/test_restore_sources.py::test_snapshot_does_not_vouch_without_a_later_command`
- **Left:** If the pool directory returns to a snapshot too, nothing remains that could tell. The restore therefore still prints the state's time instead of calling it complete.
