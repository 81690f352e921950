# An outage after send-by finalized a partial round

- **Found by:** a review of the code; a tester then reproduced it.
- **How it showed:** All servers paused for 12 s just after send-by, and the round was final with one reveal of four.
  The loss of six hosts of nine moved nothing either. Two fault tests had been given longer windows for this reason.
- **Cause:** A window ended on time alone. Only an outage that began by send-by counted, three live hosts were always
  enough, and the drain timeout ran during an outage.
- **Fix:** From version 4, a quorum of uninterrupted storage hosts must confirm each deadline, and any outage before
  that moves it. The drain timeout runs only with a write quorum. The step batch and the mean wait for the seal. The
  fault tests have their short windows again, and the checker its secrecy rule.
- **Other attempts:** Examining only the time before the deadline would have kept "a passed deadline never moves", but
  cannot see an outage that starts in the last heartbeats. The first version sealed without confirmation when no node
  was left to wait for.
- **Cost:** One heartbeat at the commit deadline. The mean and the step votes no longer overlap the wait for a silent
  node. A reveal that was late counts if an outage then moves the deadline. [Short faults](short-outage-over-deadline.md) were
  fixed later. [Measurements](../confirmed-deadlines.md).
- **Found afterwards by a tester:** A restart of all hosts before send-by lost the partial uploads unseen, because the
  log was down too. Lost uploads now count from the window's opening (`test_quick_restart_of_a_majority_repeats_the_reveal_window`).
- **Test:** `tests/protocol/test_confirmed_windows.py`,
  `tests/storage/test_outages.py::test_restart_of_all_nodes_after_send_by_delays_the_round`
