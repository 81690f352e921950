# A busy node redirected a timely reveal after the deadline (K1)

- **Found by:** a review of the code.
- **How it showed:** A paused node had a whole reveal in its socket in time, read it after the deadline, and answered
  `overloaded`. At any other node, it would have been late.
- **Cause:** The check of `max_backlog_ms` ignored the time that was left.
- **Fix:** From 0.5 s before the deadline on, a node redirects nothing.
- **Cost:** A busy node keeps those reveals, which can delay the seal; not measured. The refusals at full scale were not
  rerun. A last byte that a full link or socket buffer holds back until after the deadline stays late.
- **Test:** `tests/storage/test_short_outages.py::test_busy_node_does_not_redirect_a_timely_reveal_after_the_deadline`.
  `test_burst_loses_no_reveal_that_arrived_or_was_sent_in_time` sends 100 reveals at send-by and 400 in the last second; it
  passed before this fix too.
