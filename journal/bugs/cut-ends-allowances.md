# A cut after the deadline ended the allowances of a node's uploads

- **Found by:** a tester who did not write the code, in version 6's [upload clocks](../upload-clocks.md).
- **How it showed:** The only storage node was cut off for 16 s, on a full link. 14-15 of 28 timely reveals were late.
- **Cause:** The uploads looked idle and their clocks were reset, before the next acknowledged heartbeat could show the cut.
- **Fix:** While a node has no log, a delayed upload is not idle and stays pending. The next heartbeat then credits the cut, or the upload expires as before. The connection to the log recovered 14 s after those of the workers, so this includes uploads that have ended meanwhile.
- **Test:** `test_delayed_upload_is_pending_until_the_log_shows_whether_its_node_was_cut_off` in `tests/storage/test_allowances.py`.
