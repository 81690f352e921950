# A node forgot a timely reveal

- **Found by:** a review of the code; a tester then reproduced it.
- **How it showed:** Its peers refused connections for 2.8 s, and the repetition got `reveal_late`.
- **Cause:** Any error deleted the stamp, and copies were retried for 1 s.
- **Fix:** The sender gets `unavailable` and may move, but the node retries until the reveal is logged by any node, the
  round is sealed, or its own file is gone.
- **Cost:** A node without peers delays the seal by `drain_timeout_ms`, and hashes the file at each retry; not measured.
- **Test:** `tests/storage/test_outages.py::test_stamp_outlasts_failed_copies`
