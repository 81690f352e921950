# A peer's older snapshot halted a coordinator

- **Found by:** a tester, as a lead; then reproduced with scripted peers.
- **How it showed:** A coordinator that was catching up exited, and called its database one from before a restore.
- **Cause:** It chooses a peer by its index, and fetches the snapshot later. If the peer had lost its disk in between, the snapshot lacked payout addresses that the coordinator held.
- **Wrong guess:** that an interrupted copy suffices. By the code, a peer confirms rounds and settlements after a barrier, and addresses are stored together with the checkpoint.
- **Fix:** A snapshot that does not advance the replica is skipped.
- **Cost:** None.
- **Test:** `tests/coordinator/test_catch_up.py::test_snapshot_of_a_peer_that_has_just_lost_its_disk_is_no_divergence`
