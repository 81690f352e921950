# A round ends without its reveals if all storage links are slow

- **Found by:** a tester who did not write the code.
- **How it showed:** The downlinks of all three storage nodes were limited to 1.5 Mbit/s, from 13 s before the reveal deadline. All 22 honest reveals of 2.2 MB were
  refused as late, four of them sent before send-by. No deadline moved, and no node was named. In the next round, those keys were paid but not merged.
  At 0.05 Mbit/s, with updates of 0.55 MB, the deadline moved and all counted.
- **Cause:** A node reports an interruption only when nothing reaches it. Link probes name only a minority, and no deadline rule uses them.
- **Open:** Slow workers give a node the same arrivals. The probes between nodes could tell the two apart, but whoever fills the links could then move deadlines, and
  the round would have to wait for as long as the links are slow. Neither was tried.
- **Test:** `tests/protocol/test_simulated_deadlines.py::test_slow_links_of_all_storage_nodes_lose_no_early_reveal`, which is expected to fail.
