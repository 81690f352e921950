# An outage of the log was credited to an idle upload

- **Found by:** a tester who did not write the code.
- **How it showed:** The coordinator restarted across the deadline. In about a third of the runs, a key that had once queued for 2 s counted 10-22 s late.
- **Cause:** If a node reconnected over 1 s after the log's return, it credited its whole time without the log as a cut. [An earlier fix](cut-ends-allowances.md) had removed the idle check that hid this.
- **Fix:** The credit is at most the time for which the log ran without the node.
- **Test:** `test_outage_of_the_log_is_not_credited_as_a_cut` in `tests/storage/test_allowances.py`.
