# No round finished under overload: not a bug

- **Found by:** a load test; judged by a review of the code.
- **How it showed:** With 2,240 storage nodes on four coordinator cores, no round became final.
- **Cause:** Heartbeats were late, so the countdown stopped. The run was far beyond the limit of `plan`, and finalized
  nothing wrongly.
- **Fix:** None. A round must wait while the log cannot show a write quorum.
- **Cost:** Confirmed deadlines keep this behavior. The run was not repeated.
- **Test:** `tests/protocol/test_machine.py::test_window_stays_open_without_a_storage_write_quorum`
