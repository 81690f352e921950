# A restore believed a storage node that had seen an empty coordinator

**Found by** a tester who did not write the code. Round 6 was final, and the restored pool continued at round
3.

**Cause.** A coordinator that starts without its data opens round 1. The storage node reported that round, and
the restore of a backup from round 1 took it as the last one.

**Fix.** A report of round 1 bounds nothing, so the backup's age applies. The empty coordinator gets no
further, because the heartbeats of nodes with later rounds are refused. The highest round on the node's disk
would not do instead: empty rounds store nothing. This was [incomplete](rebooted-storage-bounds-restore.md) if the
storage node restarted too.

**Cost.** A pool that was lost in round 1 skips by the backup's age.

**Test.** `test_storage_node_in_round_1_does_not_bound_the_lost_rounds` in
`tests/operations/test_backup_faults.py`.
