# A retry replaced a timely reveal that was still unread

- **Found by:** a tester who did not write the code, as a regression of [keeping the deadline](flood-reopens-reveal-window.md) through a later outage.
- **How it showed:** The only storage node was paused for 10 s from 120 ms after the deadline, with a timely burst in its sockets. All reveals got
  `reveal_late`, and the round was empty. [K7's fix](k7-busy-node-delays-reveals.md) hid this from the standard worker, but senders that retried after 4 s still lost 86 of 90.
- **Cause:** The newest request of an upload replaced the earlier one, although that had all its bytes in the socket. And the deadline's
  heartbeat claimed that the node keeps its stamps, but unread bytes have none: over TLS, a sender's close overwrites their arrival time.
- **Fix:** A request waits for the unread bytes of its upload, and a late one for all timely bytes. That alone gave 90 of 90 receipts without TLS.
  `sent_ms` passes the deadline only once those bytes are read.
- **Found by reading, and fixed:** A body's timeout could expire on a resumed node before it polled the socket. A worker closed its timely
  transfer 15 s after the deadline, although the seal waits 20 s.
- **Cost:** A majority that is silent for `failover_ms` with unread timely bytes repeats the window: 22 s in the case above, in which late reveals count.
- **Limit:** If the window is not repeated, a sender that closes its TLS connection after the deadline, before the node has read it, is late.
  The kernel keeps only a socket's last arrival time. The standard worker keeps the connection open.
  `tests/storage/test_short_outages.py::test_unread_reveal_is_dated_by_the_last_byte_of_its_connection` has that sender beside a late one.
- **Failed attempt at that:** `SO_TIMESTAMPNS` stamps each buffer of the receive queue, but the kernel appends later bytes to the last unread
  buffer and gives it their time. On loopback, with bodies of 1 kB to 2.2 MB, the body's last byte had its own time in 40 of 40 trials, and
  the later time in 40 of 40 when 24 bytes and a close followed after 100 ms. An earlier byte's time proves nothing about the last one.
  Counting an unread body as timely would pay late reveals.
- **Test:** `tests/storage/test_short_outages.py::test_late_retry_does_not_replace_a_timely_reveal_that_is_unread`; `test_ingress.py`, `test_closing.py`
  and `test_bodies.py` beside it; `tests/client/test_timely_transfers.py`
