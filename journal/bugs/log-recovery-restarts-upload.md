# The end of a log outage made a client discard its upload

- **Found by:** a simulated test, once the probes' interval had changed.
- **How it showed:** Four of twelve uploads of 34 s began again at 83%, and were late.
- **Cause:** The client probed its node just before the log returned, and the next node just after, so its own seemed to be cut off alone. That next node could even be the same one.
- **Fix:** It skips its own node, and asks that again before it leaves.
- **Test:** `test_upload_that_fills_the_uplink_survives_a_brief_loss_of_the_log` in `tests/client/test_simulated_uploads.py`.
