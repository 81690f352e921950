# Pauses of single nodes added up to an outage

- **Found by:** a tester who did not write the code.
- **How it showed:** Two of three storage nodes paused for 4 s each, 20 s apart. The reveal window started again, and a reveal that was 5 s late counted.
- **Cause:** A node reported a pause like a restart, and restarts add up over the window because they lose partial uploads.
- **Fix:** A heartbeat tells whether the node `was_only_paused`. Before send-by, that counts for only `storage_timeout_ms`.
- **Found afterwards:** [Long pauses do lose uploads](restart-and-pause-repeat-window.md), and add up again.
- **Other option:** Not reporting early pauses. A short gap in the log could then hide the pause of a majority.
- **Cost:** One field per heartbeat. A pause that begins during a node's probe of its own URL still counts like a restart.
- **Test:** `tests/protocol/test_simulated_deadlines.py::test_faults_of_two_minorities_add_up_only_if_they_overlap`, `tests/storage/test_closing.py`

Version 5 has [replaced this rule](../window-closing.md#expectations-that-changed). The tests above are those of the new rule.
