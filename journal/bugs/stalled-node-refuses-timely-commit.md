# A commit that reached a stalled node in time was refused

- **Found by:** a tester who did not write the code.
- **How it showed:** One of three nodes was paused for 2.6 s over the commit deadline. A commit that had reached its socket 0.5 s before it got `commit_late`.
- **Cause:** The commits closed 1.25 s after a quorum had closed the deadline, whatever the other nodes held.
- **Fix:** They stay open until a silent node is down, for at most `failover_ms` after the deadline. A live node that still logs timely commits gets `drain_timeout_ms`, and a wait beyond `failover_ms` moves the reveal deadline. A node that dies at the deadline now shortens the reveal window by 3 s instead of 1.25 s.
- **First fix:** It counted `storage_timeout_ms` from the last heartbeat, which can precede the stall by 0.5 s. The tester's script then failed in about half of the runs, which one passing run had hidden. The wait is now 0.75 s longer, as is the loss of reveal window.
- **Test:** `test_commits_stay_open_for_a_silent_node_until_it_is_down` in `tests/protocol/test_confirmed_windows.py`, and the last test of `tests/protocol/test_delayed_uploads.py`.
