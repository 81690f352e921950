# A storage node without a coordinator looked healthy

- **Found by:** a review of the code.
- **How it showed:** `/healthz` answered 200 for as long as the node could log nothing.
- **Cause:** Only the disk decided the status code.
- **Fix:** It is 503 until the first logged heartbeat, and after `storage_timeout_ms` plus `failover_ms` without one.
  `pool restore` asks the nodes for their last round while no coordinator runs, so it now reads `/healthz/details`.
- **Cost:** All storage nodes are unhealthy during a log outage. A proxy must not stop forwarding for that reason.
- **Test:** `tests/storage/test_health.py::test_node_without_a_coordinator_is_unhealthy_but_tells_a_restore_its_round`
