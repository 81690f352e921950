# A rolling restart of storage lost slow uploads

- **Found by:** a [review of version 5's expectations](../window-closing.md#expectations-that-changed). A tester reproduced it.
- **How it showed:** Four workers uploaded for 27 s of a 40 s window while five nodes restarted in turn. Two to four earned nothing.
- **Cause:** An upload that moved began again at offset 0 with the same deadline, since a minority's fault moves none.
- **Fix:** A node gives an upload that is on schedule a signed proof of its start. The next node credits the lost time if the first has failed, so the [round ends later](../upload-clocks.md) instead. The new test found that three such restarts after the deadline counted as an outage at the deadline, which repeated the window; that is fixed too.
- **Test:** `tests/client/test_simulated_uploads.py`, and `test_slow_upload_keeps_its_start_when_its_node_fails` in `tests/storage/test_upload_queue.py`.
