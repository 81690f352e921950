# A key that replaced its queued request stopped its clock for good

- **Found by:** a tester who did not write the code, in version 6's [upload clocks](../upload-clocks.md).
- **How it showed:** Without a fault, its reveal counted 62 s late, and the seal waited for it.
- **Cause:** Only the latest request of a key ended a wait, and a plain one never looked for the wait of its predecessor.
- **Fix:** Each request ends the earlier wait when it starts, and a replaced one starts no further wait.
- **Test:** `test_request_that_replaces_a_queued_one_runs_on_the_clock` in `tests/storage/test_ingress.py`.
