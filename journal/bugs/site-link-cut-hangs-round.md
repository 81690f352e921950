# A cut between the storage hosts of two sites hung the round

- **Found by:** a tester who did not write the code.
- **How it showed:** Three storage hosts lost only their links to the other four. The round stayed in `merge` for all 150 s of the cut.
- **Cause:** Each side had a write quorum, so each accepted the sums of its nearest validators, and no node could join them. Reissued sums went to the same nodes.
- **Fix:** Sums that are reissued together go to one join node, and the next reissue uses the next one.
- **Failed attempts and wrong guesses:** Always the first join node: the second round hung, since only the other side had the first round's model.
  Not built: accepting a sum only with a majority of the hosts, which needs many probes and refuses both halves of an even split.
- **Cost:** Such a round waits for up to three stall timeouts. Seven consecutive rounds under the cut took 36-133 s on a loaded machine; the tester's control took 32-43 s.
- **Not tested:** A cut after which no join node is on the side of the model. Two or three sites each have one.
- **Test:** `tests/protocol/test_critical_path.py::test_each_join_node_in_turn_gets_all_sums_of_a_stalled_round`
