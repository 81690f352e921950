# After a restore, running storage nodes reported no cuts

**Found by** a tester who did not write the code. A pool was paused for 80 s and restored. In the next round, all storage hosts were cut off over the deadline, which did not move, and an honest worker earned nothing.

**Cause.** A restore sets the pool time back to that of the archive. A node ignored every acknowledgement with an earlier time than its last, so it saw no silence until the time had caught up.

**Fix.** A log has an ID, from the digest of its first record, so each restore changes it. A heartbeat names the log whose times it carries, and another log refuses it. The node then forgets all of its pool times.

Moving the time forward instead was not built. No record bounds the time that a lost log had reached, and a fixed jump does not order two restores of one backup.

The other comparisons in storage nodes, validators and workers were read. Round numbers and storage versions rise in a restore, clock estimates follow the log in both directions, and the final round's number is compared only with the current status.
The [status version](restore-lowers-status-version.md) could fall.

**Tests.** `tests/storage/test_restored_time.py`, and `test_restored_log_refuses_the_requests_and_heartbeats_of_the_former_one`.
