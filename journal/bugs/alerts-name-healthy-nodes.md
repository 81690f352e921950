# Alerts named healthy nodes

- **Found by:** fault runs, each once. The causes below were found by reading, and each is reproduced by a test, not in the original run.

| Alert | Cause | Fix |
|---|---|---|
| A healthy node is cut from a slow one, for about 1 s | Requests time out in 0.5 s, and the probes that mark a node as slow take seconds. | A cut is named once it has lasted 10 s. Validators are not blamed meanwhile. |
| The same for 11 s, after the slow node had lost its mark | A probe that lagged while its observer's downlink was busy counted as a fast one. | It keeps the previous verdict. |
| The one healthy node of three is slow | Both of its observers had a slow downlink. | An observer whose probes all lag is no witness, unless both sources are accused by others too. |
| A coordinator without CPU time does not answer | Each health check had 1 s, so answers after 1.5 s counted as silence. | A check has 3 s. A silent peer is named after 6 s instead of 4 s. |
| A healthy coordinator is down while the log stalls | It answers that it has no quorum, like all others. | A coordinator that has none itself names no peer for that. |

- **Tests:** `tests/coordinator/test_peer_health.py`, `tests/protocol/test_slow_links.py::test_cut_is_named_only_after_the_probes_had_time_to_find_a_slow_node`,
  `tests/storage/test_link_probes.py::test_lag_on_a_busy_downlink_neither_accuses_nor_clears_a_source`
