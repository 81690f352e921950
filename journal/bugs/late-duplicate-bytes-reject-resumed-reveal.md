# Late duplicate bytes made a resumed reveal late

- **Found by:** a tester who did not write the code, with a raw HTTP client.
- **How it showed:** A node was paused over the deadline. A resumption arrived whole in time, and the old connection delivered 1,000 of the same bytes
  100 ms late. 12 of 12 got `reveal_late`.
- **Cause:** The node reads the old connection first, and stamps the prefix with its last arrival. The resumption's copy of those bytes was skipped unchecked.
- **Fix:** A chunk is dated once, when it is read, and a late one waits until all timely bytes are used. A late request already did that.
- **First fix, removed:** The node hashed the late part of a prefix, and ignored its stamp if a resumption had the same bytes. That needed one resumption
  that covered the late part. If the old connection completed the upload, 30 of 30 were late, and so were 9 of 9 that were split or pipelined.
- **Rejected:** Ignoring the prefix's stamp would let a sender put filler into the timely request and the true bytes into the late one.
  Always reading the resumption first would again [drop a complete, timely first request](retry-replaces-unread-reveal.md).
- **Cost:** A late chunk waits until the node has closed the deadline.
- **Test:** `tests/storage/test_short_outages.py::test_resumed_reveal_is_timely_although_its_prefix_is_read_late`,
  and the test of a split resumption beside it
