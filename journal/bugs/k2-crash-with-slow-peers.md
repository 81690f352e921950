# An early reveal died with its node

- **Found by:** a review of the code; a tester then reproduced it.
- **How it showed:** The home was silent and the other nodes slow; a reveal begun before send-by got `reveal_late`.
- **Cause:** When all probes failed, the client kept the oldest transfer, to the dead node. Busy nodes could refuse
  every duplicate, and each further silent node cost 2 s.
- **Fix:** The two most advanced transfers stay. Only the first duplicate can be refused for a backlog. After the second
  fault, the client goes to the first node that answers a probe.
- **Other attempts:** Keeping only the newest transfer was rejected: when all nodes are slow, none would finish.
- **Cost:** Up to three concurrent uploads, and duplicates at busy nodes after send-by; not measured at full scale.
- **Test:** `tests/storage/test_reveal_client.py::test_client_keeps_the_second_transfer_if_both_nodes_fail_their_probes`
  and the next two
