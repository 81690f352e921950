# A node that is slow only towards workers is not named

- **Found by:** `benchmarks.fault_table`, case `slow-home`.
- **How it showed:** With 0.08 Mbit/s from one node to the workers, they moved and missed no round. No alert, status or metric named the node.
- **Cause:** Only storage nodes probe a node, and their routes are fast.
- **Open:** The node's kernel knows each connection's rate, but workers with slow links give the same figures, and any client can read slowly on purpose. Reports from workers
  would let free keys name a healthy node. Not tried: reports of vetted or established keys, compared between nodes.
- **Test:** `tests/storage/test_link_probes.py::test_pool_names_a_node_that_is_slow_only_towards_workers`, which is expected to fail.
