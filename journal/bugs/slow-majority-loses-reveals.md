# A round ends without its reveals if all storage links are slow

- **Found by:** a tester who did not write the code.
- **How it showed:** The downlinks of all three storage nodes were limited to 1.5 Mbit/s, from 13 s before the reveal deadline. All 22 honest reveals of 2.2 MB were
  refused as late, four of them sent before send-by. No deadline moved, and no node was named. In the next round, those keys were paid but not merged.
  At 0.05 Mbit/s, with updates of 0.55 MB, the deadline moved and all counted.
- **Cause:** A node reports an interruption only when nothing reaches it. Link probes name only a minority, and no deadline rule uses them.
- **Difficulty:** Slow workers give a node the same arrivals. The probes between nodes tell the two apart, and no slow upload can make them lag. But all probes also lag
  if only the uplinks or the routes between nodes are slow, or if `storage_bytes_per_s` is over eight times too high. Uploads may then arrive in time.
- **Failed attempts:** In the simulator, every node reported lagging probes as an interruption, from 2 s into a window of 20 s. The simulator has no probes, so that report was
  scripted. Six reveals started 15 s before the deadline, and three 1 s after it:

  | Rule | An upload needs 25 s | 100 s | 1 s, although the probes lag |
  |---|---|---|---|
  | None | 6 lost | not run | Correct |
  | An interruption while the probes lag | No seal in 600 s | not run | No seal in 600 s |
  | The same, for at most one window | Correct, with an extension of 21.8 s | 6 lost | **3 late reveals counted** |

  The last rule pays late reveals in an outage that keeps no upload from arriving, and a wrong parameter would do so in every round.
- **Fix:** No deadline moves. An upload that began by send-by gets an [allowance](../upload-allowances.md) for the time in which its node's link was the bottleneck.
- **Tests:** the tests of slow links in `tests/protocol/test_simulated_deadlines.py`, `tests/storage/test_allowances.py`, and
  `tests/storage/test_link_probes.py::test_congested_links_let_only_an_early_upload_end_past_the_deadline`
