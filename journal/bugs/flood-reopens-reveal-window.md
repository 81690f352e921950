# A flood reopened the reveal window

- **Found by:** a repetition of the case in `late-reveal-gets-receipt.md`.
- **How it showed:** A reveal that was sent 500 ms late got a receipt in 11 of 17 runs with one storage node, after a
  `no_write_quorum` extension of 10.5-11.8 s.
- **Causes:** Each iteration of the event loop served one request of every connection: here 600 times `/metrics`. A
  heartbeat needs several iterations. And any silence or slow probe counted as an outage, even if it began after the deadline.
- **Fix:** Every server starts [a bounded number](admission-queue-flood.md) of requests without a token per route and iteration. A node reports itself
  drained only after the queued commits and reveals. It reports a stall only if that began by the deadline, and the
  process had under a tenth of a core meanwhile. The log waits `failover_ms` for a node that missed no heartbeat before the deadline.
- **Other attempts:** Not built: a heartbeat field that reports a cut. An older heartbeat without it can arrive first when
  the link returns, and would confirm. The log now adds its own gaps to the silence instead, so a log outage is no longer
  also recorded as `no_write_quorum`.
- **Cost:** A request waits behind those of its route. A flood that really silences a majority, such as one that fills
  its links, remains an outage: timely uploads fail in it too. Late reveals then count; the stall of 8 s in
  `tests/protocol/test_flooded_deadline.py` is expected to fail. The queues' latency was not measured.
- **Test:** `tests/storage/test_short_outages.py::test_flood_at_the_deadline_does_not_reopen_the_window`,
  `tests/service/test_floods.py`, `tests/storage/test_closing.py`, `tests/protocol/test_flooded_deadline.py`

## An outage that begins after the deadline

- **How it showed:** A node still held a timely reveal, and it or the coordinator was paused for 8 s from one second after the deadline.
  The window reopened for 14-15 s, and a late reveal counted.
- **Cause:** The log could not tell when a silence had begun: a heartbeat that is logged after the deadline may have been sent before it.
- **Fix:** A heartbeat has its `sent_ms`, and each node sends one at the deadline. Once that is logged, silence no longer interrupts the node,
  and with a quorum of them, neither does a gap in the log. The round waits, since nodes keep their stamps. It still repeats the window if timely
  reveals may be lost: after a restart, a stop or a disk fault, or after `drain_timeout_ms` in which a write quorum was up.
- **Other options:** A node could report a cut afterwards. Then the absence of a report would confirm a deadline, and an error would lose reveals
  instead of time. The commit deadline keeps the old rule, because a node gives up a commit when the log does not answer.
- **Cost:** One field per heartbeat, and at most a few more heartbeats per node and deadline.
- **Still open:** a silence that begins before the deadline's heartbeat is logged, as in the expected failure. No fix is possible for a flood that
  fills the links by the deadline: the nodes and the log then receive what they would in a cut, in which timely uploads fail and must get time
  to be repeated. A repeated upload cannot prove when it was first tried. Nothing secret is disclosed before the window has ended for good.

Version 5 has [replaced this rule](../window-closing.md#expectations-that-changed). The tests above cover it, and the stall of 8 s now passes.
