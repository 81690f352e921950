# Workers polled only a dead storage node, for ever

- **Found by:** a tester who did not write the code.
- **How it showed:** Three hosts were stopped in turn, and the first two returned. No round got a commit in 90 s.
- **Cause:** Each attempt took the first node of a list that sorted the nodes last reported as down to the end, and only an answer could update that report.
- **Fix:** By [one rule](../choosing-homes.md), each cycle of failures asks a coordinator for its signed status, and tries one node that counts as down.
- **Tests:** `tests/client/test_node_order.py` and `tests/client/test_home_timeouts.py`.
