# A late close of a TLS connection makes a timely reveal late (open)

- **Found by:** [a check of failures](../failures-check.md).
- **How it showed:** A client sends a whole reveal 4 s before the deadline to a paused node, and closes its connection 0.1 s after the deadline. The node resumes, and refuses the reveal as late.
  The standard worker waits for its receipt, and is not affected.
- **Cause:** The kernel keeps one arrival time per connection, and TLS closes with a record of its own, which arrives last.
- **Status:** Open. A separate process that reads and stamps would help a busy node, but not a paused host.
- **Test:** `tests/storage/test_open_deadline_bugs.py` is expected to fail.
