# A resumed reveal was late although all its bytes arrived in time

- **Found by:** a tester who did not write the code.
- **How it showed:** A node paused for 1 s over the deadline, with some bytes of a first request and the whole second one unread. 3 of 3 got `reveal_late`.
- **Cause:** The prefix of a resumed upload was stamped with the time at which it was read.
- **Fix:** Each chunk is stamped with its connection's last arrival, like a whole body.
- **Cost:** One `getsockopt` per chunk; not timed.
- **Test:** `tests/storage/test_short_outages.py::test_resumed_reveal_is_timely_although_its_prefix_is_read_late`
