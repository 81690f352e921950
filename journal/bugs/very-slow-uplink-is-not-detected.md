# A very slow uplink was not detected, and cost its round 20 s

- **Found by:** a tester who did not write the code.
- **How it showed:** One of six storage nodes was limited to 2 Mbit/s from 4 s before the reveal deadline, with updates of 0.55 MB. In three runs, the last worker had the
  model 21.2, 12.8 and 22.4 s after the deadline, against 0.8 s in the next round. Three reveals that started after send-by were lost. The node was never marked slow.
- **Cause:** Its copies fill the link's queue, which then drops mostly large packets. Heartbeats passed, but a probe's headers shared a packet with its body.
  A probe without a response accuses nobody, and a repetition borrows only the stamp of a node that is marked slow.
- **Failed attempt:** With only a timeout of 10 s, one observer's first probe took 8 s. The node was then marked slow, but the round took 10.6 s and lost two reveals.
- **Fix:** The headers leave in their own packet, and may take 3 s instead of 1.5 s. Around the deadline, they took at most 0.3 s at 2 Mbit/s, and 2.2 s at 0.5 Mbit/s.
  The [kernel's counters](../slow-coordinators.md) were not needed.
- **Measured:** The same pool, on three to five cores of a busy machine. Seconds from the deadline until the last worker has the model, against 0.5-0.7 s in the next round:

  | Uplink | Before | After | Lost reveals, all started after send-by |
  |---|---|---|---|
  | 8 Mbit/s | not run | 0.7 | 0 |
  | 2 Mbit/s | 21.6 | 0.5, 0.5, 0.8, 0.6 | 0 before; 0 after |
  | 0.5 Mbit/s | 2.1 | 2.8, 3.1, 3.1 | 3 before; 0, 1 and 1 after |

  Each run with the fix named the node. At 0.5 Mbit/s, a lost reveal's worker left the node only 3 s after its start, when the deadline had passed.
- **Also:** In one run at 0.5 Mbit/s, an alert named a healthy node as cut from the slow one. Cuts with a node that is marked slow are no longer shown.
- **At 8 Mbit/s in `benchmarks.fault_table`:** 3.9, 2.1 and 2.3 s in all, against 0.8-1.0 s in their first rounds, and no reveal was refused. Those runs did not alternate with the earlier code.
- **Later:** In one of those three, the node lost its mark for 11 s and for 2 s in the next round, and an alert meanwhile named a healthy node as cut from it. See [the false alerts](alerts-name-healthy-nodes.md).
- **Risk:** A process that stalls between the headers and the body now shows a lag. Beside twelve busy loops on three cores, none of 458 probes lagged, and no storage node was named.
  That run did show one coordinator as down, in a round in which the log stalled.
- **Tests:** `tests/storage/test_link_probes.py::test_headers_of_a_probe_are_written_before_its_body` and `::test_source_is_slow_although_its_full_link_also_delays_the_headers`,
  `tests/protocol/test_slow_links.py::test_timeouts_with_a_slow_node_name_no_healthy_peer_as_cut`
