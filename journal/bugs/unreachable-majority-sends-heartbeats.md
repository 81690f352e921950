# Unreachable nodes confirmed a deadline

- **Found by:** a review of the fix for K5.
- **How it showed:** With the proxies of all nodes hung, heartbeats continued, and the round ended without its reveal.
- **Cause:** A heartbeat shows only that a node's outgoing connections work.
- **Fix:** For 8 s before each deadline, a node requests its own URL twice a second. It confirms nothing while such a
  request or a commit's copies are pending, and reports lost uploads if they fail or take 3 s.
- **Other attempts:** Probes by the writer were rejected: coordinators need no route to the storage URLs. Stopping
  heartbeats would stop a pool whose nodes are behind NAT.
- **Cost:** An unreachable minority delays each seal by up to 8 s; not measured. A firewall that blocks only other
  machines, or a URL that has never answered, stays undetected.
- **Found afterwards by a tester:** A restart disabled the probes, so a file now records that the URL has answered. 900
  concurrent repetitions of one commit made its copies slow enough to count as an outage, which kept the window open;
  a node now handles one commit of a key at a time. The tests are `test_restarted_node_still_detects_that_its_proxy_hangs`
  and `test_concurrent_repetitions_of_a_commit_are_copied_once`.
- **Test:** `tests/storage/test_outages.py::test_round_waits_for_nodes_whose_proxies_hang_while_heartbeats_continue`
