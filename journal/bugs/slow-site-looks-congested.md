# One site's slow uplinks look like congestion of most hosts

- **Found by:** a tester who did not write the code, with the [fault matrix](../release-check-5.md).
- **How it showed:** Five hosts in three sites had two storage processes each. The uplinks of one site's two hosts were limited to 500 kB/s. In both runs with that fault,
  the pool stopped naming them as slow, and named three hosts as congested, one of them healthy. Rounds were final 21 to 31 s after the deadline.
  That healthy host granted [allowances](../upload-allowances.md): six reveals counted although their last byte was held back until up to 0.2 s after the deadline.
  They matched their commitments, and nothing had been disclosed.
- **Cause:** A node reports a congested downlink if both of its probes lag. The ring of probes is sorted by site, so both sources can be in the slow one.
  That holds for some of the site's own processes and for the one before them, which together are on three of five hosts.
- **Fix:** If both sources lag and share a site, a node confirms that with a probe from another site before it reports congestion. The fault matrix was not run again with this fault.
- **Test:** `tests/storage/test_slow_site.py`, which now runs the node's own probing logic.
