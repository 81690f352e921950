# Late duplicate bytes made a resumed reveal late

- **Found by:** a tester who did not write the code, with a raw HTTP client.
- **How it showed:** A node was paused over the deadline. A resumption arrived whole in time, and the old connection delivered 1,000 of the same bytes
  100 ms late. 12 of 12 got `reveal_late`.
- **Cause:** The node reads the old connection first, and stamps the prefix with its last arrival. The resumption's copy of those bytes was skipped unchecked.
- **Fix:** The node hashes the late part of a prefix. If a resumption has the same bytes, that part's stamp does not count.
- **Rejected:** Ignoring the prefix's stamp would let a sender put filler into the timely request and the true bytes into the late one.
  Reading the resumption first would again [drop a complete, timely first request](retry-replaces-unread-reveal.md).
- **Still open:** A second tester found that the fix needs one resumption that covers the late part. If the old connection completes the upload late,
  the resumption is never read: 30 of 30 were late. So were 9 of 9 that were split in two, or pipelined behind a refused request, and 47 of 186 random timely sequences.
  None of 208 late ones counted.
- **Cost:** Late bytes are hashed twice.
- **Test:** `tests/storage/test_short_outages.py::test_resumed_reveal_is_timely_although_its_prefix_is_read_late`
