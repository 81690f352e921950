# A worker left a slow upload when its node briefly lost the log

- **Found by:** a tester who did not write the code, as a regression of [separating faults](restart-and-pause-repeat-window.md).
- **How it showed:** Twelve uploads needed 33 s each. One of three nodes restarted, and another was later cut from the coordinator for 5.8 s.
  Four got a receipt, and the window was not repeated. The cut alone lost four.
- **Cause:** A worker moved as soon as its node reported no connection to the log, even if a new upload could no longer finish. The state machine assumed 10 s.
- **Fix:** An upload that advances and is timely stays on such a node while a new one would be late. The worker tries a second node beside it
  once, and moves if that is timely.
- **Failed attempt:** Staying without that comparison. A tester showed that 4 of 4 workers then stayed on a slow node that was cut off for good.
- **Limit:** The four uploads of the restarted node are still late: after a minority's failure, a repetition must fit into the time that is left.
- **Still open:** If both transfers share the worker's uplink, the comparison halves the first one's rate, and it is cancelled or late: 4 of 4 uploads of 34 s with a cut of 9 s,
  as before these changes. Keeping the first transfer regardless did not help, since the comparison had used up the margin of 6 s. Without the comparison, all were timely.
- **Cost:** One more transfer for a probe interval.
- **Test:** `tests/client/test_timely_transfers.py::test_upload_stays_on_a_node_without_the_log_if_a_new_one_would_be_late`
