# A disk from before a restore won the recovery

- **Found by:** a tester who did not write the code.
- **How it showed:** All coordinators restarted, one on an old image. The other two deleted the current log, and then exited at every start or served the lost pool's rounds.
- **Cause:** A restore starts a new etcd cluster at a low term, and recoveries compared terms of different clusters.
- **Fix:** Supervisors report the cluster ID in their write-ahead log, or in the `served` file if a rejoin has deleted the log. If IDs differ, the source comes from the cluster that a majority of the coordinators has; without one, the recovery waits and names the disks. A disk of another cluster does not join, keeps its data, and logs the remedy.
- **Other options and wrong guesses:** Replacing such a disk automatically was rejected: it can hold the only copy of the rounds that the restore lost.
- **Cost:** The operator must move that directory away.
- **Test:** `tests/replication/test_recovery.py::test_disk_of_an_earlier_cluster_neither_wins_nor_joins`
