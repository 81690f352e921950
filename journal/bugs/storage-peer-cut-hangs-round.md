# A storage node that could not reach its peers hung the round

- **Found by:** a tester who did not write the code.
- **How it showed:** The validators' nearest storage node lost only its links to the other two. The round stayed in `merge` for all 150 s of the cut.
- **Cause:** A sum has one copy. The node kept accepting sums and sending heartbeats, but could store no second copy of the model,
  and the others could fetch no sum. A reissued sum went to the same node.
- **Fix:** While it receives a sum, a node probes its live peers, and logs the sum only once a write quorum has answered. The validator
  otherwise fails over. The tester's script then had a final round 17 s and 23 s after the cut, in two runs.
- **Other attempts:** A probe timeout of 1.5 s was dropped: general slowness would have caused repeated uploads. Stopping heartbeats was
  not built, since silence near a deadline counts as an outage.
- **Regression:** The first probe kept the list of live peers with which it began. With one peer dead and one paused, it waited 15 s
  although the log had marked both as down, and `test_sum_upload_passes_dead_and_paused_nodes` failed. It now restarts when that list changes.
- **Cost:** One small request to a peer for each sum, concurrent with its upload; not measured.
- **Not tested:** A cut that begins after the sums are logged. It relies on the reissue of a stalled round's sums.
- **Test:** `tests/storage/test_peer_partitions.py`
