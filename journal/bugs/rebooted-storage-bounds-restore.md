# After a reboot, a restore reissued final rounds

- **Found by:** a tester who did not write the code.
- **How it showed:** A coordinator lost its data, and restarted together with its storage node. It finalized rounds
  again from 1. Rounds 1-9 had been final, and the restore continued at round 6.
- **Cause:** Empty rounds store no blob, so the restarted node had forgotten them. The restore took the empty
  coordinator's round, which that node reported, as the last one.
- **Fix:** A storage node keeps its highest round in the file `round-number`, so the empty coordinator refuses its
  heartbeats and ends no round. A backup records a random ID of each running storage process, and only those
  processes bound the lost rounds from above. Every report still bounds them from below.
- **Failed attempts and wrong guesses:** [The first fix](restore-trusts-restarted-storage.md) assumed that an empty
  coordinator never passes round 1. The file alone would not do: the node's disk can be empty or old too.
- **Cost:** One small synced write per round and node, which no round waits for. After storage restarts, or with a
  backup of an earlier release, a restore uses the backup's age or `--last-opened-round`. If that option is too low,
  nodes that saw later empty rounds now stall the pool too, until the restore is repeated. A backup waits up to 10 s for a hung node.
  If every disk is lost, nodes that are started before the restore still begin at round 1.
- **Test:** `tests/operations/test_backup_faults.py::test_restarted_storage_node_does_not_bound_the_lost_rounds`
