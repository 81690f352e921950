# Public queries could delay snapshots

**Found by** a tester who read the code. Nobody reproduced it on a running pool.

**Symptom.** Anonymous exports of ranges would delay backups, and the recovery of a peer.

**Cause.** Both ran on one database thread, in arrival order.

**Fix.** Snapshots have their own thread.

**Cost.** One more SQLite connection.

**Test.** `tests/coordinator/test_snapshot_reads.py`.
