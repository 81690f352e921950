# A node that was slow only towards workers was not named

- **Found by:** `benchmarks.fault_table`, case `slow-home`.
- **How it showed:** With 0.08 Mbit/s from one node to the workers, they moved and missed no round. No alert, status or metric named the node.
- **Cause:** Only storage nodes probed a node, and their routes are fast.
- **Fix:** A worker that gets a lagging response far faster from another node [reports the first one](../slow-transfers.md#reports-from-workers). Enough reports name the node, and change no decision.
- **The test was wrong too:** A client's first status replaces its list of nodes, so the expected failure downloaded its model past the slow proxy. It now installs the proxy after that status.
- **Tests:** `test_pool_names_a_node_that_is_slow_only_towards_workers` and `test_forged_reports_raise_only_an_alert` in `tests/storage/test_link_probes.py`; the thresholds in `tests/protocol/test_slow_links.py`.
