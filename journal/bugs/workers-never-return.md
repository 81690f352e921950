# Workers never returned to a recovered node

- **Found by:** a large run with a lost site, and then a tester.
- **How it showed:** Eight minutes after its restart, a site received 31 of 4,800 reveals.
- **Cause:** A failure put a node last for good, and the race during an outage made a distant site the nearest.
- **Fix:** The preference is fixed, and each site's latency is measured once. Before each reservation, a worker probes the nodes that it prefers to its home, and returns when one answers ([one rule](../choosing-homes.md)).
- **Tests:** `tests/client/test_node_order.py`.
