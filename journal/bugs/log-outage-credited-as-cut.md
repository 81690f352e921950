# An outage of the log was credited to an idle upload

- **Found by:** a tester who did not write the code.
- **How it showed:** The coordinator restarted across the deadline. In about a third of the runs, a key that had once queued for 2 s counted 10-22 s late.
- **Cause:** The pool time stands still while the only coordinator is down. The node's estimate then fell to just after the deadline, and so did the stamp, which now fitted into the key's allowance. [An earlier fix](cut-ends-allowances.md) had removed the idle check that hid most of this.
- **Fix:** The time by which the estimate falls is deducted from each allowance.
- **Wrong guess:** That the node credited the outage as a cut. It did so in some runs, and now credits at most the log's uptime. That alone left 11 of 17 restarts failing; with both, none of 9 failed.
- **Test:** `test_allowance_runs_while_the_pool_time_stands_still` and `test_outage_of_the_log_is_not_credited_as_a_cut` in `tests/storage/test_allowances.py`.
