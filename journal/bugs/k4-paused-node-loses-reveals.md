# A paused node lost its reveals

- **Found by:** a review of the code; a tester then reproduced it.
- **How it showed:** After a pause of 13 s, three reveals in its sockets got `reveal_late`.
- **Cause:** The seal waited 10 s for a silent node, and not at all for one that was down by send-by.
- **Fix:** It waits `drain_timeout_ms` for every node that was up in the round, unless its port refuses connections. An
  unacknowledged reveal that dies with its only node has no fix; its sender is told.
- **Cost:** A silent power loss delays one round by 20 s.
- **Found afterwards by a tester:** A node whose disk hung for 12 s counted as stopped. Only a proxy's error does now
  (`tests/coordinator/test_storage_probes.py`), so a failed disk also delays one round by 20 s.
- **Test:** `tests/protocol/test_confirmed_windows.py::test_seal_waits_for_a_paused_node_until_the_timeout`; the
  remaining loss: `tests/storage/test_outages.py::test_sender_is_told_of_a_reveal_that_died_with_its_node_after_send_by`

Version 5 has [replaced this rule](../window-closing.md#expectations-that-changed). The tests above are those of the new rule.
