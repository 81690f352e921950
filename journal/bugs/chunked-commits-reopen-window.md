# Bodies in one-byte chunks reopened the reveal window

- **Found by:** a tester who tried to break the fixes.
- **How it showed:** With 600 anonymous connections on each of two nodes, three reveals that were sent 23 s
  late counted.
- **Cause:** Parsing one such request takes 5 ms, and commits and reveals admit 256 requests each per
  iteration.
- **Fix:** Anonymous chunked requests of all routes share one queue, with eight per iteration.
- **Failed attempts and wrong guesses:** Letting the round wait for nodes that send heartbeats but do not
  drain did not help: the window still reopened.
- **Cost:** A chunked commit or reveal can wait behind such a flood, and miss the seal. The standard clients
  send a length.
- **Test:** `tests/service/test_floods.py::test_flood_is_spread_over_iterations_and_delays_no_other_route`
