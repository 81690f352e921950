# A proxy hides the leader's slow uplink (open)

- **Found by:** the author of [the uplink probe](../slow-coordinators.md#not-solved); reproduced by a tester who did not write the code.
- **How it showed:** TCP proxies carried the traffic of three coordinators, and limited the leader's to 240 kbit/s. From 15 s to 60 s after that, all 90 writes failed or took over 5 s.
- **Cause:** The probe is timed by the kernel's counters for the first hop, and the proxy acknowledges at once. So the leader never gives up the leadership.
- **Status:** Open. The receiver could time the probe's body instead.
- **Test:** `test_probe_measures_a_slow_uplink_behind_a_proxy` in `tests/replication/test_slow_uplinks.py` is expected to fail. It checks the probe and not the election, which load can also cause.
