# A very slow uplink is not detected, and costs its round 20 s

- **Found by:** a tester who did not write the code.
- **How it showed:** One of six storage nodes was limited to 2 Mbit/s from 4 s before the reveal deadline, with updates of 0.55 MB. In three runs, the last worker had the
  model 21.2, 12.8 and 22.4 s after the deadline, against 0.8 s in the next round. Three reveals that started after send-by were lost. The node was never marked slow.
- **Cause:** Its copies fill the link, so a probe gets no response within 1.5 s, and such a probe accuses nobody. A repetition borrows only the stamp of a node that is marked slow.
- **Failed attempt:** With a timeout of 10 s, one observer's first probe took 8 s. The node was then marked slow, but the round took 10.6 s and lost two reveals.
- **Open:** The node's own probes lagged within 4 s, but with gaps. The [kernel's counters](../slow-coordinators.md) would need no response.
- **Test:** `tests/storage/test_link_probes.py::test_source_is_slow_although_its_full_link_also_delays_the_headers`, whose second case is expected to fail.
