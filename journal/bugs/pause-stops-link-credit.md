# A paused node credited no time on its full link

- **Found by:** a tester who did not write the code, in version 6's [upload clocks](../upload-clocks.md).
- **How it showed:** The only storage node was paused for 10 s after the deadline. Its kernel kept receiving, and 19-20 of 20 timely reveals were late.
- **Cause:** A pause is credited like a cut, at the next acknowledged heartbeat, but only to incomplete uploads. These had ended by then.
- **Fix:** A delayed upload that ends before that heartbeat stays pending, and gets the credit too. One without a delay stays late.
- **Wrong guess:** I first counted the link as full during the pause. A trace showed that the rule for cuts would then have credited the same time again.
- **Test:** `test_delayed_upload_that_ends_before_its_node_has_the_log_again_gets_the_cut` in `tests/storage/test_allowances.py`.
